package dev.zaffre.bench.check;

import dev.zaffre.bench.data.DatasetRevision;
import dev.zaffre.bench.workload.WorkloadQuery;
import java.util.List;

/**
 * What a client read of a query: the whole result if {@code isComplete}, and otherwise its first rows.
 *
 * @param revisions the answer must be correct for one of them
 */
public record Answer(WorkloadQuery query, Digest digest, boolean isComplete, List<DatasetRevision> revisions) {
    public Answer(WorkloadQuery query, Digest digest, boolean isComplete) {
        this(query, digest, isComplete, List.of(DatasetRevision.NONE));
    }

    public Answer withRevisions(List<DatasetRevision> newRevisions) {
        return new Answer(query, digest, isComplete, newRevisions);
    }

    /** The first rows of an unordered result are arbitrary, so they cannot be checked. */
    public boolean isCheckable() {
        return isComplete || (query.kind().isOrdered() && digest.rowCount() > 0);
    }
}
