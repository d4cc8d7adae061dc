package dev.zaffre.transport.http;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Metrics;
import dev.zaffre.transport.TransportSettings;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToDoubleFunction;

/**
 * Bounds a server's connections and their buffered bytes. At a limit it closes an inactive connection instead of refusing
 * a new one, so that stalled clients cannot lock others out. Thread-safe.
 */
public final class ConnectionLimiter {
    /** A connection that has sent no request is closed before a pooled one that has been idle this many times as long. */
    private static final int UNUSED_CONNECTION_WEIGHT = 64;
    /** A call cannot be resumed on another connection, so its connection is closed last. */
    private static final double OPEN_CALL_WEIGHT = 1e-9;

    private final int maxConnectionCount;
    private final long bufferLimit;
    private final Set<Usage> connections = ConcurrentHashMap.newKeySet();
    private final AtomicLong bufferedBytes = new AtomicLong();
    private final LongAdder evictionCount;

    public ConnectionLimiter(Configuration configuration, Metrics metrics) {
        long descriptorLimit = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        maxConnectionCount =
                Math.clamp(descriptorLimit / 2, 1, configuration.get(TransportSettings.HTTP_MAX_CONNECTIONS));
        bufferLimit = configuration.get(TransportSettings.HTTP_BUFFER_LIMIT);
        metrics.registerGauge("zaffre_http_connections", "Open HTTP connections.", connections::size);
        metrics.registerGauge(
                "zaffre_http_buffered_bytes", "Bytes of unanswered requests and unsent responses.", bufferedBytes::get);
        evictionCount = metrics.registerCounter(
                "zaffre_http_evictions_total", "Connections closed at http.max_connections or http.buffer_limit.");
    }

    public synchronized Usage addConnection(Channel channel) {
        if (connections.size() >= maxConnectionCount) {
            evictConnection(Usage::getEvictionWeight);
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
    private void evictConnection(ToDoubleFunction<Usage> weigher) {
        long nowNanos = System.nanoTime();
        Usage victim = null;
        double maxScore = 0;
        for (Usage usage : connections) {
            double score = weigher.applyAsDouble(usage) * (nowNanos - usage.progressNanos);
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
    public final class Usage {
        private final AtomicInteger openCallCount = new AtomicInteger();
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
                evictConnection(usage -> (double) usage.chargedBytes);
            }
        }

        /** Records progress, and a change of the number of authenticated streaming calls. */
        public void addCalls(int change) {
            progressNanos = System.nanoTime();
            isUsed = true;
            openCallCount.addAndGet(change);
        }

        private double getEvictionWeight() {
            if (openCallCount.get() > 0) {
                return OPEN_CALL_WEIGHT;
            }
            return isUsed ? 1 : UNUSED_CONNECTION_WEIGHT;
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
