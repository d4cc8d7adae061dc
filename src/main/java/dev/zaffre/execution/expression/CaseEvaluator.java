package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.List;

/** CASE. Each condition sees the rows that no earlier one has taken, and each result only its own rows. */
final class CaseEvaluator implements Evaluator {
    /** Pairs of a condition and a result, then the ELSE result. */
    private final List<SubsetEvaluator> arguments;

    private final ScratchVector scratch;
    private final ScatteredVector result;
    private final MemoryContext memory;
    private int[] remainingRows = new int[0];
    private int[] takenRows = new int[0];

    CaseEvaluator(List<SubsetEvaluator> arguments, ScratchVector scratch) {
        this.arguments = arguments;
        this.scratch = scratch;
        this.result = new ScatteredVector(scratch);
        memory = scratch.getMemory();
    }

    @Override
    public Vector evaluate(Batch batch) {
        int remainingCount = batch.rowCount();
        result.reset(remainingCount);
        remainingRows = RowIndexes.listAll(remainingRows, remainingCount, memory);
        takenRows = RowIndexes.ensureCapacity(takenRows, remainingCount, memory);
        for (int index = 0; index + 1 < arguments.size() && remainingCount > 0; index += 2) {
            Vector flags = arguments.get(index).evaluate(batch, remainingRows, remainingCount);
            if (remainingCount == batch.rowCount() && areAllTrue(flags, remainingCount)) {
                return evaluateForAllRows(arguments.get(index + 1), batch);
            }
            int takenCount = moveTrueRows(flags, remainingRows, remainingCount, takenRows);
            remainingCount -= takenCount;
            evaluateBranch(arguments.get(index + 1), batch, takenRows, takenCount);
        }
        evaluateBranch(arguments.getLast(), batch, remainingRows, remainingCount);
        return result.build();
    }

    /** The result has no dictionary, like that of any other batch. */
    private Vector evaluateForAllRows(SubsetEvaluator branch, Batch batch) {
        Vector values = scratch.flatten(branch.evaluator().evaluate(batch), batch.rowCount());
        return new Vector(scratch.getType(), values.values(), values.nulls(), null);
    }

    private static boolean areAllTrue(Vector flags, int count) {
        Buffer values = flags.values();
        if (flags.nulls() != null || values.getLong(0) == 0) {
            return false;
        }
        long conjunction = 1;
        for (int row = 0; row < count; row++) {
            conjunction &= values.getLong(row);
        }
        return conjunction != 0;
    }

    private void evaluateBranch(SubsetEvaluator branch, Batch batch, int[] rows, int count) {
        if (count > 0) {
            result.scatter(branch.evaluate(batch, rows, count), rows, count);
        }
    }

    /** Moves each {@code rows[i]} for which {@code flags[i]} is TRUE to {@code trueRows}, and returns their number. */
    private static int moveTrueRows(Vector flags, int[] rows, int count, int[] trueRows) {
        Buffer values = flags.values();
        Buffer nulls = flags.nulls();
        int trueCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            trueRows[trueCount] = row;
            rows[index - trueCount] = row;
            trueCount += (int) values.getLong(index) & (nulls == null ? 1 : nulls.getByte(index) ^ 1);
        }
        return trueCount;
    }
}
