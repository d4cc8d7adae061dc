package dev.zaffre.dispatch.layout;

import dev.zaffre.exchange.SplitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The work of one SOURCE fragment. Each worker picks its own splits from those of {@code groups} that it holds. It prunes them
 * further, and accounts for the pruned ones too.
 *
 * @param taskCounts for each worker of the view; 0 if it takes no part
 * @param expectedSplits the splits that the end markers must account for
 * @param keepsFilesWhole see {@link ReadUnit#of}
 * @param bucketOwners present if the consumers of the scan run on the workers that read their buckets
 * @param holderIndexesByBucket the {@link ReadUnit#holderIndex} of the buckets for which it is not 0
 */
@SuppressWarnings("ArrayRecordComponent") // Each worker parses these for each query; instances are never compared.
public record ScanSpec(
        byte[] taskCounts,
        List<GroupRanges> groups,
        SplitSet expectedSplits,
        boolean keepsFilesWhole,
        @Nullable BucketOwners bucketOwners,
        Map<Integer, Integer> holderIndexesByBucket) {
    public ScanSpec(byte[] taskCounts, List<GroupRanges> groups, SplitSet expectedSplits) {
        this(taskCounts, groups, expectedSplits, false, null, Map.of());
    }

    /**
     * Splits of one {@link FileGroup}.
     *
     * @param firstSplitId the id of the group's first split in the scanned table version
     * @param bounds the start and the exclusive end of each ascending range of split indexes in the group
     */
    public record GroupRanges(long groupId, int firstSplitId, List<Integer> bounds) {
        /** Returns whether a range has one of the splits from {@code start} to {@code end}, exclusive. */
        public boolean intersects(int start, int end) {
            int position = Collections.binarySearch(bounds, start);
            int nextIndex = position >= 0 ? position + 1 : ~position;
            return nextIndex % 2 == 1 || (nextIndex < bounds.size() && bounds.get(nextIndex) < end);
        }
    }
}
