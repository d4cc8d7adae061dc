package dev.zaffre.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.transport.Connection;
import dev.zaffre.transport.MessageType;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogNetworkTest {
    @ParameterizedTest
    @CsvSource({"10, false", "60, true"})
    void aSilentConnectionStaysOpenForTheLeaseTimeout(int leaseSeconds, boolean isOpen) {
        try (Transport worker = TestNodes.startTransport("worker-0")) {
            CatalogNetwork network = new CatalogNetwork(worker, List.of(), Duration.ofSeconds(leaseSeconds));
            worker.registerHandler(new MessageType<>("catalog.packet", CatalogNetwork.Packet.class), (_, _, _) -> {});
            Connection connection = worker.connect(worker.getAddress());
            Envelope heartbeat =
                    new Envelope(new Member("worker-0", 1, false, ""), null, Set.of(), new Envelope.Heartbeat(), null);

            for (long tick = 0; tick < Duration.ofSeconds(60).dividedBy(CatalogNode.TICK); tick++) {
                network.sendMessage("worker-0", heartbeat, Set.of());
            }

            assertThat(connection.isOpen()).isEqualTo(isOpen);
        }
    }
}
