package dev.zaffre.bench.data;

import java.time.LocalDate;
import java.util.stream.LongStream;

/**
 * The rows of {@code sales}, as functions of the row index. Rows are in date order, and followed by those of each
 * append; money is in cents.
 */
public final class Sales {
    public static final LocalDate FIRST_DATE = LocalDate.of(2025, 1, 1);
    public static final int DAY_COUNT = 730;
    public static final int SECONDS_PER_DAY = 86_400;

    /** Each append has sales of this many last dates. */
    private static final int APPENDED_DAY_COUNT = 30;

    private static final long FIRST_EPOCH_DAY = FIRST_DATE.toEpochDay();
    private static final String[] CHANNELS = {"store", "store", "store", "web", "web", "mobile", "mobile", "phone"};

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

    Sales(DatasetSpec spec, DatasetRevision revision, Products products, Customers customers) {
        this.revision = revision;
        this.products = products;
        this.customers = customers;
        generatedRowCount = spec.saleCount();
        rowsPerDay = spec.saleCount() / DAY_COUNT;
        longDayCount = spec.saleCount() % DAY_COUNT;
        productPopularity = new SkewedDistribution(spec.productCount(), 100);
        customerActivity = new SkewedDistribution(spec.customerCount(), 1000);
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
    }

    /** Returns the rows of {@code dayCount} days, starting {@code firstDay} days after {@link #FIRST_DATE}. */
    public RowRange getRows(int firstDay, int dayCount) {
        return new RowRange(getFirstRow(firstDay), getFirstRow(firstDay + dayCount));
    }

    /** Returns the rows of {@link #getRows}, and the appended rows of the same days. */
    public LongStream streamRows(int firstDay, int dayCount) {
        RowRange range = getRows(firstDay, dayCount);
        long firstEpochDay = FIRST_EPOCH_DAY + firstDay;
        return LongStream.concat(
                LongStream.range(range.start(), range.end()),
                LongStream.range(generatedRowCount, getLastAppend().end())
                        .filter(row ->
                                getEpochDay(row) >= firstEpochDay && getEpochDay(row) < firstEpochDay + dayCount));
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
        return channel.getElement(row, CHANNELS);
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

    private int selectProductRow(long row) {
        return productPopularity.selectIndex(product.getFraction(row));
    }

    private long getFirstRow(int day) {
        return day * rowsPerDay + Math.min(day, longDayCount);
    }
}
