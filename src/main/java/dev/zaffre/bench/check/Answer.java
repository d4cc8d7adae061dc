package dev.zaffre.bench.check;

import dev.zaffre.bench.data.DatasetRevision;
import dev.zaffre.bench.workload.RetailQuery;
import java.util.List;

/**
 * What a client read of a query: the whole result if {@code isComplete}, and otherwise its first rows.
 *
 * @param revisions the answer must be correct for one of them, unless its run has a {@link ChangeLog}
 * @param arrivalMs the query's snapshot is from between this epoch millisecond and {@code firstPageMs}
 */
public record Answer(
        RetailQuery query,
        Digest digest,
        boolean isComplete,
        List<DatasetRevision> revisions,
        long arrivalMs,
        long firstPageMs) {
    public Answer(RetailQuery query, Digest digest, boolean isComplete) {
        this(query, digest, isComplete, List.of(DatasetRevision.NONE), 0, 0);
    }

    public Answer withSnapshot(List<DatasetRevision> newRevisions, long newArrivalMs, long newFirstPageMs) {
        return new Answer(query, digest, isComplete, newRevisions, newArrivalMs, newFirstPageMs);
    }

    /** The first rows of an unordered result are arbitrary, so they cannot be checked. */
    public boolean isCheckable() {
        return isComplete || (query.isOrdered() && digest.rowCount() > 0);
    }

    /** Returns whether the client has read exactly the rows with {@code expectedHashes}, or a proper prefix if it stopped early. */
    boolean matchesRows(long[] expectedHashes) {
        int rowCount = isComplete ? expectedHashes.length : (int) digest.rowCount();
        boolean hasMissedEnd = !isComplete && rowCount >= expectedHashes.length;
        return !hasMissedEnd && digest.equals(Digest.ofRows(expectedHashes, rowCount, 0, query.isOrdered()));
    }
}
