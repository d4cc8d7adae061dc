package dev.zaffre.execution.sort;

import java.util.ArrayDeque;

/** The pending steps of a recursive algorithm, which can pause between any two of them. The newest step runs first. */
final class StepStack {
    /** The most entries that one step processes, and about as many as one call of {@link #advance} does. */
    private static final int STEP_ENTRY_COUNT = 32 << 10;

    /** Processes the entries from {@code start} to {@code end}. */
    @FunctionalInterface
    interface RangeKernel {
        void process(int start, int end);
    }

    private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
    private long processedCount;

    void push(Runnable step) {
        steps.push(step);
    }

    /** Runs {@code kernel} over consecutive parts of a range, then {@code continuation}, with no other step between. */
    void runPass(int start, int end, RangeKernel kernel, Runnable continuation) {
        int partEnd = start + Math.min(end - start, STEP_ENTRY_COUNT);
        kernel.process(start, partEnd);
        addProcessedCount(partEnd - start);
        steps.push(partEnd == end ? continuation : () -> runPass(partEnd, end, kernel, continuation));
    }

    void addProcessedCount(int entryCount) {
        processedCount += entryCount;
    }

    /** Runs some steps, and returns whether none remains. */
    boolean advance() {
        processedCount = 0;
        while (!steps.isEmpty() && processedCount < STEP_ENTRY_COUNT) {
            steps.pop().run();
        }
        return steps.isEmpty();
    }
}
