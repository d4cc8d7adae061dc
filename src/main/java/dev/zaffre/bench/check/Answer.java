package dev.zaffre.bench.check;

import dev.zaffre.bench.workload.WorkloadQuery;

/** What a client read of a query: the whole result if {@code isComplete}, and otherwise its first rows. */
public record Answer(WorkloadQuery query, Digest digest, boolean isComplete) {
    /** The first rows of an unordered result are arbitrary, so they cannot be checked. */
    public boolean isCheckable() {
        return isComplete || (query.kind().isOrdered() && digest.rowCount() > 0);
    }
}
