package dev.zaffre.execution;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs {@link PlanNode.Sample}. */
public final class SampleOperator extends StreamingOperator {
    private final PlanNode.Sample node;
    private final List<ScratchVector> outputs;
    private final int[] rows;
    private long nextRow;

    public SampleOperator(PlanNode.Sample node, OperatorContext context) {
        this.node = node;
        outputs = node.getOutputTypes().stream()
                .map(type -> new ScratchVector(type, context.getMemory()))
                .toList();
        rows = new int[context.getBatchSize()];
    }

    @Override
    protected @Nullable Batch transform(Batch batch) {
        int count = 0;
        for (; nextRow < batch.rowCount(); nextRow += node.stride()) {
            rows[count++] = (int) nextRow;
        }
        nextRow -= batch.rowCount();
        if (count == 0) {
            return null;
        }
        List<Vector> columns = new ArrayList<>();
        for (int index = 0; index < outputs.size(); index++) {
            columns.add(outputs.get(index).gather(batch.getColumn(node.outputs().get(index)), rows, count));
        }
        return new Batch(count, columns);
    }
}
