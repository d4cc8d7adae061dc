package dev.zaffre.bench.audit;

import dev.zaffre.bench.history.ChangeTrace;
import dev.zaffre.bench.history.QueryTrace;
import dev.zaffre.bench.history.Request;
import dev.zaffre.bench.workload.WorkloadQuery;

/** A broken guarantee, with the time of the evidence. */
public record Violation(Guarantee guarantee, long timeMs, String evidence) {
    /** The first five are the numbered promises of docs/guarantees.md. */
    public enum Guarantee {
        EXACT_ROWS,
        EXACT_PAGES,
        SPOOLED_RESULT,
        RELEASE,
        ADMISSION,
        NO_HANG,
        RECOVERY,
        CURRENT_READS,
        ATOMIC_CHANGES,
        CHANGE_PROGRESS,
        CURRENT_LOOKUPS
    }

    static Violation of(Guarantee guarantee, ChangeTrace change, String reason) {
        String evidence =
                "%s: %s of %s, during %s".formatted(reason, change.getLabel(), change.getPartition(), change.getTime());
        return new Violation(guarantee, change.getTime().endMs(), evidence);
    }

    static Violation of(Guarantee guarantee, QueryTrace trace, Request request, String reason) {
        WorkloadQuery query = trace.query();
        String evidence = "%s: %s query %s (%s, %s), %s at offset %d with limit %d: %s"
                .formatted(
                        reason,
                        trace.className(),
                        trace.queryId(),
                        query == null ? "not hashed" : query.kind(),
                        trace.protocol(),
                        request.operation(),
                        request.offset(),
                        request.limit(),
                        request.response());
        return new Violation(guarantee, request.time().endMs(), evidence);
    }
}
