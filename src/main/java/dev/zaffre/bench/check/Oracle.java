package dev.zaffre.bench.check;

import static dev.zaffre.bench.check.RowHash.hashRow;
import static java.util.Comparator.comparingLong;

import com.google.common.collect.Comparators;
import dev.zaffre.bench.data.Customers;
import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.Products;
import dev.zaffre.bench.data.RowFilter;
import dev.zaffre.bench.data.Sales;
import dev.zaffre.bench.data.SparseKeys;
import dev.zaffre.bench.data.Stores;
import dev.zaffre.bench.workload.AdHocQuery;
import dev.zaffre.bench.workload.QueryKind;
import dev.zaffre.bench.workload.RetailQuery;
import dev.zaffre.bench.workload.WorkloadQuery;
import java.util.Comparator;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the workload's queries from the generator's row functions. It reads no file and uses no engine code. */
public final class Oracle {
    /** Sale row indexes fit in this many bits, which leaves the rest of a sort key for the amount. */
    private static final int ROW_INDEX_BITS = 43;

    private static final Comparator<GroupTotals> BY_REVENUE = comparingLong(group -> -group.revenue);

    private final Dataset dataset;
    private final Sales sales;
    private final Products products;
    private final Customers customers;
    private final Stores stores;

    public Oracle(Dataset dataset) {
        this.dataset = dataset;
        sales = dataset.sales();
        products = dataset.products();
        customers = dataset.customers();
        stores = dataset.stores();
    }

    /** Returns whether {@code answer}, which must be checkable, has exactly the expected rows. */
    public boolean isCorrect(Answer answer) {
        return answer.matchesRows(computeRowHashes(answer.query()));
    }

    /** Returns the {@link RowHash} of each result row, in result order. */
    public long[] computeRowHashes(RetailQuery query) {
        return scanSales(query).evaluateWith(new long[0]);
    }

    /** Returns the evaluation of {@link #computeRowHashes}. */
    Evaluation<long[]> scanSales(RetailQuery query) {
        Evaluation<LongStream> hashes = switch (query) {
            case WorkloadQuery workloadQuery -> scanWorkloadQuery(workloadQuery);
            case AdHocQuery adHocQuery -> new AdHocOracle(dataset, adHocQuery).scanSales();
        };
        return hashes.map(LongStream::toArray);
    }

    private Evaluation<LongStream> scanWorkloadQuery(WorkloadQuery query) {
        return switch (query.kind()) {
            case D1 -> computeCategoryMargins(query);
            case D2 -> computeTopProducts(query);
            case D3 -> computeSegmentRevenue(query);
            case D4 -> computeLatestSales(query);
            case A1 -> computeBrandRevenue(query);
            case A2 -> computeTopCustomers(query);
            case A3 -> computeSubcategorySales(query);
            case E1, E2 -> computeExport(query);
        };
    }

    private Evaluation<LongStream> computeCategoryMargins(WorkloadQuery query) {
        RowFilter filter = sales.createStoreFilter(store -> stores.getRegionNumber(store) == query.parameter());
        LongUnaryOperator cost = row -> sales.getQuantity(row) * products.getUnitCost(findProduct(row));
        return aggregateSales(
                        query, filter, row -> hasProduct(row) ? products.getCategoryNumber(findProduct(row)) : -1, cost)
                .map(groups -> groups.sorted(BY_REVENUE.thenComparing(group -> Products.formatCategory(group.key)))
                        .mapToLong(group -> hashRow(
                                Products.formatCategory(group.key),
                                group.saleCount,
                                group.revenue,
                                group.revenue - group.otherSum)));
    }

    private Evaluation<LongStream> computeTopProducts(WorkloadQuery query) {
        RowFilter filter =
                sales.createProductFilter(product -> products.getCategoryNumber(product) == query.parameter());
        return aggregateSales(query, filter, this::findProduct, _ -> 0)
                .map(groups -> groups.sorted(BY_REVENUE.thenComparingLong(group -> products.getId(group.key)))
                        .limit(10)
                        .mapToLong(group ->
                                hashRow(products.getId(group.key), products.getName(group.key), group.revenue)));
    }

    private Evaluation<LongStream> computeSegmentRevenue(WorkloadQuery query) {
        int tierCount = Customers.LOYALTY_TIERS.size();
        Function<GroupTotals, String> segment = group -> Customers.formatSegment(group.key / tierCount);
        Function<GroupTotals, String> tier = group -> Customers.LOYALTY_TIERS.get(group.key % tierCount);
        LongToIntFunction groupKey = row -> {
            int customer = findCustomer(row);
            return customer < 0
                    ? -1
                    : customers.getSegmentNumber(customer) * tierCount + customers.getLoyaltyTierIndex(customer);
        };
        return aggregateSales(query, sales.createStoreFilter(store -> store == query.parameter()), groupKey, _ -> 0)
                .map(groups -> groups.sorted(Comparator.comparing(segment).thenComparing(tier))
                        .mapToLong(group ->
                                hashRow(segment.apply(group), tier.apply(group), group.saleCount, group.revenue)));
    }

    private Evaluation<LongStream> computeLatestSales(WorkloadQuery query) {
        return selectRows(query, sales.createStoreFilter(store -> store == query.parameter()), this::hasProduct)
                .map(rows -> rows
                        .boxed()
                        .collect(Comparators.least(
                                100,
                                comparingLong(sales::getEpochMicros).reversed().thenComparingLong(sales::getId)))
                        .stream()
                        .mapToLong(row -> hashRow(
                                sales.getId(row),
                                sales.getEpochMicros(row),
                                products.getName(findProduct(row)),
                                lookUpCustomer(row, customers::getLoyaltyTier),
                                sales.getAmount(row))));
    }

    private Evaluation<LongStream> computeBrandRevenue(WorkloadQuery query) {
        int channelCount = Sales.CHANNELS.size();
        Function<GroupTotals, String> brand = group -> Products.formatBrand(group.key / channelCount);
        Function<GroupTotals, String> channel = group -> Sales.CHANNELS.get(group.key % channelCount);
        LongToIntFunction groupKey = row -> {
            int product = findProduct(row);
            return product < 0 ? -1 : products.getBrandNumber(product) * channelCount + sales.getChannelIndex(row);
        };
        RowFilter filter = sales.createProductFilter(
                product -> products.getUnitCost(product) > query.parameter() && matchesName(product, query));
        return aggregateSales(query, filter, groupKey, sales::getQuantity)
                .map(groups -> groups.sorted(BY_REVENUE.thenComparing(brand).thenComparing(channel))
                        .mapToLong(group ->
                                hashRow(brand.apply(group), channel.apply(group), group.otherSum, group.revenue)));
    }

    private Evaluation<LongStream> computeTopCustomers(WorkloadQuery query) {
        RowFilter filter =
                sales.createCustomerFilter(customer -> customers.getSegmentNumber(customer) == query.parameter());
        return aggregateSales(query, filter, this::findCustomer, _ -> 0)
                .map(groups -> groups.sorted(BY_REVENUE.thenComparingLong(group -> customers.getId(group.key)))
                        .limit(100_000)
                        .mapToLong(group -> hashRow(
                                customers.getId(group.key),
                                customers.getCity(group.key),
                                group.saleCount,
                                group.revenue)));
    }

    private Evaluation<LongStream> computeSubcategorySales(WorkloadQuery query) {
        RowFilter filter = sales.createProductFilter(
                product -> products.getSubcategoryNumber(product) == query.parameter() && matchesName(product, query));
        return selectRows(query, filter, this::hasProduct)
                .map(rows -> rows.boxed()
                        .sorted(comparingLong(sales::getEpochMicros).thenComparingLong(sales::getId))
                        .mapToLong(row -> hashRow(
                                sales.getId(row),
                                sales.getEpochMicros(row),
                                products.getSku(findProduct(row)),
                                products.getName(findProduct(row)),
                                lookUpCustomer(row, customers::getSegment),
                                lookUpCustomer(row, customers::getCity),
                                sales.getAmount(row))));
    }

    private Evaluation<LongStream> computeExport(WorkloadQuery query) {
        return selectRows(
                        query,
                        RowFilter.ALL,
                        row -> sales.getSecondOfDay(row) < query.secondsPerDay() && hasProduct(row))
                .map(rows -> hashExport(query.kind() == QueryKind.E2 ? sortByAmount(rows) : rows));
    }

    private LongStream sortByAmount(LongStream rows) {
        return rows.map(row -> (-sales.getAmount(row) << ROW_INDEX_BITS) | row)
                .sorted()
                .map(key -> key & ((1L << ROW_INDEX_BITS) - 1));
    }

    private LongStream hashExport(LongStream matches) {
        return matches.map(row -> hashRow(
                sales.getId(row),
                sales.getEpochMicros(row),
                sales.getStoreId(row),
                products.getSku(findProduct(row)),
                products.getCategory(findProduct(row)),
                lookUpCustomer(row, customers::getSegment),
                sales.getQuantity(row),
                sales.getAmount(row)));
    }

    private Evaluation<LongStream> selectRows(WorkloadQuery query, RowFilter filter, LongPredicate condition) {
        return Evaluation.selectRows(sales, query.getDays(), filter, condition);
    }

    private Evaluation<Stream<GroupTotals>> aggregateSales(
            WorkloadQuery query, RowFilter filter, LongToIntFunction groupKey, LongUnaryOperator otherAddend) {
        Function<Stream<long[]>, Map<Integer, GroupTotals>> aggregate =
                batches -> GroupTotals.aggregateRows(batches, groupKey, sales::getAmount, otherAddend);
        Map<Integer, GroupTotals> groups =
                aggregate.apply(sales.streamBatches(query.firstDay(), query.dayCount(), filter));
        return addedRows -> GroupTotals.mergeGroups(
                groups,
                aggregate.apply(Stream.of(
                        LongStream.of(addedRows).filter(filter::containsRow).toArray())));
    }

    private boolean matchesName(int product, WorkloadQuery query) {
        int nextIndex = 0;
        for (int index = 0; index < query.nameCharacters().length(); index++) {
            nextIndex = products.getName(product).indexOf(query.nameCharacters().charAt(index), nextIndex) + 1;
            if (nextIndex == 0) {
                return false;
            }
        }
        return true;
    }

    private @Nullable String lookUpCustomer(long row, LongFunction<String> column) {
        int customer = findCustomer(row);
        return customer < 0 ? null : column.apply(customer);
    }

    private boolean hasProduct(long row) {
        return findProduct(row) >= 0;
    }

    private int findProduct(long row) {
        return SparseKeys.findRow(sales.getProductId(row));
    }

    private int findCustomer(long row) {
        return sales.isCustomerNull(row) ? -1 : SparseKeys.findRow(sales.getCustomerId(row));
    }
}
