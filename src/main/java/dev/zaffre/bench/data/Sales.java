package dev.zaffre.bench.data;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.LocalDate;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The rows of {@code sales}, as functions of the row index. Rows are in date order, and followed by those of each
 * append or ingested batch; money is in cents.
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

    private static final int MICROS_PER_SECOND = 1_000_000;
    private static final int BATCH_ROW_COUNT = 1 << 19;

    private final Products products;
    private final Customers customers;
    private final DatasetRevision revision;
    private final SaleChanges changes;
    private final ThinDays thinDays;
    /** The rows before this one are in thin days, or precede the dataset. It is 0 without thin days. */
    private final long firstWholeRow;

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

    Sales(DatasetSpec spec, DatasetRevision revision, SaleChanges changes, Products products, Customers customers) {
        this.changes = changes;
        this.revision = revision;
        this.products = products;
        this.customers = customers;
        generatedRowCount = spec.saleCount();
        rowsPerDay = spec.saleCount() / DAY_COUNT;
        longDayCount = spec.saleCount() % DAY_COUNT;
        thinDays = new ThinDays(spec.productCount(), spec.customerCount());
        firstWholeRow =
                spec.thinDayCount() == 0 ? 0 : getFirstRow(spec.getWholeDays().start());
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

    /** Returns the generated rows of the date {@code day} days after {@link #FIRST_DATE}. */
    public RowRange getRows(int day) {
        long start = getFirstRow(day);
        return new RowRange(start, start < firstWholeRow ? start + thinDays.getRowCount() : getFirstRow(day + 1));
    }

    /** Returns the number of generated rows of {@code days}, including those outside the slice. */
    public long countRows(DayRange days) {
        return IntStream.range(days.start(), days.end())
                .mapToLong(day -> getRows(day).getRowCount())
                .sum();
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
        return new SplitRowFilter(
                firstWholeRow,
                row -> isProductSelected.test(selectProductRow(row)),
                createIndexFilter(product, productPopularity, isProductSelected));
    }

    /** Also selects the sales with an absent or NULL key that were drawn for a selected row of {@link Customers}. */
    public RowFilter createCustomerFilter(IntPredicate isCustomerSelected) {
        return new SplitRowFilter(
                firstWholeRow,
                row -> isCustomerSelected.test(selectCustomerRow(row)),
                createIndexFilter(customer, customerActivity, isCustomerSelected));
    }

    /** Returns a parallel stream of the rows of {@code dayCount} days, also added ones, that are in the slice and pass {@code filter}. */
    public Stream<long[]> streamBatches(int firstDay, int dayCount, RowFilter filter) {
        long firstEpochDay = FIRST_EPOCH_DAY + firstDay;
        LongPredicate isInDays = row -> row < generatedRowCount
                || (getEpochDay(row) >= firstEpochDay && getEpochDay(row) < firstEpochDay + dayCount);
        boolean isSliceSmaller = sliceFilter.getSelectivity() < filter.getSelectivity();
        RowFilter firstFilter = isSliceSmaller ? sliceFilter : filter;
        RowFilter secondFilter = isSliceSmaller ? filter : sliceFilter;
        Stream<RowRange> addedRows = Stream.concat(
                Stream.of(new RowRange(generatedRowCount, getLastAppend().end())),
                changes.state().ingestedRows().stream());
        return Stream.concat(IntStream.range(firstDay, firstDay + dayCount).mapToObj(this::getRows), addedRows)
                .flatMap(range -> range.splitIntoParts(BATCH_ROW_COUNT).stream())
                .toList()
                .parallelStream()
                .map(range -> LongStream.of(firstFilter.selectRows(range))
                        .filter(isInDays.and(secondFilter::containsRow).and(row -> !isErased(row)))
                        .toArray());
    }

    RowRange getLastAppend() {
        long end = generatedRowCount + (long) revision.appendCount() * revision.appendRowCount();
        return new RowRange(end - revision.appendRowCount(), end);
    }

    public long getId(long row) {
        return row + 1;
    }

    public long getEpochDay(long row) {
        if (isIngested(row)) {
            return FIRST_EPOCH_DAY + DAY_COUNT - 1;
        }
        if (row >= generatedRowCount) {
            long offset = (row - generatedRowCount) % revision.appendRowCount();
            return FIRST_EPOCH_DAY
                    + DAY_COUNT
                    - APPENDED_DAY_COUNT
                    + offset * APPENDED_DAY_COUNT / revision.appendRowCount();
        }
        return FIRST_EPOCH_DAY + findGeneratedDay(row);
    }

    public int getSecondOfDay(long row) {
        return isIngested(row) ? SECONDS_PER_DAY - 1 : time.getInt(row, SECONDS_PER_DAY);
    }

    /** An ingested sale follows the generated ones, by as many microseconds as its writer has had batches. */
    public long getEpochMicros(long row) {
        LivePlan plan = changes.state().plan();
        long micros = isIngested(row) ? 1 + (row - generatedRowCount) / plan.batchRowCount() % plan.batchCount() : 0;
        return (getEpochDay(row) * SECONDS_PER_DAY + getSecondOfDay(row)) * MICROS_PER_SECOND
                + Math.min(micros, MICROS_PER_SECOND - 1);
    }

    public int getStoreId(long row) {
        return Stores.selectStoreId(store.getFraction(row));
    }

    public long getProductId(long row) {
        int productRow = selectProductRow(row);
        boolean isAbsent =
                isThin(row) ? thinDays.isProductAbsent(getDayOffset(row)) : productMatch.getInt(row, 100) == 0;
        return isAbsent ? SparseKeys.getAbsentKey(productRow) : products.getId(productRow);
    }

    public boolean isCustomerNull(long row) {
        if (isIngested(row) && changes.closedCustomerIds().contains(getCustomerId(row))) {
            return true;
        }
        return customerNull.getInt(row, 10) == 0 && (!isThin(row) || thinDays.repeatsCustomer(getDayOffset(row)));
    }

    /** Returns the customer key, which is meaningful only unless {@link #isCustomerNull}. */
    public long getCustomerId(long row) {
        int customerRow = selectCustomerRow(row);
        boolean isAbsent =
                isThin(row) ? thinDays.isCustomerAbsent(getDayOffset(row)) : customerMatch.getInt(row, 100) == 0;
        return isAbsent ? SparseKeys.getAbsentKey(customerRow) : customers.getId(customerRow);
    }

    public String getChannel(long row) {
        return CHANNELS.get(getChannelIndex(row));
    }

    public int getChannelIndex(long row) {
        return isThin(row)
                ? thinDays.getChannelIndex(getDayOffset(row))
                : WEIGHTED_CHANNELS[channel.getInt(row, WEIGHTED_CHANNELS.length)];
    }

    public int getQuantity(long row) {
        return 1 + quantity.getInt(row, 10) + changes.addedQuantities().get(row);
    }

    public long getUnitPrice(long row) {
        return products.getUnitCost(selectProductRow(row)) * (110 + markup.getInt(row, 80)) / 100;
    }

    /** Returns quantity times unit price, which is below 2^20 cents. */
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
        return isThin(row)
                ? productPopularity.getIndex(thinDays.getProductRank(getDayOffset(row)))
                : productPopularity.selectIndex(product.getFraction(row));
    }

    private int selectCustomerRow(long row) {
        return isThin(row)
                ? customerActivity.getIndex(thinDays.getCustomerRank(getDayOffset(row)))
                : customerActivity.selectIndex(customer.getFraction(row));
    }

    private boolean isThin(long row) {
        return row < firstWholeRow;
    }

    private boolean isIngested(long row) {
        return row >= generatedRowCount && revision.appendRowCount() == 0;
    }

    private boolean isErased(long row) {
        LongSet erasedIds = changes.erasedCustomerIds();
        return !erasedIds.isEmpty() && !isCustomerNull(row) && erasedIds.contains(getCustomerId(row));
    }

    private int findGeneratedDay(long row) {
        boolean isInLongDay = row < longDayCount * (rowsPerDay + 1);
        return (int) (isInLongDay ? row / (rowsPerDay + 1) : (row - longDayCount) / rowsPerDay);
    }

    private long getDayOffset(long row) {
        return row - getFirstRow(findGeneratedDay(row));
    }

    private long getFirstRow(int day) {
        return day * rowsPerDay + Math.min(day, longDayCount);
    }
}
