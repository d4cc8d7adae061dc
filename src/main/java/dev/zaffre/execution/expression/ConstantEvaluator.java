package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression.Literal;
import org.jspecify.annotations.Nullable;

/** A literal. Its vector is filled once and then shared by every batch. */
final class ConstantEvaluator implements Evaluator {
    private final Literal literal;
    private final MemoryContext memory;
    private final ScratchVector scratch;
    private @Nullable Vector vector;
    private int filledRowCount;

    ConstantEvaluator(Literal literal, MemoryContext memory) {
        this.literal = literal;
        this.memory = memory;
        this.scratch = new ScratchVector(literal.type(), memory);
    }

    @Override
    public Vector evaluate(Batch batch) {
        if (vector == null) {
            VectorBuilder builder = new VectorBuilder(literal.type(), memory);
            JavaValues.append(builder, literal.getValue());
            vector = builder.build();
            filledRowCount = 1;
        }
        if (filledRowCount < batch.rowCount()) {
            filledRowCount = Math.max(batch.rowCount(), 2 * filledRowCount);
            vector = repeatFirstRow(vector);
        }
        return vector;
    }

    private Vector repeatFirstRow(Vector source) {
        int wordCount = source.getWordCount();
        long firstWord = source.values().getLong(0);
        long lastWord = source.values().getLong(wordCount - 1);
        Buffer values = scratch.prepareValues(filledRowCount);
        for (int index = 0; index < filledRowCount * wordCount; index++) {
            values.setLong(index, (index & 1) == 0 ? firstWord : lastWord);
        }
        Buffer nulls = null;
        if (literal.text() == null) {
            nulls = scratch.prepareNulls(filledRowCount);
            nulls.fill((byte) 1);
        }
        return new Vector(literal.type(), values, nulls, null);
    }
}
