package dev.zaffre.bench.check;

import static dev.zaffre.bench.check.RowHash.hashRow;
import static java.util.Comparator.comparingLong;

import dev.zaffre.bench.data.Customers;
import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.Products;
import dev.zaffre.bench.data.Sales;
import dev.zaffre.bench.data.SparseKeys;
import dev.zaffre.bench.data.Stores;
import dev.zaffre.bench.workload.QueryKind;
import dev.zaffre.bench.workload.WorkloadQuery;
import java.util.Comparator;
import java.util.Map;
import java.util.Map.Entry;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the workload's queries from the generator's row functions. It reads no file and uses no engine code. */
public final class Oracle {
    /** Sale row indexes fit in this many bits, which leaves the rest of a sort key for the amount. */
    private static final int ROW_INDEX_BITS = 40;

    private final Sales sales;
    private final Products products;
    private final Customers customers;
    private final Stores stores;

    private record Labels(String first, String second) {
        static final Comparator<Labels> ORDER =
                Comparator.comparing(Labels::first).thenComparing(Labels::second);
    }

    private record Totals(long saleCount, long quantity, long revenue, long cost) {
        Totals add(Totals other) {
            return new Totals(
                    saleCount + other.saleCount, quantity + other.quantity, revenue + other.revenue, cost + other.cost);
        }
    }

    public Oracle(Dataset dataset) {
        sales = dataset.sales();
        products = dataset.products();
        customers = dataset.customers();
        stores = dataset.stores();
    }

    /** Returns whether {@code answer}, which must be checkable, has exactly the expected rows. */
    public boolean isCorrect(Answer answer) {
        long[] expected = computeRowHashes(answer.query());
        int rowCount =
                answer.isComplete() ? expected.length : (int) answer.digest().rowCount();
        boolean hasMissedEnd = !answer.isComplete() && rowCount >= expected.length;
        return !hasMissedEnd
                && answer.digest()
                        .equals(Digest.ofRows(
                                expected, rowCount, 0, answer.query().kind().isOrdered()));
    }

    /** Returns the {@link RowHash} of each result row, in result order. */
    public long[] computeRowHashes(WorkloadQuery query) {
        LongStream rows = sales.streamRows(query.firstDay(), query.dayCount()).parallel();
        LongStream hashes = switch (query.kind()) {
            case D1 -> computeCategoryMargins(rows, "region_" + query.parameter());
            case D2 -> computeTopProducts(rows, "category_" + query.parameter());
            case D3 -> computeSegmentRevenue(rows, query.parameter());
            case D4 -> computeLatestSales(rows, query.parameter());
            case A1 -> computeBrandRevenue(rows, query);
            case A2 -> computeTopCustomers(rows, "segment_" + query.parameter());
            case A3 -> computeSubcategorySales(rows, query);
            case E1, E2 -> computeExport(rows, query);
        };
        return hashes.toArray();
    }

    private LongStream computeCategoryMargins(LongStream rows, String region) {
        LongStream matches =
                rows.filter(row -> stores.getRegion(sales.getStoreId(row)).equals(region) && hasProduct(row));
        return sortByRevenue(aggregate(matches, row -> products.getCategory(findProduct(row))), String::compareTo)
                .mapToLong(group -> {
                    Totals totals = group.getValue();
                    return hashRow(group.getKey(), totals.saleCount, totals.revenue, totals.revenue - totals.cost);
                });
    }

    private LongStream computeTopProducts(LongStream rows, String category) {
        LongStream matches = rows.filter(this::hasProduct)
                .filter(row -> products.getCategory(findProduct(row)).equals(category));
        return sortByRevenue(aggregate(matches, this::findProduct), Comparator.<Integer>comparingLong(products::getId))
                .limit(10)
                .mapToLong(group -> hashRow(
                        products.getId(group.getKey()), products.getName(group.getKey()), group.getValue().revenue));
    }

    private LongStream computeSegmentRevenue(LongStream rows, int storeId) {
        LongStream matches = rows.filter(row -> sales.getStoreId(row) == storeId && hasCustomer(row));
        Map<Labels, Totals> groups = aggregate(matches, row -> {
            int customer = findCustomer(row);
            return new Labels(customers.getSegment(customer), customers.getLoyaltyTier(customer));
        });
        return groups.entrySet().stream()
                .sorted(Entry.comparingByKey(Labels.ORDER))
                .mapToLong(group -> hashRow(
                        group.getKey().first,
                        group.getKey().second,
                        group.getValue().saleCount,
                        group.getValue().revenue));
    }

    private LongStream computeLatestSales(LongStream rows, int storeId) {
        return rows.filter(row -> sales.getStoreId(row) == storeId && hasProduct(row))
                .boxed()
                .sorted(comparingLong(sales::getEpochMicros).reversed().thenComparingLong(sales::getId))
                .limit(100)
                .mapToLong(row -> hashRow(
                        sales.getId(row),
                        sales.getEpochMicros(row),
                        products.getName(findProduct(row)),
                        lookUpCustomer(row, customers::getLoyaltyTier),
                        sales.getAmount(row)));
    }

    private LongStream computeBrandRevenue(LongStream rows, WorkloadQuery query) {
        LongStream matches = rows.filter(row -> {
            int product = findProduct(row);
            return product >= 0 && products.getUnitCost(product) > query.parameter() && matchesName(product, query);
        });
        Map<Labels, Totals> groups =
                aggregate(matches, row -> new Labels(products.getBrand(findProduct(row)), sales.getChannel(row)));
        return sortByRevenue(groups, Labels.ORDER)
                .mapToLong(group -> hashRow(
                        group.getKey().first,
                        group.getKey().second,
                        group.getValue().quantity,
                        group.getValue().revenue));
    }

    private LongStream computeTopCustomers(LongStream rows, String segment) {
        LongStream matches = rows.filter(row -> segment.equals(lookUpCustomer(row, customers::getSegment)));
        return sortByRevenue(
                        aggregate(matches, this::findCustomer), Comparator.<Integer>comparingLong(customers::getId))
                .limit(100_000)
                .mapToLong(group -> hashRow(
                        customers.getId(group.getKey()),
                        customers.getCity(group.getKey()),
                        group.getValue().saleCount,
                        group.getValue().revenue));
    }

    private LongStream computeSubcategorySales(LongStream rows, WorkloadQuery query) {
        String subcategory = "subcategory_" + query.parameter();
        return rows.filter(row -> {
                    int product = findProduct(row);
                    return product >= 0
                            && products.getSubcategory(product).equals(subcategory)
                            && matchesName(product, query);
                })
                .boxed()
                .sorted(comparingLong(sales::getEpochMicros).thenComparingLong(sales::getId))
                .mapToLong(row -> hashRow(
                        sales.getId(row),
                        sales.getEpochMicros(row),
                        products.getSku(findProduct(row)),
                        products.getName(findProduct(row)),
                        lookUpCustomer(row, customers::getSegment),
                        lookUpCustomer(row, customers::getCity),
                        sales.getAmount(row)));
    }

    private LongStream computeExport(LongStream rows, WorkloadQuery query) {
        LongStream matches = rows.filter(row -> sales.getSecondOfDay(row) < query.secondsPerDay() && hasProduct(row));
        if (query.kind() == QueryKind.E2) {
            matches = matches.map(row -> (-sales.getAmount(row) << ROW_INDEX_BITS) | row)
                    .sorted()
                    .map(key -> key & ((1L << ROW_INDEX_BITS) - 1));
        }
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

    private <K> Map<K, Totals> aggregate(LongStream rows, Function<Long, K> groupKey) {
        return rows.boxed().collect(Collectors.toConcurrentMap(groupKey, this::getTotals, Totals::add));
    }

    private Totals getTotals(long row) {
        int quantity = sales.getQuantity(row);
        int product = findProduct(row);
        return new Totals(
                1, quantity, sales.getAmount(row), product < 0 ? 0 : quantity * products.getUnitCost(product));
    }

    private static <K> Stream<Entry<K, Totals>> sortByRevenue(Map<K, Totals> groups, Comparator<K> tieBreaker) {
        Comparator<Entry<K, Totals>> byRevenue = comparingLong(group -> group.getValue().revenue);
        return groups.entrySet().stream().sorted(byRevenue.reversed().thenComparing(Entry::getKey, tieBreaker));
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

    private boolean hasCustomer(long row) {
        return findCustomer(row) >= 0;
    }

    private int findProduct(long row) {
        return SparseKeys.findRow(sales.getProductId(row));
    }

    private int findCustomer(long row) {
        return sales.isCustomerNull(row) ? -1 : SparseKeys.findRow(sales.getCustomerId(row));
    }
}
