package dev.zaffre.lookup.redis;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.Futures;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/** Distinguishes a slow handshake from a silent server: each step of the handshake extends the deadline. Thread-safe. */
@ChannelHandler.Sharable
final class HandshakeTimer extends ChannelInboundHandlerAdapter {
    private final Duration stepTimeout;

    @GuardedBy("this")
    private long deadlineNanos;

    private volatile boolean hasReceivedBytes;

    HandshakeTimer(Duration initialTimeout, Duration stepTimeout) {
        this.stepTimeout = stepTimeout;
        deadlineNanos = System.nanoTime() + initialTimeout.toNanos();
    }

    /** A paused server also accepts TCP connections, so this step does not restart an expired timer. */
    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (!isExpired()) {
            extendDeadline();
        }
        context.fireChannelActive();
    }

    /** Only the first bytes restart an expired timer: a server that exceeds {@code stepTimeout} again is not awaited. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!hasReceivedBytes || !isExpired()) {
            extendDeadline();
        }
        hasReceivedBytes = true;
        context.fireChannelRead(message);
    }

    boolean hasReceivedBytes() {
        return hasReceivedBytes;
    }

    boolean isExpired() {
        return getRemainingNanos() <= 0;
    }

    /** Fails {@code reply} with a {@link TimeoutException} if it is incomplete when this timer expires. */
    void failOnExpiry(CompletableFuture<?> reply) {
        var _ = Futures.failAtDeadline(reply, () -> System.nanoTime() + getRemainingNanos());
    }

    private synchronized long getRemainingNanos() {
        return deadlineNanos - System.nanoTime();
    }

    private synchronized void extendDeadline() {
        deadlineNanos += Math.max(0, stepTimeout.toNanos() - getRemainingNanos());
    }
}
