package dev.zaffre.plan;

import java.util.List;

/**
 * How the rows that a scan reads are stored in the pinned table version. It affects only the cost of a plan.
 *
 * @param hashColumns the columns whose hash assigns most of the rows to {@code bucketCount} buckets; empty if there are none
 * @param workerCount the workers that read the splits which the scan's filter does not exclude
 * @param rowCount the rows of those splits; 0 if it is unknown
 */
public record ScanProperties(List<String> hashColumns, int bucketCount, int workerCount, long rowCount) {
    /** Returns the properties of rows that are spread arbitrarily over {@code workerCount} workers. */
    public static ScanProperties ofUndistributed(int workerCount, long rowCount) {
        return new ScanProperties(List.of(), 0, workerCount, rowCount);
    }
}
