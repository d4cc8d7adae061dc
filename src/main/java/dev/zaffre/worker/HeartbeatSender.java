package dev.zaffre.worker;

import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.Heartbeat;
import dev.zaffre.dispatch.FinishedAttempts;
import dev.zaffre.transport.Connection;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Sends heartbeats on one connection, as often as its coordinator asks. Only the connection's event loop calls it. */
final class HeartbeatSender {
    private final Connection connection;
    private final Supplier<Heartbeat> heartbeats;
    private final Consumer<FinishedAttempts> finishListener;
    private final Duration interval;
    private Heartbeat lastHeartbeat = Heartbeat.IDLE;
    private int elapsedIntervalCount;
    private int periodIntervalCount = 1;

    HeartbeatSender(
            Connection connection,
            Supplier<Heartbeat> heartbeats,
            Consumer<FinishedAttempts> finishListener,
            Duration interval) {
        this.finishListener = finishListener;
        this.connection = connection;
        this.heartbeats = heartbeats;
        this.interval = interval;
    }

    /** A worker that receives nothing sends nothing, so that a one-way partition is suspected like a full one. */
    void countInterval(Duration silence) {
        Heartbeat heartbeat = heartbeats.get();
        boolean isDue = ++elapsedIntervalCount >= periodIntervalCount || heartbeat.changesPlacement(lastHeartbeat);
        if (isDue && silence.compareTo(interval.multipliedBy(periodIntervalCount + 1L)) <= 0) {
            elapsedIntervalCount = 0;
            lastHeartbeat = heartbeat;
            var _ = connection
                    .call(ControlMessages.HEARTBEAT, heartbeat, ControlMessages.CALL_TIMEOUT)
                    .thenAccept(response -> {
                        periodIntervalCount = response.intervalCount();
                        finishListener.accept(response.finishedAttempts());
                    });
        }
    }
}
