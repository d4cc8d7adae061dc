package dev.zaffre.bench.data;

import java.time.LocalDate;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The rows of {@code sales}, as functions of the row index. Rows are in date order, and followed by those of each
 * append; money is in cents.
 */
public final class Sales {
    public static final LocalDate FIRST_DATE = LocalDate.of(2025, 1, 1);
    public static final int DAY_COUNT = 730;
    public static final int SECONDS_PER_DAY = 86_400;
    public static final List<String> CHANNELS = List.of("store", "web", "mobile", "phone");

    /** Each append has sales of this many last dates. */
    private static final int APPENDED_DAY_COUNT = 30;

    private static final long FIRST_EPOCH_DAY = FIRST_DATE.toEpochDay();
    /** Indexes into {@link #CHANNELS}, each as often as its weight. */
    private static final int[] WEIGHTED_CHANNELS = {0, 0, 0, 1, 1, 2, 2, 3};

    private static final int BATCH_ROW_COUNT = 1 << 19;

    private final Products products;
    private final Customers customers;
    private final DatasetRevision revision;
    private final long generatedRowCount;
    private final long rowsPerDay;
    /** The first {@code longDayCount} days have one more row than the others. */
    private final long longDayCount;

    private final SkewedDistribution productPopularity;
    private final SkewedDistribution customerActivity;
    private final RandomField time;
    private final RandomField store;
    private final RandomField product;
    private final RandomField productMatch;
    private final RandomField customer;
    private final RandomField customerMatch;
    private final RandomField customerNull;
    private final RandomField channel;
    private final RandomField quantity;
    private final RandomField markup;
    private final RowFilter sliceFilter;

    Sales(DatasetSpec spec, DatasetRevision revision, Products products, Customers customers) {
        this.revision = revision;
        this.products = products;
        this.customers = customers;
        generatedRowCount = spec.saleCount();
        rowsPerDay = spec.saleCount() / DAY_COUNT;
        longDayCount = spec.saleCount() % DAY_COUNT;
        productPopularity = new SkewedDistribution(spec.productCount(), 100);
        customerActivity = Customers.createActivity(spec.customerCount());
        time = new RandomField(spec.seed(), "time");
        store = new RandomField(spec.seed(), "store");
        product = new RandomField(spec.seed(), "product");
        productMatch = new RandomField(spec.seed(), "product_match");
        customer = new RandomField(spec.seed(), "customer");
        customerMatch = new RandomField(spec.seed(), "customer_match");
        customerNull = new RandomField(spec.seed(), "customer_null");
        channel = new RandomField(spec.seed(), "channel");
        quantity = new RandomField(spec.seed(), "quantity");
        markup = new RandomField(spec.seed(), "markup");
        sliceFilter = spec.slice() == null ? RowFilter.ALL : createSliceFilter(spec.slice());
    }

    /** Returns the rows of {@code dayCount} days, starting {@code firstDay} days after {@link #FIRST_DATE}. */
    public RowRange getRows(int firstDay, int dayCount) {
        return new RowRange(getFirstRow(firstDay), getFirstRow(firstDay + dayCount));
    }

    /** Returns the rows of the spec's slice. */
    public RowFilter getSliceFilter() {
        return sliceFilter;
    }

    public RowFilter createStoreFilter(IntPredicate isStoreSelected) {
        return createIndexFilter(store, Stores.TRAFFIC, isStoreSelected);
    }

    /** Also selects the sales with an absent key that were drawn for a selected row of {@link Products}. */
    public RowFilter createProductFilter(IntPredicate isProductSelected) {
        return createIndexFilter(product, productPopularity, isProductSelected);
    }

    /** Also selects the sales with an absent or NULL key that were drawn for a selected row of {@link Customers}. */
    public RowFilter createCustomerFilter(IntPredicate isCustomerSelected) {
        return createIndexFilter(customer, customerActivity, isCustomerSelected);
    }

    /** Returns a parallel stream of the rows of {@link #getRows}, and the appended rows of the same days, that are in the slice and pass {@code filter}. */
    public Stream<long[]> streamBatches(int firstDay, int dayCount, RowFilter filter) {
        long firstEpochDay = FIRST_EPOCH_DAY + firstDay;
        LongPredicate isInDays = row -> row < generatedRowCount
                || (getEpochDay(row) >= firstEpochDay && getEpochDay(row) < firstEpochDay + dayCount);
        boolean isSliceSmaller = sliceFilter.getSelectivity() < filter.getSelectivity();
        RowFilter firstFilter = isSliceSmaller ? sliceFilter : filter;
        RowFilter secondFilter = isSliceSmaller ? filter : sliceFilter;
        return Stream.of(
                        getRows(firstDay, dayCount),
                        new RowRange(generatedRowCount, getLastAppend().end()))
                .flatMap(range -> range.splitIntoParts(BATCH_ROW_COUNT).stream())
                .toList()
                .parallelStream()
                .map(range -> LongStream.of(firstFilter.selectRows(range))
                        .filter(isInDays.and(secondFilter::containsRow))
                        .toArray());
    }

    RowRange getLastAppend() {
        long end = generatedRowCount + (long) revision.appendCount() * revision.appendRowCount();
        return new RowRange(end - revision.appendRowCount(), end);
    }

    public long getId(long row) {
        return row + 1;
    }

    long getEpochDay(long row) {
        if (row >= generatedRowCount) {
            long offset = (row - generatedRowCount) % revision.appendRowCount();
            return FIRST_EPOCH_DAY
                    + DAY_COUNT
                    - APPENDED_DAY_COUNT
                    + offset * APPENDED_DAY_COUNT / revision.appendRowCount();
        }
        boolean isInLongDay = row < longDayCount * (rowsPerDay + 1);
        return FIRST_EPOCH_DAY + (isInLongDay ? row / (rowsPerDay + 1) : (row - longDayCount) / rowsPerDay);
    }

    public int getSecondOfDay(long row) {
        return time.getInt(row, SECONDS_PER_DAY);
    }

    public long getEpochMicros(long row) {
        return (getEpochDay(row) * SECONDS_PER_DAY + getSecondOfDay(row)) * 1_000_000;
    }

    public int getStoreId(long row) {
        return Stores.selectStoreId(store.getFraction(row));
    }

    public long getProductId(long row) {
        int productRow = selectProductRow(row);
        return productMatch.getInt(row, 100) == 0 ? SparseKeys.getAbsentKey(productRow) : products.getId(productRow);
    }

    public boolean isCustomerNull(long row) {
        return customerNull.getInt(row, 10) == 0;
    }

    /** Returns the customer key, which is meaningful only unless {@link #isCustomerNull}. */
    public long getCustomerId(long row) {
        int customerRow = customerActivity.selectIndex(customer.getFraction(row));
        return customerMatch.getInt(row, 100) == 0
                ? SparseKeys.getAbsentKey(customerRow)
                : customers.getId(customerRow);
    }

    public String getChannel(long row) {
        return CHANNELS.get(getChannelIndex(row));
    }

    public int getChannelIndex(long row) {
        return WEIGHTED_CHANNELS[channel.getInt(row, WEIGHTED_CHANNELS.length)];
    }

    public int getQuantity(long row) {
        return 1 + quantity.getInt(row, 10);
    }

    long getUnitPrice(long row) {
        return products.getUnitCost(selectProductRow(row)) * (110 + markup.getInt(row, 80)) / 100;
    }

    /** Returns quantity times unit price, which is below 2^19 cents. */
    public long getAmount(long row) {
        return getQuantity(row) * getUnitPrice(row);
    }

    private RowFilter createSliceFilter(Slice slice) {
        return switch (slice.key()) {
            case STORE -> new RankFilter(store, Stores.TRAFFIC, slice::containsValue);
            case PRODUCT -> new RankFilter(product, productPopularity, slice::containsValue);
            case CUSTOMER -> new RankFilter(customer, customerActivity, slice::containsValue);
            case CATEGORY -> createProductFilter(row -> slice.containsValue(products.getCategoryNumber(row)));
        };
    }

    private static RowFilter createIndexFilter(
            RandomField field, SkewedDistribution distribution, IntPredicate isIndexSelected) {
        return new RankFilter(field, distribution, rank -> isIndexSelected.test(distribution.getIndex(rank)));
    }

    private int selectProductRow(long row) {
        return productPopularity.selectIndex(product.getFraction(row));
    }

    private long getFirstRow(int day) {
        return day * rowsPerDay + Math.min(day, longDayCount);
    }
}
