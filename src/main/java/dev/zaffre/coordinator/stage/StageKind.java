package dev.zaffre.coordinator.stage;

import dev.zaffre.plan.QueryPlan;

/** What the plan of a stage does, which decides how it is admitted and retried. */
enum StageKind {
    /** It only computes rows. */
    QUERY,
    /** It builds an image on a required worker. */
    IMAGE_BUILD,
    /** It writes files on any workers. It is batch work, and is never hedged. */
    WRITE,
    /** As WRITE, on workers that its caller has chosen. The caller also bounds its concurrency, and replaces a worker that fails. */
    ASSIGNED_WRITE;

    static StageKind classifyPlan(QueryPlan plan, boolean isWrite) {
        boolean hasRequiredWorker = plan.fragments().stream().anyMatch(fragment -> fragment.requiredWorkerId() != null);
        if (isWrite) {
            return hasRequiredWorker ? ASSIGNED_WRITE : WRITE;
        }
        return hasRequiredWorker ? IMAGE_BUILD : QUERY;
    }

    boolean isWrite() {
        return this == WRITE || this == ASSIGNED_WRITE;
    }

    /** Such a stage waits for no outage. It passes the failure on to its caller, which may choose another worker. */
    boolean hasRequiredWorker() {
        return this == IMAGE_BUILD || this == ASSIGNED_WRITE;
    }
}
