package dev.zaffre.table.metadata;

import com.google.common.primitives.Doubles;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Which rows of a layout of its table a file has. The range of a file is given by its column bounds.
 *
 * @param isTail whether the file was appended without a shuffle, so that it may have rows of any partition and bucket
 * @param partition the file's first partition value, in the form of a column bound; absent if that is NULL, or without a partitioning
 * @param bucket the hash bucket of every row, or {@link #NO_BUCKET}; see {@link TableProperties#getBucket}
 * @param spansPartitions whether the file has several consecutive partitions, because they are small; it is then sorted by partition first
 * @param layoutId the {@link TableProperties#layoutId} for which the file was written
 * @param isDelta whether the file was distributed apart from earlier files of its partitions, and may be merged with them
 */
public record FileDistribution(
        boolean isTail,
        @Nullable String partition,
        int bucket,
        boolean spansPartitions,
        int layoutId,
        boolean isDelta) {
    public static final int NO_BUCKET = -1;
    public static final FileDistribution NONE = new FileDistribution(false, null, NO_BUCKET);
    public static final FileDistribution TAIL = new FileDistribution(true, null, NO_BUCKET);

    /** Numbers in their order, and then other values. The text of dates and times sorts like their values. */
    public static final Comparator<String> PARTITION_ORDER = Comparator.comparing(
                    (String key) -> Doubles.tryParse(key), Comparator.nullsLast(Comparator.naturalOrder()))
            .thenComparing(Comparator.naturalOrder());

    public FileDistribution(boolean isTail, @Nullable String partition, int bucket) {
        this(isTail, partition, bucket, false, 0, false);
    }

    public FileDistribution withLayoutId(int newLayoutId) {
        return new FileDistribution(isTail, partition, bucket, spansPartitions, newLayoutId, isDelta);
    }

    public FileDistribution withDelta(boolean newIsDelta) {
        return new FileDistribution(isTail, partition, bucket, spansPartitions, layoutId, newIsDelta);
    }
}
