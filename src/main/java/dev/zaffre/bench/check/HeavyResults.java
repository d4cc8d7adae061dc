package dev.zaffre.bench.check;

import static dev.zaffre.bench.check.Rows.aggregateItems;
import static dev.zaffre.bench.check.Rows.countDistinct;
import static dev.zaffre.bench.check.Rows.createRow;
import static dev.zaffre.bench.check.Rows.filterItems;
import static dev.zaffre.bench.check.Rows.interpolatePercentile;
import static dev.zaffre.bench.check.Rows.selectTopRows;
import static dev.zaffre.bench.check.Rows.sortRows;
import static dev.zaffre.bench.check.Rows.sumItems;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.zaffre.bench.workload.AdHocQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The result of each query of {@code heavy.sql} over {@code sales}, which are those of its day. */
record HeavyResults(AdHocQuery query, List<Sale> sales) {
    private static final long SESSION_PAUSE_MICROS = Duration.ofMinutes(30).toSeconds() * 1_000_000;
    private static final int TILE_COUNT = 10;

    List<Row> computeRows() {
        return switch (query.template()) {
            case "distinct_all" ->
                List.of(createRow(
                        countDistinct(sales, Sale::customerId),
                        countDistinct(sales, Sale::productId),
                        countDistinct(sales, Sale::id)));
            case "duplicate_ids" ->
                selectTopRows(
                        filterItems(
                                aggregateItems(sales, sale -> createRow(sale.id()), group -> createRow(group.size())),
                                row -> row.getLong(2) > 1),
                        10,
                        1);
            case "sessions" -> List.of(summarizeSessions(filterItems(sales, Sale::hasCustomerId)));
            case "sessions_with_nulls" ->
                sortRows(
                        aggregateItems(
                                sales,
                                sale -> createRow(Boolean.toString(!sale.hasCustomerId())),
                                HeavyResults::summarizeSessions),
                        1);
            case "deciles" -> computeDeciles();
            case "running_total_by_channel" ->
                sortRows(
                        filterItems(
                                aggregateItems(
                                        sales,
                                        sale -> createRow(sale.channel()),
                                        group -> createRow(findThresholdTime(group))),
                                row -> row.getValue(2) != null),
                        1);
            case "median_all" ->
                List.of(createRow(
                        sales.isEmpty()
                                ? null
                                : interpolatePercentile(sales.stream().mapToLong(Sale::amount), 0.5)));
            case "join_by_id" -> joinConsecutiveSales();
            case "one_sale" ->
                filterItems(sales, sale -> sale.id() == query.getNumber("sale")).stream()
                        .map(sale -> createRow(
                                sale.id(),
                                sale.formatDate(),
                                sale.epochMicros(),
                                sale.storeId(),
                                sale.productId(),
                                sale.customerId(),
                                sale.channel(),
                                sale.quantity(),
                                sale.unitPrice(),
                                sale.amount()))
                        .toList();
            case "one_customer" -> {
                List<Long> ids = Arrays.asList(query.getNumber("customer"), query.getNumber("other_customer"));
                List<Sale> matches = filterItems(sales, sale -> ids.contains(sale.customerId()));
                yield List.of(createRow(matches.size(), sumOrNull(matches, Sale::amount)));
            }
            default -> throw new IllegalArgumentException("The template " + query.template() + " has no oracle");
        };
    }

    private static Row summarizeSessions(List<Sale> sales) {
        List<Boolean> startsSession = Sale.mapWithPrevious(
                sales,
                (sale, previous) ->
                        previous == null || sale.epochMicros() - previous.epochMicros() > SESSION_PAUSE_MICROS);
        return createRow(Collections.frequency(startsSession, true), sumOrNull(sales, Sale::amount));
    }

    private List<Row> computeDeciles() {
        List<Row> customers = sortRows(
                aggregateItems(sales, sale -> createRow(sale.customerId()), group -> createRow(Sale.sumAmounts(group))),
                -2,
                1);
        List<Row> rows = new ArrayList<>();
        for (int tile = 0, start = 0; start < customers.size(); tile++) {
            int size = customers.size() / TILE_COUNT + (tile < customers.size() % TILE_COUNT ? 1 : 0);
            rows.add(
                    createRow(tile + 1, size, sumItems(customers.subList(start, start + size), row -> row.getLong(2))));
            start += size;
        }
        return rows;
    }

    private @Nullable Long findThresholdTime(List<Sale> channelSales) {
        long remainingCents = query.getNumber("revenue") * 100;
        for (Sale sale : channelSales.stream().sorted(Sale.BY_TIME).toList()) {
            remainingCents -= sale.amount();
            if (remainingCents < 0) {
                return sale.epochMicros();
            }
        }
        return null;
    }

    private List<Row> joinConsecutiveSales() {
        Map<Long, Sale> salesById = Maps.uniqueIndex(sales, Sale::id);
        List<Sale> matches = filterItems(sales, sale -> salesById.containsKey(sale.id() + 1));
        return List.of(createRow(
                matches.size(),
                sumOrNull(
                        matches,
                        sale -> sale.amount()
                                - requireNonNull(salesById.get(sale.id() + 1)).unitPrice())));
    }

    private static @Nullable Long sumOrNull(List<Sale> sales, ToLongFunction<Sale> addend) {
        return sales.isEmpty() ? null : sumItems(sales, addend);
    }
}
