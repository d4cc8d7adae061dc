package dev.zaffre.bench.workload;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.LivePlan;
import dev.zaffre.bench.data.LiveState;
import dev.zaffre.bench.data.Products;
import dev.zaffre.bench.data.RowRange;
import dev.zaffre.bench.data.Sales;
import dev.zaffre.bench.data.SparseKeys;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The SQL of the changes of a {@link LivePlan}, of checks of their effect, and of their reversal. It is thread-safe. */
public final class ChangeStatements {
    /** A statement with this many sales, or products, stays below the limit of 1,048,576 characters. */
    public static final int MAX_SALE_COUNT = 7000;

    public static final int MAX_PRODUCT_COUNT = 13_000;

    private static final String SALE_COLUMNS =
            "sale_id, sale_date, sale_time, store_id, product_id, customer_id, channel, quantity, unit_price, amount";
    private static final LocalDate LAST_DATE = Sales.FIRST_DATE.plusDays(Sales.DAY_COUNT - 1);

    private final DatasetSpec spec;
    private final LivePlan plan;
    private final Dataset unchanged;
    private final Sales ingestedSales;

    /** A statement whose result is one integer, which is {@code expectedValue} unless that is null. */
    public record Statement(String sql, @Nullable Long expectedValue) {}

    public ChangeStatements(DatasetSpec spec, LivePlan plan) {
        this.spec = spec;
        this.plan = plan;
        unchanged = Dataset.create(spec);
        ingestedSales =
                Dataset.create(spec, new LiveState(plan, 0, 0, 0, List.of())).sales();
    }

    /** Returns the change {@code index} of {@code kind}, or for ingestion the {@code count} batches from that one on. */
    public Statement createChange(ChangeKind kind, int index, int count) {
        return switch (kind) {
            case INGESTION ->
                createInsert(plan.getBatchRows(spec, index, count)
                        .streamRows()
                        .boxed()
                        .toList());
            case PRODUCT -> {
                int version = index + 1;
                yield createMerge(
                        Dataset.create(spec, new LiveState(plan, version, 0, 0, List.of()))
                                .products(),
                        version,
                        plan.getNewProducts(spec, version));
            }
            case CORRECTION ->
                new Statement(
                        "UPDATE sales SET quantity = quantity + 1, amount = amount + unit_price WHERE "
                                + formatCorrectedSales(index),
                        (long) plan.listCorrectedRows(unchanged, index).length);
            case ERASURE -> new Statement("DELETE FROM sales WHERE " + formatErasedSales(index), null);
        };
    }

    /** Returns a query whose result is 0 unless the tables have rows that an earlier run has added. */
    public Statement createAddedRowCheck() {
        return new Statement(
                "SELECT (SELECT count(*) FROM sales WHERE %s) + (SELECT count(*) FROM product WHERE %s)"
                        .formatted(formatIngestedSales(), formatNewProducts()),
                0L);
    }

    /** Returns queries that cover every row that the changes of {@code state} have touched. */
    public List<Statement> listStateChecks(LiveState state) {
        Dataset dataset = Dataset.create(spec, state);
        Sales sales = dataset.sales();
        Products products = dataset.products();
        List<Statement> checks = new ArrayList<>();
        String saleSum = "SELECT CAST(coalesce(sum(amount * 100 + quantity), 0) AS BIGINT) FROM sales WHERE ";
        LongUnaryOperator saleAddend = row -> sales.getAmount(row) + sales.getQuantity(row);
        checks.add(new Statement(
                saleSum + formatIngestedSales(),
                state.ingestedRows().stream()
                        .flatMapToLong(RowRange::streamRows)
                        .map(saleAddend)
                        .sum()));
        for (int index = 0; index < state.correctionCount(); index++) {
            checks.add(new Statement(
                    saleSum + formatCorrectedSales(index),
                    LongStream.of(plan.listCorrectedRows(unchanged, index))
                            .map(saleAddend)
                            .sum()));
        }
        for (int index = 0; index < state.erasureCount(); index++) {
            checks.add(new Statement(saleSum + formatErasedSales(index), 0L));
        }
        checks.add(new Statement(
                "SELECT CAST(sum(unit_cost * 100 + CAST(substring(subcategory, 13) AS INTEGER)) AS BIGINT) FROM product",
                LongStream.range(0, products.getRowCount())
                        .map(row -> products.getUnitCost(row) + products.getSubcategoryNumber(row))
                        .sum()));
        return checks;
    }

    /** Returns statements that restore the generated rows, whether or not each change of {@code state} has taken effect. */
    public List<Statement> listReversals(LiveState state) {
        List<String> conditions = new ArrayList<>(List.of(formatIngestedSales()));
        Set<Long> rows = new TreeSet<>();
        for (int index = 0; index < state.correctionCount(); index++) {
            conditions.add(formatCorrectedSales(index));
            LongStream.of(plan.listCorrectedRows(unchanged, index)).forEach(rows::add);
        }
        for (int index = 0; index < state.erasureCount(); index++) {
            conditions.add(formatErasedSales(index));
            rows.addAll(listSalesOfCustomer(plan.getErasedCustomer(spec, index)));
        }
        List<Statement> reversals = new ArrayList<>();
        conditions.forEach(condition -> reversals.add(new Statement("DELETE FROM sales WHERE " + condition, null)));
        Iterables.partition(rows, MAX_SALE_COUNT).forEach(part -> reversals.add(createInsert(part)));
        if (state.productVersion() > 0) {
            reversals.add(new Statement("DELETE FROM product WHERE " + formatNewProducts(), null));
        }
        for (int version = 1; version <= state.productVersion(); version++) {
            reversals.add(createMerge(unchanged.products(), version, new RowRange(0, 0)));
        }
        return reversals;
    }

    private List<Long> listSalesOfCustomer(int customer) {
        Sales sales = unchanged.sales();
        return sales.streamBatches(
                        spec.firstDay(),
                        spec.getDays().getDayCount(),
                        sales.createCustomerFilter(row -> row == customer))
                .flatMapToLong(LongStream::of)
                .filter(row -> !sales.isCustomerNull(row) && SparseKeys.findRow(sales.getCustomerId(row)) == customer)
                .boxed()
                .toList();
    }

    private Statement createInsert(List<Long> rows) {
        return new Statement(
                rows.stream()
                        .map(this::formatSale)
                        .collect(joining(",\n", "INSERT INTO sales (" + SALE_COLUMNS + ") VALUES\n", "")),
                (long) rows.size());
    }

    private String formatSale(long row) {
        Sales sales = ingestedSales;
        LocalDateTime time = LocalDateTime.ofInstant(
                Instant.EPOCH.plus(sales.getEpochMicros(row), ChronoUnit.MICROS), ZoneOffset.UTC);
        return "(" + sales.getId(row) + ", '" + time.toLocalDate() + "', '" + time.toLocalDate() + " "
                + DateTimeFormatter.ISO_LOCAL_TIME.format(time) + "', " + sales.getStoreId(row) + ", "
                + sales.getProductId(row) + ", "
                + (sales.isCustomerNull(row) ? "NULL" : sales.getCustomerId(row)) + ", '" + sales.getChannel(row)
                + "', "
                + sales.getQuantity(row) + ", " + formatMoney(sales.getUnitPrice(row)) + ", "
                + formatMoney(sales.getAmount(row)) + ")";
    }

    /** Gives the rows that {@code version} updates, and {@code newRows}, their values in {@code products}. */
    private Statement createMerge(Products products, int version, RowRange newRows) {
        List<String> updates = plan.streamUpdatedProducts(spec, version)
                .mapToObj(row -> "(" + products.getId(row) + "," + products.getCategoryNumber(row) + ","
                        + products.getSubcategoryNumber(row) + "," + formatMoney(products.getUnitCost(row)) + ")")
                .toList();
        String additions = newRows.streamRows()
                .mapToObj(row -> formatProduct(products, row))
                .collect(joining(",\n"));
        return new Statement(
                """
                MERGE INTO product p USING (
                SELECT id, 'category_' || category, 'subcategory_' || subcategory, cost, NULL, NULL, NULL, NULL
                FROM (VALUES %s) AS u (id, category, subcategory, cost)%s
                ) AS c (product_id, category, subcategory, unit_cost, sku, product_name, brand, description)
                ON p.product_id = c.product_id
                WHEN MATCHED THEN UPDATE SET category = c.category, subcategory = c.subcategory, unit_cost = c.unit_cost
                WHEN NOT MATCHED THEN INSERT (product_id, category, subcategory, unit_cost, sku, product_name, brand, description)
                VALUES (c.product_id, c.category, c.subcategory, c.unit_cost, c.sku, c.product_name, c.brand, c.description)""".formatted(String.join(",", updates), additions.isEmpty() ? "" : "\nUNION ALL VALUES\n" + additions),
                updates.size() + newRows.getRowCount());
    }

    private static String formatProduct(Products products, long row) {
        return "(%d,'%s','%s',%s,'%s','%s','%s','%s')"
                .formatted(
                        products.getId(row),
                        products.getCategory(row),
                        products.getSubcategory(row),
                        formatMoney(products.getUnitCost(row)),
                        products.getSku(row),
                        products.getName(row),
                        products.getBrand(row),
                        products.getDescription(row));
    }

    private String formatIngestedSales() {
        return "sale_date = DATE '" + LAST_DATE + "' AND sale_id > " + spec.saleCount();
    }

    private String formatNewProducts() {
        return "product_id > " + unchanged.products().getId(spec.productCount() - 1);
    }

    private String formatCorrectedSales(int index) {
        String ids = LongStream.of(plan.listCorrectedRows(unchanged, index))
                .mapToObj(row -> Long.toString(unchanged.sales().getId(row)))
                .collect(joining(", "));
        return "sale_date = DATE '%s' AND sale_id IN (%s)"
                .formatted(Sales.FIRST_DATE.plusDays(plan.getCorrectedDay(spec, index)), ids.isEmpty() ? "NULL" : ids);
    }

    private String formatErasedSales(int index) {
        return "customer_id = " + unchanged.customers().getId(plan.getErasedCustomer(spec, index));
    }

    private static String formatMoney(long cents) {
        return BigDecimal.valueOf(cents, 2).toPlainString();
    }
}
