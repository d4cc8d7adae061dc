package dev.zaffre.lookup.change;

import dev.zaffre.common.Workload;
import org.jspecify.annotations.Nullable;

/**
 * The submission of a query, by the clock of its coordinator. It is compared only with others of that clock, so it orders a
 * barrier after a query without any assumption about the clocks of workers.
 */
public record Submission(long clockId, long micros) {
    /** Returns null for work that no client has submitted. */
    public static @Nullable Submission from(Workload workload) {
        return workload.clockId() == 0 ? null : new Submission(workload.clockId(), workload.submissionMicros());
    }

    /** Returns whether a barrier after this submission is also one after {@code other}. */
    boolean coversSubmission(@Nullable Submission other) {
        return other != null && clockId == other.clockId && micros >= other.micros;
    }
}
