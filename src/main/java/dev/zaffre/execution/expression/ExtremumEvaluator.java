package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.expression.function.ComparisonKernel;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.ScalarFunction;
import java.util.List;

/** GREATEST or LEAST, which ignore NULL arguments. */
final class ExtremumEvaluator implements Evaluator {
    private final List<Evaluator> arguments;
    private final ComparisonKernel improvement;
    private final ScratchVector improvementFlags;
    private final ScratchVector improvedValues;
    private final ScatteredVector result;
    private int[] rows = new int[0];

    ExtremumEvaluator(Call call, List<Evaluator> arguments, MemoryContext memory) {
        this.arguments = arguments;
        Type type = call.type();
        improvement = new ComparisonKernel(
                call.function() == ScalarFunction.GREATEST ? ScalarFunction.GREATER_THAN : ScalarFunction.LESS_THAN,
                type,
                type);
        improvementFlags = new ScratchVector(Type.BOOLEAN, memory);
        improvedValues = new ScratchVector(type, memory);
        result = new ScatteredVector(new ScratchVector(type, memory));
    }

    @Override
    public Vector evaluate(Batch batch) {
        int rowCount = batch.rowCount();
        result.reset(rowCount);
        rows = RowIndexes.listAll(rows, rowCount, improvementFlags.getMemory());
        result.scatter(arguments.getFirst().evaluate(batch), rows, rowCount);
        for (Evaluator argument : arguments.subList(1, arguments.size())) {
            Vector candidates = argument.evaluate(batch);
            int count = selectImprovedRows(candidates, result.build(), rowCount);
            result.scatter(improvedValues.gather(candidates, rows, count), rows, count);
        }
        return result.build();
    }

    private int selectImprovedRows(Vector candidates, Vector current, int rowCount) {
        Buffer flags = improvementFlags.prepareValues(rowCount);
        improvement.compare(candidates, current, rowCount, flags);
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            rows[count] = row;
            count += current.isNull(row) ? 1 : (int) flags.getLong(row);
        }
        return RowIndexes.removeNulls(candidates.nulls(), rows, count);
    }
}
