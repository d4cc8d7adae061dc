package dev.zaffre.transport;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The links that hold {@link Priority#BATCHED} messages. One timer serves all of them. Thread-safe. */
final class BatchFlusher {
    private final Duration maxDelay;

    @GuardedBy("this")
    private final Set<SocketLink> links = new LinkedHashSet<>();

    /** Absent while no link waits. */
    private volatile @Nullable Future<?> timer;

    BatchFlusher(Duration maxDelay) {
        this.maxDelay = maxDelay;
    }

    /** Flushes {@code link} within {@code maxDelay}, for which it may start a timer on {@code eventLoop}. */
    synchronized void addLink(SocketLink link, EventLoop eventLoop) {
        links.add(link);
        if (timer == null) {
            try {
                timer = eventLoop.schedule(this::flushWaitingLinks, maxDelay.toNanos(), TimeUnit.NANOSECONDS);
            } catch (RejectedExecutionException _) {
                flushWaitingLinks();
            }
        }
    }

    /** Takes no lock unless a link waits. */
    void flushLinks() {
        if (timer != null) {
            flushWaitingLinks();
        }
    }

    private synchronized void flushWaitingLinks() {
        Future<?> pendingTimer = timer;
        if (pendingTimer != null) {
            pendingTimer.cancel(false);
        }
        timer = null;
        links.forEach(SocketLink::scheduleFlush);
        links.clear();
    }
}
