package dev.zaffre.lookup;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.Timers;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Priority;
import dev.zaffre.transport.TransportException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The calls to one owner. A late response may be due to the store, which a fallback would only load twice, so a ping decides:
 * if it fails, so do all calls, and the owner is avoided until it answers one. Thread-safe.
 */
final class OwnerLink {
    static final Duration MIN_PING_TIMEOUT = Duration.ofMillis(400);

    /** The interval doubles with each ping, because those of all workers would further delay an owner that is merely slow. */
    private static final long MIN_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long MAX_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long MAX_PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final int LATENCY_FACTOR = 4;

    private static final long MAX_OVERLOAD_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long RECOVERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Covers the queue of a store that throttles. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

    /** An interactive call waits this many times {@link #lateNanos}, even for an owner that answers pings. */
    private static final int INTERACTIVE_TIMEOUT_FACTOR = 3;

    private record Call(CompletableFuture<?> response, boolean isInteractive, long sendNanos) {}

    private final EventClock clock;
    private final Supplier<Connection> connection;
    private final long minPingTimeoutNanos;

    /** Whether so many other owners are late too that the cause is overload, which the fallback of large joins would increase. */
    private final BooleanSupplier isOverloaded;

    private final Set<Call> calls = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isChecking = new AtomicBoolean();
    private volatile boolean isAvailable = true;
    private volatile boolean isPinging;

    /** Whether the ping in flight is late. Interactive calls then fail, whatever the cause. */
    private volatile boolean isSilent;

    /** A response of a worker or of the store is late after this time. */
    private volatile long lateNanos;

    private volatile long lastPingNanos;
    private volatile long lastRowsNanos;
    private volatile long checkIntervalNanos = MIN_CHECK_INTERVAL_NANOS;

    OwnerLink(
            Supplier<Connection> connection, EventClock clock, BooleanSupplier isOverloaded, Duration minPingTimeout) {
        this.clock = clock;
        lastPingNanos = clock.getNanos();
        lastRowsNanos = clock.getNanos();
        minPingTimeoutNanos = minPingTimeout.toNanos();
        lateNanos = minPingTimeoutNanos;
        this.isOverloaded = isOverloaded;
        this.connection = connection;
    }

    boolean isPinging() {
        return isPinging;
    }

    /** Returns whether the owner answered its last ping. If not, it is pinged again from time to time. */
    boolean checkAvailability() {
        if (!isAvailable && clock.getNanos() - lastPingNanos > RECOVERY_INTERVAL_NANOS) {
            scheduleCheck();
        }
        return isAvailable;
    }

    /** {@code barrierLatencyNanos} shows how slow the workers or the store are in general, when a fallback would not help. */
    CompletableFuture<OwnerProtocol.Rows> fetchRows(OwnerProtocol.GetRows request, long barrierLatencyNanos) {
        if (isSilent && request.priority().isInteractive()) {
            return CompletableFuture.failedFuture(createSilenceError(connection.get()));
        }
        lateNanos = Math.max(LATENCY_FACTOR * barrierLatencyNanos, minPingTimeoutNanos);
        Priority priority = request.priority() == KeyPriority.BULK ? Priority.BULK : Priority.INTERACTIVE;
        Duration timeout = request.priority().isInteractive()
                ? Duration.ofNanos(INTERACTIVE_TIMEOUT_FACTOR * lateNanos)
                : CALL_TIMEOUT;
        CompletableFuture<OwnerProtocol.Rows> response =
                connection.get().call(OwnerProtocol.GET_ROWS, request, priority, timeout);
        Call call = new Call(response, request.priority().isInteractive(), clock.getNanos());
        calls.add(call);
        scheduleCheck();
        return response.whenComplete((_, failure) -> {
            calls.remove(call);
            if (failure == null) {
                lastRowsNanos = clock.getNanos();
                // A prompt response ends the backoff.
                if (lastRowsNanos - call.sendNanos() < MIN_CHECK_INTERVAL_NANOS) {
                    checkIntervalNanos = MIN_CHECK_INTERVAL_NANOS;
                }
            }
            if (failure != null
                    && ZaffreException.from(failure) instanceof TransportException e
                    && !(e.isTimeout() && call.isInteractive())) {
                isAvailable = false;
            }
        });
    }

    private void scheduleCheck() {
        if (isChecking.compareAndSet(false, true)) {
            var _ = clock.schedule(Duration.ofNanos(checkIntervalNanos), this::checkOwner);
        }
    }

    private void checkOwner() {
        long lastCheckNanos = clock.getNanos() - checkIntervalNanos;
        if (isAvailable
                && (lastRowsNanos - lastCheckNanos > 0
                        || calls.stream().allMatch(call -> call.sendNanos() - lastCheckNanos > 0))) {
            finishCheck();
            return;
        }
        Connection current = connection.get();
        AtomicLong messageCount = new AtomicLong(current.getReceivedMessageCount());
        long timeoutNanos = Math.max(minPingTimeoutNanos, Math.min(lateNanos, MAX_PING_TIMEOUT_NANOS));
        isPinging = true;
        checkIntervalNanos = Math.min(MAX_CHECK_INTERVAL_NANOS, 2 * checkIntervalNanos);
        CompletableFuture<?> ping = current.call(
                OwnerProtocol.PING,
                new OwnerProtocol.Ping(2 * lateNanos),
                Duration.ofNanos(timeoutNanos + MAX_OVERLOAD_NANOS));
        Duration interval = Duration.ofNanos(timeoutNanos);
        Timers.scheduleRepeatedly(clock, interval, interval, ping, () -> {
            long receivedCount = current.getReceivedMessageCount();
            if (messageCount.getAndSet(receivedCount) == receivedCount) {
                handleSilence(createSilenceError(current));
            }
        });
        var _ = ping.whenCompleteAsync(
                (_, failure) -> {
                    isPinging = false;
                    isSilent = false;
                    lastPingNanos = clock.getNanos();
                    if (failure == null) {
                        isAvailable = true;
                    } else {
                        failCalls(failure);
                    }
                    finishCheck();
                },
                clock);
    }

    private void handleSilence(ZaffreException failure) {
        isSilent = true;
        if (isOverloaded.getAsBoolean()) {
            calls.stream()
                    .filter(Call::isInteractive)
                    .forEach(call -> call.response().completeExceptionally(failure));
        } else {
            failCalls(failure);
        }
    }

    private static ZaffreException createSilenceError(Connection owner) {
        return new ZaffreException(ErrorCode.WORKER_LOST, owner + " answers no ping");
    }

    private void failCalls(Throwable failure) {
        isAvailable = false;
        calls.forEach(call -> call.response().completeExceptionally(failure));
    }

    private void finishCheck() {
        isChecking.set(false);
        if (!calls.isEmpty()) {
            scheduleCheck();
        }
    }
}
