package dev.zaffre.lookup.change;

import com.google.common.collect.EvictingQueue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** When a worker has learned of the latest submissions from their coordinators. Times are values of the clock. Thread-safe. */
final class SubmissionNotices {
    private static final int MAX_NOTICE_COUNT = 256;

    private record Notice(Submission submission, long arrivalNanos) {}

    @GuardedBy("this")
    private final Queue<Notice> notices = EvictingQueue.create(MAX_NOTICE_COUNT);

    synchronized void addNotice(Submission submission, long arrivalNanos) {
        notices.add(new Notice(submission, arrivalNanos));
    }

    /** Returns the earliest time that is known to follow {@code submission}, as {@code nanos} does. */
    synchronized long findEarliestNanos(@Nullable Submission submission, long nanos) {
        for (Notice notice : notices) {
            if (notice.submission().coversSubmission(submission)) {
                return nanos - notice.arrivalNanos() > 0 ? notice.arrivalNanos() : nanos;
            }
        }
        return nanos;
    }
}
