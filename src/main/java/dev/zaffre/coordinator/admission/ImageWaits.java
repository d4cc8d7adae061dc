package dev.zaffre.coordinator.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.EventClock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The queries that wait for the image of a table. Their wait ends with the build, however many they are, so it is neither
 * extrapolated like a queue's nor held against other applications. Thread-safe.
 */
final class ImageWaits {
    /** {@code startNanos} is the time since which the application has had a waiting query. */
    private record Waits(int count, long startNanos) {}

    private final EventClock clock;

    @GuardedBy("this")
    private final Map<Object, Waits> waitsByApplication = new HashMap<>();

    ImageWaits(EventClock clock) {
        this.clock = clock;
    }

    synchronized void addWait(QueryOwner owner) {
        waitsByApplication.merge(
                owner.getApplicationKey(),
                new Waits(1, clock.getNanos()),
                (waits, _) -> new Waits(waits.count() + 1, waits.startNanos()));
    }

    synchronized void removeWait(QueryOwner owner) {
        waitsByApplication.computeIfPresent(
                owner.getApplicationKey(),
                (_, waits) -> waits.count() == 1 ? null : new Waits(waits.count() - 1, waits.startNanos()));
    }

    /** Returns how long the application of {@code owner} has waited, or zero if fewer than {@code minCount} of its queries do. */
    synchronized Duration getWait(QueryOwner owner, int minCount) {
        Waits waits = waitsByApplication.get(owner.getApplicationKey());
        return waits == null || waits.count() < minCount ? Duration.ZERO : clock.getTimeSince(waits.startNanos());
    }
}
