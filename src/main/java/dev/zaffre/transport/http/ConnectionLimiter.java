package dev.zaffre.transport.http;

import dev.zaffre.common.Metrics;
import io.netty.channel.Channel;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;

/**
 * Bounds a server's connections and their buffered bytes. At a limit it closes an inactive connection instead of refusing
 * a new one, so that stalled clients cannot lock others out. Thread-safe.
 */
final class ConnectionLimiter {
    /** A connection that has sent no request is closed before a pooled one that has been idle this many times as long. */
    private static final int UNUSED_CONNECTION_WEIGHT = 64;

    private final int maxConnectionCount;
    private final long bufferLimit;
    private final Set<Usage> connections = ConcurrentHashMap.newKeySet();
    private final AtomicLong bufferedBytes = new AtomicLong();
    private final LongAdder evictionCount;

    ConnectionLimiter(int maxConnectionCount, long bufferLimit, Metrics metrics) {
        this.maxConnectionCount = maxConnectionCount;
        this.bufferLimit = bufferLimit;
        metrics.registerGauge("zaffre_http_connections", "Open HTTP connections.", connections::size);
        metrics.registerGauge(
                "zaffre_http_buffered_bytes", "Bytes of unanswered requests and unsent responses.", bufferedBytes::get);
        evictionCount = metrics.registerCounter(
                "zaffre_http_evictions_total", "Connections closed at http.max_connections or http.buffer_limit.");
    }

    Usage addConnection(Channel channel) {
        if (connections.size() >= maxConnectionCount) {
            evictConnection(usage -> usage.isUsed ? 1 : UNUSED_CONNECTION_WEIGHT);
        }
        Usage usage = new Usage(channel);
        connections.add(usage);
        var _ = channel.closeFuture().addListener(_ -> usage.releaseAll());
        return usage;
    }

    /** Returns whether a large request body can be received without evicting a connection. */
    boolean acceptsLargeBody() {
        return bufferedBytes.get() < bufferLimit / 2;
    }

    /** Resets the connection with the largest product of its weight and its time without progress. */
    private void evictConnection(ToLongFunction<Usage> weigher) {
        long nowNanos = System.nanoTime();
        Usage victim = null;
        double maxScore = 0;
        for (Usage usage : connections) {
            double score = (double) weigher.applyAsLong(usage) * (nowNanos - usage.progressNanos);
            if (score > maxScore) {
                victim = usage;
                maxScore = score;
            }
        }
        if (victim != null) {
            victim.releaseAll();
            evictionCount.increment();
            Channel channel = victim.channel;
            channel.eventLoop().execute(() -> HttpResponses.resetConnection(channel));
        }
    }

    /** The buffered bytes of one connection. */
    final class Usage {
        private final Channel channel;
        private volatile long progressNanos = System.nanoTime();
        private volatile boolean isUsed;
        /** At most half of the limit, so that a single row of any size can be sent. */
        private volatile long chargedBytes;

        private long byteCount;

        private Usage(Channel channel) {
            this.channel = channel;
        }

        /** Records progress, and a change of the buffered bytes. Only the channel's event loop calls it. */
        void addBytes(long change) {
            progressNanos = System.nanoTime();
            isUsed = true;
            byteCount += change;
            if (updateCharge(Math.min(byteCount, bufferLimit / 2)) > bufferLimit && change > 0) {
                evictConnection(usage -> usage.chargedBytes);
            }
        }

        private void releaseAll() {
            connections.remove(this);
            updateCharge(0);
        }

        /** Returns the bytes of all connections. */
        private synchronized long updateCharge(long requestedBytes) {
            long previousBytes = chargedBytes;
            chargedBytes = connections.contains(this) ? requestedBytes : 0;
            return bufferedBytes.addAndGet(chargedBytes - previousBytes);
        }
    }
}
