package dev.zaffre.coordinator.query;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.FairQuota.Reservation;

/** Charges the heap that a client's session or call holds to {@code query.heap_limit}. Thread-safe. */
public final class ClientHeap implements AutoCloseable {
    /** With these bytes, a user whose share is exhausted can still read and delete queries. */
    private static final long UNCHARGED_BYTES = 8 << 10;

    private final Reservation reservation;
    private final String description;
    private final long capacity;
    private long byteCount;

    /** {@code capacity} is that of the quota of {@code reservation}. */
    ClientHeap(Reservation reservation, long capacity, String description) {
        this.capacity = capacity;
        this.reservation = reservation;
        this.description = description;
    }

    /** Throws BUSY, and changes nothing, if a positive {@code change} exceeds the user's share. */
    public synchronized void addBytes(long change) {
        long newByteCount = byteCount + change;
        if (Math.max(byteCount, newByteCount) > UNCHARGED_BYTES
                && !reservation.tryResize(Math.max(0, newByteCount - UNCHARGED_BYTES))) {
            throw new ZaffreException(
                    ErrorCode.BUSY,
                    "The %s exceed their share of %s".formatted(description, QuerySettings.HEAP_LIMIT.key()));
        }
        byteCount = newByteCount;
    }

    /** Like {@link #addBytes}, for one unit of work. If it needs over half of the capacity, the refusal is MEMORY_LIMIT_EXCEEDED. */
    public synchronized void setByteCount(long newByteCount) {
        try {
            addBytes(newByteCount - byteCount);
        } catch (ZaffreException e) {
            throw newByteCount <= capacity / 2
                    ? e
                    : new ZaffreException(
                            ErrorCode.MEMORY_LIMIT_EXCEEDED,
                            "The %s need about %s in one session, which exceeds their share of %s"
                                    .formatted(
                                            description,
                                            Units.formatSize(newByteCount),
                                            QuerySettings.HEAP_LIMIT.key()),
                            e);
        }
    }

    synchronized long getByteCount() {
        return byteCount;
    }

    @Override
    public void close() {
        reservation.close();
    }
}
