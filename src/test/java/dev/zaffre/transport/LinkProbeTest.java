package dev.zaffre.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.testing.Polling;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LinkProbeTest {
    @AutoClose
    private final Transport client = TestNodes.startTransport("client");

    @AutoClose
    private final Transport server = TestNodes.startTransport("server");

    @Test
    void aPeerWithoutTheHandlerStaysConnected() {
        Connection connection = client.connect(server.getAddress());

        LinkProbe.closeSilentConnections(List.of(connection), Duration.ofMinutes(1));

        assertThat(connection.isOpen()).isTrue();
    }

    @Test
    void aSilentPeerIsDisconnected() {
        server.registerHandler(
                new RequestType<>("link.ping", Empty.class, Empty.class), (_, _, _) -> new CompletableFuture<>());
        Connection connection = client.connect(server.getAddress());
        Polling.waitUntil("the handshake has ended", connection::wasEstablished);

        LinkProbe.closeSilentConnections(List.of(connection), Duration.ofMillis(50));

        assertThat(client.listConnections()).doesNotContain(connection);
    }
}
