package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.cli.cluster.CoordinatorClient;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Deletion;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("slow")
class WriterOptionTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aChangeWaitsOnlyWhileItsCoordinatorResponds() {
        WriterOption writer = new WriterOption();
        writer.secret = new SecretOption();
        writer.silenceTimeout = Duration.ofSeconds(5);
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        AtomicInteger pingCount = new AtomicInteger();
        int pausingPingCount = CoordinatorClient.PINGS_PER_TIMEOUT + 3;
        try (Transport coordinator = TestNodes.startTransport("coordinator")) {
            coordinator.registerHandler(TableAdministration.DELETE_ROWS, (_, _, _) -> new CompletableFuture<>());
            coordinator.registerSyncHandler(CoordinatorClient.PING, (_, empty) -> {
                if (pingCount.incrementAndGet() == pausingPingCount) {
                    resumption.join();
                }
                return empty;
            });
            writer.coordinator = coordinator.getAddress();
            try {
                assertThatThrownBy(
                                () -> writer.requestChange(TableAdministration.DELETE_ROWS, new Deletion("t", "true")))
                        .hasMessageContainingAll("may take effect", "no message for");
                assertThat(pingCount).hasValue(pausingPingCount);
            } finally {
                resumption.complete(null);
            }
        }
    }

    @Test
    void aChangeIsInDoubtOnlyIfTheCoordinatorMayHaveReceivedIt() {
        WriterOption writer = new WriterOption();
        writer.secret = new SecretOption();
        Deletion request = new Deletion("t", "true");
        try (Transport coordinator = TestNodes.startTransport("coordinator")) {
            coordinator.registerHandler(TableAdministration.DELETE_ROWS, (connection, _, _) -> {
                connection.close("the coordinator has failed");
                return new CompletableFuture<>();
            });
            writer.coordinator = coordinator.getAddress();

            assertThatThrownBy(() -> writer.requestChange(TableAdministration.DELETE_ROWS, request))
                    .hasMessageContaining("may take effect");
        }
        assertThatThrownBy(() -> writer.requestChange(TableAdministration.DELETE_ROWS, request))
                .hasMessageNotContaining("may take effect");
    }
}
