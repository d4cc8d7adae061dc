package dev.zaffre.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.testing.Polling;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PeerMonitorTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Transport sender = TestNodes.startTransport("sender");
    private final Transport peer = TestNodes.startTransport("peer");
    private final CompletableFuture<Void> loss = new CompletableFuture<>();

    private final CompletableFuture<Boolean> isOpenAtSuspicion = new CompletableFuture<>();

    @AfterEach
    void closeTransports() {
        sender.close();
        peer.close();
    }

    @Test
    void closesTheConnectionToAPeerThatNeverAnswers() {
        Connection connection = watchPeer(new CompletableFuture<>());

        assertThat(isOpenAtSuspicion.join()).isTrue();
        assertThat(sender.connect(peer.getAddress())).isNotSameAs(connection);
        loss.join();

        assertThat(connection.createCloseException()).hasMessageContaining("no response to a ping");
    }

    @Test
    void keepsANewConnectionWhoseFirstAnswerComesAfterTheTimeout() {
        Connection connection = watchPeer(new CompletableFuture<Response<Empty>>()
                .completeOnTimeout(Response.of(Empty.INSTANCE), 2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));

        Polling.waitUntil(
                "the peer answers or is lost", () -> connection.getReceivedMessageCount() > 0 || loss.isDone());

        assertThat(loss).isNotDone();
        assertThat(isOpenAtSuspicion).isNotDone();
    }

    private Connection watchPeer(CompletableFuture<Response<Empty>> pingResponse) {
        peer.registerHandler(StreamMessages.PING, (_, _, _) -> pingResponse);
        Connection connection = sender.connect(peer.getAddress());
        var _ = new PeerMonitor(sender, TIMEOUT, TIMEOUT)
                .watch(connection, () -> isOpenAtSuspicion.complete(connection.isOpen()), () -> loss.complete(null));
        return connection;
    }
}
