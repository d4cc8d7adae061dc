package dev.zaffre.bench.check;

import static dev.zaffre.bench.check.Rows.aggregateItems;
import static dev.zaffre.bench.check.Rows.countDistinct;
import static dev.zaffre.bench.check.Rows.createRow;
import static dev.zaffre.bench.check.Rows.filterItems;
import static dev.zaffre.bench.check.Rows.groupItems;
import static dev.zaffre.bench.check.Rows.interpolatePercentile;
import static dev.zaffre.bench.check.Rows.selectTopRows;
import static dev.zaffre.bench.check.Rows.sortRows;
import static dev.zaffre.bench.check.Rows.sumItems;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import dev.zaffre.bench.data.Customers;
import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.Products;
import dev.zaffre.bench.data.Sales;
import dev.zaffre.bench.data.SparseKeys;
import dev.zaffre.bench.workload.AdHocQuery;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The result of each query of {@code ad-hoc.sql}. Its sales have passed the filter of {@link AdHocOracle}. */
final class OrdinaryResults {
    private static final long MICROS_PER_HOUR = 3_600_000_000L;

    private final Dataset dataset;
    private final Products products;
    private final AdHocQuery query;
    private final List<Sale> sales;
    /** The sales that have a product. */
    private final List<Sale> joinedSales;

    private final long firstEpochDay;
    private final long lastEpochDay;

    OrdinaryResults(Dataset dataset, AdHocQuery query, List<Sale> sales) {
        this.dataset = dataset;
        this.query = query;
        this.sales = query.hasParameter("channel")
                ? filterItems(sales, sale -> sale.channel().equals(query.getText("channel")))
                : sales;
        products = dataset.products();
        joinedSales = filterItems(this.sales, Sale::hasProduct);
        firstEpochDay = Sales.FIRST_DATE.toEpochDay() + query.firstDay();
        lastEpochDay = firstEpochDay + query.dayCount() - 1;
    }

    List<Row> computeRows() {
        return switch (query.template()) {
            case "slice_hour_by_channel" -> computeSalesByHour();
            case "slice_brands_of_store" -> computeBrandMargins();
            case "slice_low_margin_by_region" -> computeMarginShortfalls();
            case "slice_largest_anonymous_sales" -> computeLargestAnonymousSales();
            case "distinct_customers_by_day_and_region" -> computeDailyCustomers();
            case "distinct_reach_of_subcategories" -> computeSubcategoryReach();
            case "cohort_subcategory_retention" -> computeRetention();
            case "cohort_active_days_by_region" -> computeActiveDays();
            case "basket_category_pairs_in_stores" -> computeCategoryPairs();
            case "repeat_purchase_of_same_product" -> computeRepeatPurchases();
            case "window_channel_transitions_per_customer" -> computeChannelTransitions();
            case "window_top_products_per_store" -> computeTopProductsOfStores();
            case "period_store_channel_first_and_last_day" -> computeRevenueChanges();
            case "period_brand_growth_between_halves" -> computeBrandGrowth();
            case "percentile_amount_by_channel" -> computeAmountPercentiles();
            case "percentile_customer_spend_by_subcategory" -> computeSpendPercentiles();
            case "semi_join_other_purchases_of_brand_buyers" -> computeOtherPurchases();
            case "anti_join_products_unsold_in_store" -> computeUnsoldProducts();
            case "rollup_region_channel_category" -> computeRollup();
            case "search_product_name_by_region" -> computeNameMatches();
            case "search_description_top_products" -> computeDescriptionMatches();
            case "history_latest_sales_of_customer" -> computeCustomerHistory();
            case "profile_birth_decade_of_subcategory_buyers" -> computeBirthDecades();
            case "profile_top_spenders_in_region" -> computeTopSpenders();

            default -> throw new IllegalArgumentException("The template " + query.template() + " has no oracle");
        };
    }

    private List<Row> computeSalesByHour() {
        return sortRows(
                aggregateItems(
                        sales,
                        sale -> createRow(sale.epochMicros() / MICROS_PER_HOUR % 24, sale.channel()),
                        Sale::computeCountAndRevenue),
                1,
                2);
    }

    private List<Row> computeBrandMargins() {
        return selectTopRows(
                aggregateItems(
                        joinedSales,
                        sale -> createRow(getBrand(sale)),
                        group -> createRow(
                                sumItems(group, Sale::quantity),
                                Sale.sumAmounts(group),
                                sumItems(
                                        group,
                                        sale -> sale.amount()
                                                - sale.quantity() * products.getUnitCost(sale.product())))),
                50,
                -4,
                1);
    }

    private List<Row> computeMarginShortfalls() {
        long percent = new BigDecimal(query.getText("markup")).movePointRight(2).longValueExact();
        ToLongFunction<Sale> shortfall =
                sale -> products.getUnitCost(sale.product()) * percent - sale.unitPrice() * 100;
        return sortRows(
                aggregateItems(
                        filterItems(joinedSales, sale -> shortfall.applyAsLong(sale) > 0),
                        sale -> createRow(getRegion(sale), getCategory(sale)),
                        group -> createRow(
                                group.size(),
                                Sale.sumAmounts(group),
                                sumItems(group, sale -> sale.quantity() * shortfall.applyAsLong(sale)))),
                1,
                2);
    }

    private List<Row> computeLargestAnonymousSales() {
        return selectTopRows(
                joinedSales.stream()
                        .filter(sale ->
                                sale.epochDay() == lastEpochDay && !sale.hasCustomerId() && sale.quantity() >= 8)
                        .map(sale -> createRow(
                                sale.id(),
                                sale.epochMicros(),
                                "store_" + sale.storeId(),
                                findName(sale.product()),
                                sale.quantity(),
                                sale.amount()))
                        .toList(),
                200,
                -6,
                1);
    }

    private List<Row> computeDailyCustomers() {
        return sortRows(
                aggregateItems(
                        sales,
                        sale -> createRow(sale.formatDate(), getRegion(sale)),
                        group -> createRow(countDistinct(group, Sale::customerId), Sale.sumAmounts(group))),
                1,
                2);
    }

    private List<Row> computeSubcategoryReach() {
        return sortRows(
                aggregateItems(
                        joinedSales,
                        sale -> createRow(products.getSubcategory(sale.product())),
                        group -> createRow(
                                countDistinct(group, Sale::customerId),
                                countDistinct(group, Sale::productId),
                                group.size())),
                1);
    }

    private List<Row> computeRetention() {
        List<Row> activity = new ArrayList<>();
        for (List<Sale> group : groupItems(filterItems(joinedSales, Sale::hasCustomerId), Sale::customerId)) {
            Sale first = Collections.min(group, Sale.BY_TIME);
            group.stream()
                    .map(sale -> createRow(first.formatDate(), sale.epochDay() - first.epochDay()))
                    .distinct()
                    .forEach(activity::add);
        }
        return sortRows(countEqualRows(activity), 1, 2);
    }

    private List<Row> computeActiveDays() {
        return sortRows(
                aggregateItems(
                        groupItems(
                                filterItems(sales, Sale::hasCustomerId),
                                sale -> createRow(getRegion(sale), sale.customerId())),
                        group -> createRow(
                                getRegion(group.getFirst()),
                                Collections.min(group, Sale.BY_TIME).formatDate(),
                                countDistinct(group, Sale::epochDay)),
                        groups -> createRow(groups.size(), sumItems(groups, Sale::sumAmounts))),
                1,
                2,
                3);
    }

    private List<Row> computeCategoryPairs() {
        List<Row> pairs = new ArrayList<>();
        for (List<Sale> basket : groupItems(
                filterItems(joinedSales, Sale::hasCustomerId),
                sale -> createRow(sale.epochDay(), sale.storeId(), sale.customerId()))) {
            TreeSet<String> categories = new TreeSet<>(Lists.transform(basket, this::getCategory));
            categories.forEach(
                    first -> categories.tailSet(first, false).forEach(second -> pairs.add(createRow(first, second))));
        }
        return selectTopRows(countEqualRows(pairs), 100, -3, 1, 2);
    }

    private List<Row> computeRepeatPurchases() {
        List<Sale> repeats = new ArrayList<>();
        for (List<Sale> group : groupItems(
                filterItems(joinedSales, Sale::hasCustomerId),
                sale -> createRow(sale.customerId(), sale.productId()))) {
            Sale first = Collections.min(group, Sale.BY_TIME);
            repeats.addAll(filterItems(
                    group, sale -> first.epochDay() == firstEpochDay && sale.epochMicros() > first.epochMicros()));
        }
        return selectTopRows(
                aggregateItems(
                        repeats,
                        sale -> createRow(getBrand(sale)),
                        group -> createRow(countDistinct(group, Sale::customerId), group.size())),
                100,
                -2,
                1);
    }

    private List<Row> computeChannelTransitions() {
        List<Row> transitions = Sale.mapWithPrevious(
                filterItems(joinedSales, Sale::hasCustomerId),
                (sale, previous) ->
                        createRow(previous == null ? "none" : previous.channel(), sale.channel(), sale.amount()));
        return sortRows(
                aggregateItems(
                        transitions,
                        row -> createRow(row.getValue(1), row.getValue(2)),
                        group -> createRow(group.size(), sumItems(group, row -> row.getLong(3)))),
                1,
                2);
    }

    private List<Row> computeTopProductsOfStores() {
        List<Row> rows = new ArrayList<>();
        for (List<Sale> store : groupItems(sales, Sale::storeId)) {
            int rank = 0;
            for (Row row : selectTopRows(
                    aggregateItems(
                            store, sale -> createRow(sale.productId()), group -> createRow(Sale.sumAmounts(group))),
                    5,
                    -2,
                    1)) {
                rank++;
                rows.add(createRow(
                        store.getFirst().storeId(),
                        rank,
                        row.getValue(1),
                        findName(SparseKeys.findRow(row.getLong(1))),
                        row.getValue(2)));
            }
        }
        return sortRows(rows, 1, 2);
    }

    private List<Row> computeRevenueChanges() {
        List<Sale> matches =
                filterItems(sales, sale -> sale.epochDay() == firstEpochDay || sale.epochDay() == lastEpochDay);
        return selectTopRows(
                aggregateItems(matches, sale -> createRow(sale.storeId(), sale.channel()), group -> {
                    long first = Sale.sumAmounts(filterItems(group, sale -> sale.epochDay() == firstEpochDay));
                    long last = Sale.sumAmounts(filterItems(group, sale -> sale.epochDay() == lastEpochDay));
                    return createRow(first, last, last - first);
                }),
                100,
                5,
                1,
                2);
    }

    private List<Row> computeBrandGrowth() {
        Predicate<Sale> isInFirstHalf = sale -> 2 * (sale.epochDay() - firstEpochDay) <= lastEpochDay - firstEpochDay;
        ToDoubleFunction<List<Sale>> dailyRevenue =
                half -> (double) Sale.sumAmounts(half) / countDistinct(half, Sale::epochDay);
        List<Row> rows = aggregateItems(joinedSales, sale -> createRow(getBrand(sale)), group -> {
            List<Sale> first = filterItems(group, isInFirstHalf);
            List<Sale> second = filterItems(group, isInFirstHalf.negate());
            return second.isEmpty()
                    ? createRow(Sale.sumAmounts(first), null, null)
                    : createRow(
                            Sale.sumAmounts(first),
                            Sale.sumAmounts(second),
                            dailyRevenue.applyAsDouble(second) / dailyRevenue.applyAsDouble(first));
        });
        return selectTopRows(filterItems(rows, row -> row.getLong(2) > 0), 500, -2, 1);
    }

    private List<Row> computeAmountPercentiles() {
        return sortRows(
                aggregateItems(
                        filterItems(sales, sale -> sale.epochDay() == lastEpochDay),
                        sale -> createRow(sale.channel()),
                        group -> {
                            long[] amounts = group.stream()
                                    .mapToLong(Sale::amount)
                                    .sorted()
                                    .toArray();
                            return createRow(
                                    amounts.length,
                                    amounts[(int) Math.ceil(0.5 * amounts.length) - 1],
                                    amounts[(int) Math.ceil(0.95 * amounts.length) - 1]);
                        }),
                1);
    }

    private List<Row> computeSpendPercentiles() {
        return sortRows(
                aggregateItems(
                        filterItems(joinedSales, Sale::hasCustomerId),
                        sale -> createRow(products.getSubcategory(sale.product())),
                        group -> {
                            long[] revenues = groupItems(group, Sale::customerId).stream()
                                    .mapToLong(Sale::sumAmounts)
                                    .toArray();
                            return createRow(
                                    revenues.length,
                                    interpolatePercentile(LongStream.of(revenues), 0.5),
                                    interpolatePercentile(LongStream.of(revenues), 0.9));
                        }),
                1);
    }

    private List<Row> computeOtherPurchases() {
        long brand = query.getNumber("brand");
        Predicate<Sale> hasBrand = sale -> products.getBrandNumber(sale.product()) == brand;
        Set<@Nullable Long> buyerIds = new HashSet<>();
        filterItems(joinedSales, hasBrand.and(sale -> sale.epochDay() == firstEpochDay))
                .forEach(sale -> buyerIds.add(sale.customerId()));
        return sortRows(
                aggregateItems(
                        filterItems(
                                joinedSales,
                                sale -> sale.hasCustomerId()
                                        && buyerIds.contains(sale.customerId())
                                        && !hasBrand.test(sale)),
                        sale -> createRow(getCategory(sale)),
                        Sale::computeCountAndRevenue),
                -3,
                1);
    }

    private List<Row> computeUnsoldProducts() {
        long subcategory = query.getNumber("subcategory");
        Set<Long> soldIds = sales.stream().map(Sale::productId).collect(toSet());
        return selectTopRows(
                LongStream.range(0, products.getRowCount())
                        .filter(row -> products.getSubcategoryNumber(row) == subcategory
                                && !soldIds.contains(products.getId(row)))
                        .mapToObj(row -> createRow(
                                products.getId(row),
                                products.getSku(row),
                                products.getName(row),
                                products.getUnitCost(row)))
                        .toList(),
                1000,
                -4,
                1);
    }

    private List<Row> computeRollup() {
        List<Row> details = aggregateItems(
                joinedSales,
                sale -> createRow(getRegion(sale), sale.channel(), getCategory(sale)),
                Sale::computeUnitsAndRevenue);
        List<Row> rows = new ArrayList<>();
        for (int level : List.of(0, 1, 3, 7)) {
            rows.addAll(aggregateItems(
                    details,
                    row -> createRow(
                            level < 7 ? row.getValue(1) : null,
                            level < 3 ? row.getValue(2) : null,
                            level < 1 ? row.getValue(3) : null,
                            level),
                    group ->
                            createRow(sumItems(group, row -> row.getLong(4)), sumItems(group, row -> row.getLong(5)))));
        }
        return rows.isEmpty() ? List.of(createRow(null, null, null, 7, null, null)) : sortRows(rows, 4, 1, 2, 3);
    }

    private List<Row> computeNameMatches() {
        String words = query.getText("name");
        return sortRows(
                aggregateItems(
                        filterItems(
                                joinedSales,
                                sale -> products.getName(sale.product())
                                        .toUpperCase(Locale.ROOT)
                                        .contains(words)),
                        sale -> createRow(getRegion(sale), sale.formatDate()),
                        Sale::computeUnitsAndRevenue),
                1,
                2);
    }

    private List<Row> computeDescriptionMatches() {
        List<Sale> matches = filterItems(joinedSales, sale -> {
            String text = products.getDescription(sale.product());
            return text.contains(query.getText("word"))
                    && text.contains(query.getText("other_word"))
                    && !text.contains(query.getText("excluded_word"));
        });
        return selectTopRows(
                aggregateItems(
                        matches,
                        sale -> createRow(sale.productId(), findName(sale.product()), getBrand(sale)),
                        group -> createRow(countDistinct(group, Sale::storeId), Sale.sumAmounts(group))),
                100,
                -5,
                1);
    }

    private List<Row> computeCustomerHistory() {
        return selectTopRows(
                sales.stream()
                        .filter(sale -> Objects.equals(sale.customerId(), query.getNumber("customer")))
                        .map(sale -> createRow(
                                sale.id(),
                                sale.epochMicros(),
                                "store_" + sale.storeId(),
                                sale.channel(),
                                findName(sale.product()),
                                sale.quantity(),
                                sale.amount()))
                        .toList(),
                1000,
                -2,
                1);
    }

    private List<Row> computeBirthDecades() {
        Customers customers = dataset.customers();
        return sortRows(
                aggregateItems(
                        filterItems(joinedSales, sale -> sale.findCustomer() >= 0),
                        sale -> createRow(
                                customers.getBirthYear(sale.findCustomer()) / 10 * 10,
                                customers.getLoyaltyTier(sale.findCustomer())),
                        Sale::computeCountAndRevenue),
                1,
                2);
    }

    private List<Row> computeTopSpenders() {
        Customers customers = dataset.customers();
        return selectTopRows(
                aggregateItems(
                        filterItems(sales, Sale::hasCustomerId),
                        sale -> {
                            int row = sale.findCustomer();
                            return row < 0
                                    ? createRow(sale.customerId(), null, null, null)
                                    : createRow(
                                            sale.customerId(),
                                            customers.getSegment(row),
                                            customers.getLoyaltyTier(row),
                                            customers.getCity(row));
                        },
                        Sale::computeCountAndRevenue),
                5000,
                -6,
                1);
    }

    private static List<Row> countEqualRows(List<Row> rows) {
        return aggregateItems(rows, row -> row, group -> createRow(group.size()));
    }

    private String getRegion(Sale sale) {
        return dataset.stores().getRegion(sale.storeId());
    }

    private String getBrand(Sale sale) {
        return products.getBrand(sale.product());
    }

    private String getCategory(Sale sale) {
        return products.getCategory(sale.product());
    }

    private @Nullable String findName(int product) {
        return product < 0 ? null : products.getName(product);
    }
}
