package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.List;

/** COALESCE. Each argument is evaluated only for the rows that are still NULL. */
final class CoalesceEvaluator implements Evaluator {
    private final List<SubsetEvaluator> arguments;
    private final ScatteredVector result;
    private final MemoryContext memory;
    private int[] nullRows = new int[0];

    CoalesceEvaluator(List<SubsetEvaluator> arguments, ScratchVector scratch) {
        this.arguments = arguments;
        this.result = new ScatteredVector(scratch);
        memory = scratch.getMemory();
    }

    @Override
    public Vector evaluate(Batch batch) {
        int count = batch.rowCount();
        result.reset(count);
        nullRows = RowIndexes.listAll(nullRows, count, memory);
        for (int index = 0; index < arguments.size() && count > 0; index++) {
            Vector argument = arguments.get(index).evaluate(batch, nullRows, count);
            Buffer nulls = argument.nulls();
            if (nulls == null && count == batch.rowCount()) {
                return argument;
            }
            result.scatter(argument, nullRows, count);
            count = nulls == null ? 0 : retainNullRows(nulls, nullRows, count);
        }
        return result.build();
    }

    private static int retainNullRows(Buffer nulls, int[] rows, int count) {
        int nullCount = 0;
        for (int index = 0; index < count; index++) {
            rows[nullCount] = rows[index];
            nullCount += nulls.getByte(index);
        }
        return nullCount;
    }
}
