package dev.zaffre.plan;

import dev.zaffre.common.Cancellation;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the heap that the planning of one statement takes on the current thread, because a short text can expand to any
 * size. Nothing is subtracted for garbage. Each charge also checks for {@link Cancellation}.
 */
public final class PlanningBudget {
    /** The heap of a plan's objects and encoded copies for each byte of its encoding. */
    public static final long PLAN_EXPANSION_RATIO = 8;

    /** The typical heap of a node of an expression or of a column, with its lists and map entries. */
    private static final long NODE_BYTES = 64;

    private static final long RESERVATION_STEP_BYTES = 1 << 20;
    private static final ScopedValue<PlanningBudget> CURRENT = ScopedValue.newInstance();

    private final long limitBytes;
    private final String limitName;
    private final LongConsumer reserveHeap;
    private long chargedBytes;
    private long reservedBytes;
    private @Nullable ZaffreException failure;

    /** {@code reserveHeap} gets the total after each megabyte, and may throw a ZaffreException. */
    public PlanningBudget(long limitBytes, String limitName, LongConsumer reserveHeap) {
        this.limitBytes = limitBytes;
        this.limitName = limitName;
        this.reserveHeap = reserveHeap;
    }

    public <T> T runPlanning(Supplier<T> planning) {
        return ScopedValue.where(CURRENT, this).call(planning::get);
    }

    /** Charges a node that refers to {@code childCount} others. */
    public static void chargeNode(int childCount) {
        chargeBytes(NODE_BYTES + (long) Integer.BYTES * childCount);
    }

    /** Charges a part of the plan whose encoding has {@code byteCount} bytes. */
    public static void chargeEncodedBytes(long byteCount) {
        chargeBytes(PLAN_EXPANSION_RATIO * byteCount);
    }

    /** Call it before the allocation. It does nothing outside {@link #runPlanning}. After one failure, every call fails. */
    public static void chargeBytes(long byteCount) {
        if (CURRENT.isBound()) {
            Cancellation.throwIfCancelled();
            CURRENT.get().addBytes(byteCount);
        }
    }

    private void addBytes(long byteCount) {
        chargedBytes += byteCount;
        if (failure == null && chargedBytes - reservedBytes > RESERVATION_STEP_BYTES) {
            failure = tryReserveHeap();
        }
        if (failure != null) {
            throw failure;
        }
    }

    private @Nullable ZaffreException tryReserveHeap() {
        if (chargedBytes > limitBytes) {
            return new ZaffreException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "Planning the statement needs more than %s, which is %s"
                            .formatted(Units.formatSize(limitBytes), limitName));
        }
        try {
            reserveHeap.accept(chargedBytes);
            reservedBytes = chargedBytes;
            return null;
        } catch (ZaffreException e) {
            return e;
        }
    }
}
