package dev.zaffre.execution.window;

import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.WindowCall;

/** Evaluates one {@link WindowCall} in one task. */
interface WindowFunction {
    /** Returns the results of the rows of {@code slice}, which are valid until the next call. */
    Vector evaluate(WindowSlice slice, RowRanges frames);

    /** Returns the most bytes that the function takes from its {@link SpillableMemory} to evaluate {@code rowCount} buffered rows. */
    default long computeMaxGrowth(int rowCount) {
        return 0;
    }

    static WindowFunction create(WindowCall call, MemoryContext scratchMemory, SpillableMemory memory) {
        ResultColumn results = new ResultColumn(call.type(), scratchMemory);
        return switch (call.function()) {
            case ROW_NUMBER, RANK, DENSE_RANK, COUNT_ROWS, NTH_VALUE, LAST_VALUE -> new PositionFunction(call, results);
            case EXACT_SUM, EXACT_POWER_SUMS -> new SlidingExactSums(call, results, scratchMemory);
            case CONCATENATE -> new Concatenation(call, results);
            case COUNT, SUM, NUMERIC_SUM, POWER_SUMS, MIN, MAX, FIRST_NON_NULL, LAST_NON_NULL ->
                new SlidingAggregate(call, results, memory);
        };
    }
}
