package dev.zaffre.common;

import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Runs timers and tasks on the caller of {@link #advanceTime}, ordered by time and then by submission. Not thread-safe. */
public final class SimulatedClock implements EventClock {
    private record Event(long nanos, long sequence, Runnable action) {}

    private final NavigableSet<Event> events =
            new TreeSet<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
    private long nowNanos;
    private long eventCount;

    /** Runs all events that are due within {@code duration}, including those that they add. */
    public void advanceTime(Duration duration) {
        long endNanos = nowNanos + duration.toNanos();
        while (!events.isEmpty() && events.getFirst().nanos() <= endNanos) {
            Event event = events.removeFirst();
            nowNanos = event.nanos();
            event.action().run();
        }
        nowNanos = endNanos;
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public Runnable schedule(Duration delay, Runnable action) {
        Event event = new Event(nowNanos + Math.max(0, delay.toNanos()), eventCount++, action);
        events.add(event);
        return () -> events.remove(event);
    }

    @Override
    public void runOnTimeout(CompletableFuture<?> future, Duration timeout, Runnable action) {
        Runnable cancellation = schedule(timeout, action);
        var _ = future.whenComplete((_, _) -> cancellation.run());
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }
}
