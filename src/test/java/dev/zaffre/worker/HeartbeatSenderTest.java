package dev.zaffre.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.dispatch.ControlMessages;
import dev.zaffre.dispatch.ControlMessages.Heartbeat;
import dev.zaffre.dispatch.FinishedAttempts;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HeartbeatSenderTest {
    private static final Duration INTERVAL = Duration.ofMillis(200);
    private static final int PERIOD_INTERVAL_COUNT = 5;
    private static final RequestType<Empty, Empty> PING = new RequestType<>("test.ping", Empty.class, Empty.class);

    private final Transport transport = TestNodes.startTransport("node");
    private final Connection connection = transport.connect(transport.getAddress());
    private final List<Heartbeat> received = new CopyOnWriteArrayList<>();
    private final AtomicReference<Heartbeat> current = new AtomicReference<>(Heartbeat.IDLE);
    private final HeartbeatSender sender = new HeartbeatSender(connection, current::get, _ -> {}, INTERVAL);

    HeartbeatSenderTest() {
        transport.registerSyncHandler(ControlMessages.HEARTBEAT, (_, heartbeat) -> {
            received.add(heartbeat);
            return new ControlMessages.HeartbeatResponse(PERIOD_INTERVAL_COUNT, FinishedAttempts.NONE);
        });
        transport.registerSyncHandler(PING, (_, request) -> request);
    }

    @AfterEach
    void closeTransport() {
        transport.close();
    }

    @Test
    void heartbeatsFollowThePeriodOfTheCoordinator() {
        for (int index = 0; index < 3 * PERIOD_INTERVAL_COUNT; index++) {
            countInterval(Duration.ZERO);
        }

        assertThat(received).hasSize(3);
    }

    @Test
    void aStoppingWorkerReportsInTheNextInterval() {
        countInterval(Duration.ZERO);
        current.set(new Heartbeat(false, true, 0, 0, 0, false, Map.of()));
        countInterval(Duration.ZERO);

        assertThat(received).extracting(Heartbeat::stopping).containsExactly(false, true);
    }

    @Test
    void aWorkerThatReceivesNothingSendsNothing() {
        countInterval(INTERVAL.multipliedBy(3));

        assertThat(received).isEmpty();
    }

    /** Returns when the response to any heartbeat has arrived. */
    private void countInterval(Duration silence) {
        CompletableFuture.runAsync(() -> sender.countInterval(silence), connection.getEventLoop())
                .join();
        connection.call(PING, Empty.INSTANCE, ControlMessages.CALL_TIMEOUT).join();
    }
}
