package dev.zaffre.execution;

import java.util.function.BooleanSupplier;

/**
 * Decides when the execution threads pause for the {@link CompilerThread}. That thread normally uses their idle time. Where
 * there is none, it gets as much time as the tasks, or a saturated node would stay in slow code. Not thread-safe.
 */
final class CompilerShare {
    /** Tasks run for this long after an idle period before the compiler gets a share. */
    static final long GRACE_NANOS = 50_000_000;

    /** The tasks' time between two checks of the compiler, each of which costs system calls. */
    static final long MIN_PAUSE_NANOS = 4_000_000;

    /** A slice may have blocked for any time. */
    static final long MAX_PAUSE_NANOS = 20_000_000;

    private final BooleanSupplier isCompilerWaiting;
    private long owedNanos = -GRACE_NANOS;
    private boolean isPaused;
    private long pauseEndNanos;

    CompilerShare(BooleanSupplier isCompilerWaiting) {
        this.isCompilerWaiting = isCompilerWaiting;
    }

    /** Records that a thread has found no task. */
    void recordIdleTime() {
        owedNanos = -GRACE_NANOS;
        isPaused = false;
    }

    void recordSlice(long elapsedNanos) {
        owedNanos += elapsedNanos;
    }

    /** Returns whether the calling thread should wait instead of running a task. */
    boolean shouldPause(long nowNanos) {
        if (owedNanos >= MIN_PAUSE_NANOS) {
            pauseEndNanos = nowNanos + Math.min(owedNanos, MAX_PAUSE_NANOS);
            owedNanos = 0;
            isPaused = true;
        }
        isPaused = isPaused && nowNanos - pauseEndNanos < 0 && isCompilerWaiting.getAsBoolean();
        return isPaused;
    }
}
