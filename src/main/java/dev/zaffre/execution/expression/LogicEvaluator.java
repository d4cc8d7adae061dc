package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.ScalarFunction;
import java.util.List;

/** Three-valued AND or OR. Each argument is evaluated only for the rows that the earlier ones left undecided. */
final class LogicEvaluator implements Evaluator {
    /** The argument value that decides the result: 0 for AND, 1 for OR. */
    private final long decidingValue;

    private final List<SubsetEvaluator> arguments;
    private final ScratchVector scratch;
    private int[] undecidedRows = new int[0];

    LogicEvaluator(ScalarFunction function, List<SubsetEvaluator> arguments, ScratchVector scratch) {
        this.decidingValue = function == ScalarFunction.OR ? 1 : 0;
        this.arguments = arguments;
        this.scratch = scratch;
    }

    @Override
    public Vector evaluate(Batch batch) {
        int count = batch.rowCount();
        Buffer values = scratch.prepareValues(count);
        Buffer nulls = null;
        undecidedRows = RowIndexes.listAll(undecidedRows, count, scratch.getMemory());
        for (int index = 0; index < arguments.size() && count > 0; index++) {
            Vector argument = arguments.get(index).evaluate(batch, undecidedRows, count);
            if (nulls == null && argument.nulls() != null) {
                nulls = scratch.prepareNulls(batch.rowCount());
                nulls.fill((byte) 0);
            }
            count = nulls == null
                    ? combine(argument.values(), count, values)
                    : combineNullable(argument, count, values, nulls);
        }
        return new Vector(Type.BOOLEAN, values, nulls, null);
    }

    private int combine(Buffer argument, int count, Buffer values) {
        int[] rows = undecidedRows;
        int undecidedCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            long value = argument.getLong(index);
            values.setLong(row, value);
            rows[undecidedCount] = row;
            undecidedCount += (int) (value ^ decidingValue);
        }
        return undecidedCount;
    }

    private int combineNullable(Vector argument, int count, Buffer values, Buffer nulls) {
        int[] rows = undecidedRows;
        Buffer argumentNulls = argument.nulls();
        int undecidedCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            int isNull = argumentNulls == null ? 0 : argumentNulls.getByte(index);
            int isUndecided = ((int) (argument.getLong(index) ^ decidingValue) & 1) | isNull;
            values.setLong(row, decidingValue ^ isUndecided);
            nulls.setByte(row, (byte) ((nulls.getByte(row) | isNull) & isUndecided));
            rows[undecidedCount] = row;
            undecidedCount += isUndecided;
        }
        return undecidedCount;
    }
}
