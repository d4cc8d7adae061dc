package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.storage.TableAdministration;
import dev.zaffre.storage.TableAdministration.Deletion;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriterOptionTest {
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
