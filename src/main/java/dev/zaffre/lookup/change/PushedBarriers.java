package dev.zaffre.lookup.change;

import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.EventClock;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The barriers that a feed's parent has pushed, and the queries that wait for one. A query waits only while the pushes for its
 * coordinator have been arriving, so a parent or a coordinator that causes none delays no query. Thread-safe.
 */
final class PushedBarriers {
    /** Each start of a coordinator has another clock. */
    private static final int MAX_CLOCK_COUNT = 256;

    private record Waiter(long nanos, Submission submission, long startNanos, CompletableFuture<Boolean> result) {}

    private final EventClock clock;
    private final BiFunction<Long, Submission, CompletableFuture<Boolean>> requester;

    /** Every change before each of these submissions has been applied. */
    private final Map<Long, Submission> submissionsByClockId = CacheBuilder.newBuilder()
            .maximumSize(MAX_CLOCK_COUNT)
            .<Long, Submission>build()
            .asMap();

    @GuardedBy("this")
    private final Set<Long> expectedClockIds = new HashSet<>();

    @GuardedBy("this")
    private final List<Waiter> waiters = new ArrayList<>();

    /** {@code requester} is {@link ChangeFeed#requestBarrier}. */
    PushedBarriers(EventClock clock, BiFunction<Long, Submission, CompletableFuture<Boolean>> requester) {
        this.clock = clock;
        this.requester = requester;
    }

    boolean isConfirmed(@Nullable Submission submission) {
        Submission confirmed = submission == null ? null : submissionsByClockId.get(submission.clockId());
        return confirmed != null && confirmed.coversSubmission(submission);
    }

    /** Returns the result of the push for {@code submission}, or of a request if none is expected. */
    CompletableFuture<Boolean> awaitPush(long nanos, Submission submission) {
        synchronized (this) {
            if (expectedClockIds.contains(submission.clockId()) && !isConfirmed(submission)) {
                waiters.add(new Waiter(nanos, submission, clock.getNanos(), new CompletableFuture<>()));
                return waiters.getLast().result();
            }
        }
        return requester.apply(nanos, submission);
    }

    /** Records that every change before {@code submissions} has been applied. */
    void confirmSubmissions(List<Submission> submissions) {
        List<Waiter> confirmedWaiters = new ArrayList<>();
        synchronized (this) {
            for (Submission submission : submissions) {
                expectedClockIds.add(submission.clockId());
                if (!isConfirmed(submission)) {
                    submissionsByClockId.put(submission.clockId(), submission);
                }
            }
            waiters.removeIf(waiter -> isConfirmed(waiter.submission()) && confirmedWaiters.add(waiter));
        }
        confirmedWaiters.forEach(waiter -> waiter.result().complete(true));
    }

    synchronized boolean hasLateWaiter(long timeoutNanos) {
        return !waiters.isEmpty() && clock.getNanos() - waiters.getFirst().startNanos() > timeoutNanos;
    }

    /** Makes the waiting queries request their barriers, and later ones too until the next push. */
    void stopWaiting() {
        List<Waiter> remainingWaiters;
        synchronized (this) {
            expectedClockIds.clear();
            remainingWaiters = List.copyOf(waiters);
            waiters.clear();
        }
        for (Waiter waiter : remainingWaiters) {
            var _ = requester.apply(waiter.nanos(), waiter.submission()).thenAccept(waiter.result()::complete);
        }
    }
}
