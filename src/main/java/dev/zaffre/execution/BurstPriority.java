package dev.zaffre.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** Raises the {@link ThreadPriorities} of the execution threads while they have interactive work. Not thread-safe. */
final class BurstPriority {
    /** Interactive work for more of the time is a steady load, which must not starve the compilers and the background threads. */
    private static final double MAX_RAISED_FRACTION = 0.5;

    private final List<IntConsumer> niceValueSetters = new ArrayList<>();
    private final BacklogMeter raisedTime;
    private boolean isRaised;

    BurstPriority(long nowNanos) {
        raisedTime = new BacklogMeter(nowNanos);
    }

    void addThread(IntConsumer niceValueSetter) {
        niceValueSetters.add(niceValueSetter);
    }

    /** Ends all changes, because the kernel reuses the ids of threads that have ended. */
    void removeThreads() {
        niceValueSetters.clear();
    }

    void recordState(boolean hasInteractiveWork, long nowNanos) {
        raisedTime.recordState(isRaised, nowNanos);
        boolean shouldRaise = hasInteractiveWork && raisedTime.getFraction() < MAX_RAISED_FRACTION;
        if (shouldRaise != isRaised) {
            isRaised = shouldRaise;
            niceValueSetters.forEach(setter -> setter.accept(shouldRaise ? ThreadPriorities.RAISED_NICE_VALUE : 0));
        }
    }
}
