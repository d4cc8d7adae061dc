package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import java.util.List;

/** UNIFORM_HASH. */
record UniformHashEvaluator(List<Evaluator> arguments, ScratchVector scratch) implements Evaluator {
    @Override
    public Vector evaluate(Batch batch) {
        long[] hashes = new long[batch.rowCount()];
        arguments.forEach(argument -> Hashing.combineColumn(argument.evaluate(batch), hashes.length, hashes));
        Buffer values = scratch.prepareValues(hashes.length);
        for (int row = 0; row < hashes.length; row++) {
            values.setDouble(row, Hashing.toUniformDouble(hashes[row]));
        }
        return new Vector(Type.DOUBLE, values, null, null);
    }
}
