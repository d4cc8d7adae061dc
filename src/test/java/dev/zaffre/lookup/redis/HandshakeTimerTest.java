package dev.zaffre.lookup.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class HandshakeTimerTest {
    @Test
    void bytesRestartAnExpiredTimerButAnAcceptedConnectionDoesNot() {
        HandshakeTimer timer = new HandshakeTimer(Duration.ZERO, Duration.ofHours(1));
        EmbeddedChannel channel = new EmbeddedChannel(timer);
        assertThat(timer.isExpired()).isTrue();

        channel.writeInbound("+OK");

        assertThat(timer.isExpired()).isFalse();
        assertThat(channel.inboundMessages()).containsExactly("+OK");
    }

    @Test
    void bytesDoNotShortenTheInitialTimeout() {
        HandshakeTimer timer = new HandshakeTimer(Duration.ofHours(1), Duration.ZERO);

        new EmbeddedChannel(timer).writeInbound("+OK");

        assertThat(timer.isExpired()).isFalse();
    }

    @Test
    void anIncompleteReplyFailsOnExpiry() {
        CompletableFuture<Throwable> reply = new CompletableFuture<>();

        new HandshakeTimer(Duration.ofMillis(50), Duration.ofHours(1)).failOnExpiry(reply);

        assertThat(reply.exceptionally(failure -> failure))
                .succeedsWithin(Duration.ofSeconds(20))
                .isInstanceOf(TimeoutException.class);
    }
}
