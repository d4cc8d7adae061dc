package dev.zaffre.coordinator.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Admits a few transfers at a time and at an average rate, in the order of a {@link FairQueue}. Their owners poll for their turn. Thread-safe. */
public final class BandwidthBudget {
    /** The budget of this much idle time is kept. */
    private static final Duration MAX_BURST = Duration.ofSeconds(2);

    /** A transfer that takes longer, as one whose spool is full, no longer delays the others. */
    private static final Duration RUNNING_TIMEOUT = Duration.ofSeconds(10);

    private static final double NANOS_PER_SECOND = 1e9;

    private final long bytesPerSecond;
    private final int maxRunningCount;
    private final LongSupplier clock;

    @GuardedBy("this")
    private final Map<Request, Long> admissionNanosByRequest = new HashMap<>();

    @GuardedBy("this")
    private final FairQueue<Request> waitingRequests = new FairQueue<>();

    /** Negative while the admitted transfers are ahead of the rate. */
    @GuardedBy("this")
    private double availableBytes;

    @GuardedBy("this")
    private long lastRefillNanos;

    /** Creates a budget that limits only the rate. */
    public BandwidthBudget(long bytesPerSecond, LongSupplier clock) {
        this(bytesPerSecond, Integer.MAX_VALUE, clock);
    }

    /** {@code clock} gives System.nanoTime. */
    public BandwidthBudget(long bytesPerSecond, int maxRunningCount, LongSupplier clock) {
        this.maxRunningCount = maxRunningCount;
        this.bytesPerSecond = bytesPerSecond;
        this.clock = clock;
        lastRefillNanos = clock.getAsLong();
        availableBytes = getMaxAvailableBytes();
    }

    public long getBytesPerSecond() {
        return bytesPerSecond;
    }

    /** Queues a transfer of about {@code byteCount} bytes. */
    public synchronized Request requestTransfer(QueryOwner owner, long byteCount) {
        return new Request(owner, byteCount);
    }

    /** Corrects the estimate of an admitted transfer by {@code byteCount}, which may be negative. */
    public synchronized void chargeBytes(long byteCount) {
        availableBytes = Math.min(getMaxAvailableBytes(), availableBytes - (double) byteCount);
    }

    private double getMaxAvailableBytes() {
        return (double) bytesPerSecond * (double) MAX_BURST.toSeconds();
    }

    @GuardedBy("this")
    private void admitRequests() {
        long nowNanos = clock.getAsLong();
        double refill = (double) bytesPerSecond * (double) (nowNanos - lastRefillNanos) / NANOS_PER_SECOND;
        availableBytes = Math.min(getMaxAvailableBytes(), availableBytes + refill);
        lastRefillNanos = nowNanos;
        admissionNanosByRequest.values().removeIf(nanos -> nowNanos - nanos > RUNNING_TIMEOUT.toNanos());
        while (availableBytes > 0 && admissionNanosByRequest.size() < maxRunningCount && !waitingRequests.isEmpty()) {
            Request request = waitingRequests.removeFirst();
            request.isWaiting = false;
            admissionNanosByRequest.put(request, nowNanos);
            availableBytes -= request.entry.cost();
        }
    }

    /** A transfer that waits for its turn. Closing it withdraws or ends it. */
    public final class Request implements AutoCloseable {
        private final FairQueue.Entry<Request> entry;

        /** Guarded by the budget. */
        private boolean isWaiting = true;

        private Request(QueryOwner owner, long byteCount) {
            synchronized (BandwidthBudget.this) {
                entry = waitingRequests.add(this, owner, (double) Math.max(1, byteCount));
            }
        }

        /** Returns whether the transfer may start. It must not be closed. */
        public boolean isAdmitted() {
            synchronized (BandwidthBudget.this) {
                admitRequests();
                return !isWaiting;
            }
        }

        @Override
        public void close() {
            synchronized (BandwidthBudget.this) {
                admissionNanosByRequest.remove(this);
                if (isWaiting) {
                    isWaiting = false;
                    waitingRequests.remove(entry);
                }
            }
        }
    }
}
