package dev.zaffre.bench.data;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The parameters that determine every change of a run of the live mix. Any two of its changes commute, except the
 * versions of {@code product}: no ingested or corrected sale has a customer who is to be erased.
 *
 * @param batchRowCount the sales that arrive at one writer in a second
 * @param batchCount the batches of each writer. Batch {@code index} of a writer has the number {@code writer * batchCount + index}
 * @param changedProductCount the products that one version adds or updates
 * @param erasureCount the customers who are to be erased
 */
public record LivePlan(long seed, int batchRowCount, int batchCount, int changedProductCount, int erasureCount) {
    public static final LivePlan NONE = new LivePlan(0, 0, 0, 0, 0);

    private static final int CORRECTED_ROW_COUNT = 100;
    /** One in this many changed products is new. */
    private static final int NEW_PRODUCT_DIVISOR = 6;
    /** The customer whose rank is the customer count divided by this buys about ten times as often as the mean. */
    private static final int ERASED_RANK_DIVISOR = 100;

    /** Returns the rows of {@code count} consecutive batches. */
    public RowRange getBatchRows(DatasetSpec spec, int firstBatch, int count) {
        long start = spec.saleCount() + (long) firstBatch * batchRowCount;
        return new RowRange(start, start + (long) count * batchRowCount);
    }

    /** Returns the rows that {@code version}, counted from 1, adds to {@code product}. */
    public RowRange getNewProducts(DatasetSpec spec, int version) {
        long count = changedProductCount / NEW_PRODUCT_DIVISOR;
        return new RowRange(spec.productCount() + (version - 1) * count, spec.productCount() + version * count);
    }

    /** Returns the rows of {@code product} that {@code version} updates, which are spread evenly over the table. */
    public LongStream streamUpdatedProducts(DatasetSpec spec, int version) {
        int stride = getProductStride(spec);
        return LongStream.iterate((version - 1) % stride, row -> row < spec.productCount(), row -> row + stride);
    }

    /** Returns the day of a correction, which precedes the last one if the dataset has several. Recent days are likelier. */
    public int getCorrectedDay(DatasetSpec spec, int index) {
        double fraction = new RandomField(seed, "corrected_day").getFraction(index);
        int age = (int) StrictMath.pow(spec.getWholeDays().getDayCount(), fraction);
        return Math.max(spec.getWholeDays().start(), Sales.DAY_COUNT - 1 - age);
    }

    /** Returns the sales of {@code dataset}, which has no changes, to which a correction adds one unit. */
    public long[] listCorrectedRows(Dataset dataset, int index) {
        Sales sales = dataset.sales();
        RowRange day = sales.getRows(getCorrectedDay(dataset.spec(), index));
        LongSet erasedIds = listErasedCustomerIds(dataset, erasureCount);
        RandomField offsets = new RandomField(seed + index, "corrected_row");
        return LongStream.range(0, day.getRowCount() == 0 ? 0 : 2L * CORRECTED_ROW_COUNT)
                .map(draw -> day.start() + Long.remainderUnsigned(offsets.getLong(draw), day.getRowCount()))
                .filter(row -> !erasedIds.contains(sales.getCustomerId(row)))
                .distinct()
                .limit(CORRECTED_ROW_COUNT)
                .toArray();
    }

    /** Returns the row of {@link Customers} whose sales an erasure deletes. */
    public int getErasedCustomer(DatasetSpec spec, int index) {
        int firstRank = spec.customerCount() / ERASED_RANK_DIVISOR;
        int rank = firstRank + new RandomField(seed, "erased_rank").getInt(0, firstRank + 1) + index;
        return Customers.createActivity(spec.customerCount()).getIndex(rank % spec.customerCount());
    }

    /** Returns the keys of the customers of the first {@code count} erasures. */
    public LongSet listErasedCustomerIds(Dataset dataset, int count) {
        return LongOpenHashSet.toSet(IntStream.range(0, count)
                .mapToLong(index -> dataset.customers().getId(getErasedCustomer(dataset.spec(), index))));
    }

    /** Returns the distance between the rows that one version updates. */
    int getProductStride(DatasetSpec spec) {
        int updatedCount = changedProductCount - changedProductCount / NEW_PRODUCT_DIVISOR;
        return Math.max(1, spec.productCount() / Math.max(1, updatedCount));
    }
}
