package dev.zaffre.execution;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.LiteralRows;
import dev.zaffre.plan.PlanNode;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs {@link PlanNode.Values}. */
public final class ValuesOperator implements SourceOperator {
    private final Iterator<List<Literal>> rows;
    private final Iterator<byte[]> frames;
    private final List<Type> types;
    private final MemoryContext memory;
    private final BatchBuilder builder;
    private final int batchSize;
    private @Nullable BatchDecoder decoder;
    private Buffer frame = Buffer.EMPTY;
    private int frameRowCount;
    private int nextFrameRow;

    public ValuesOperator(PlanNode.Values node, OperatorContext context) {
        rows = node.rows().iterator();
        frames = node.frames().iterator();
        types = node.types();
        memory = context.getMemory();
        builder = new BatchBuilder(types, memory);
        batchSize = context.getBatchSize();
    }

    @Override
    public Batch getOutput() {
        if (rows.hasNext() || isFinished()) {
            return LiteralRows.readBatch(rows, builder, batchSize);
        }
        if (decoder == null) {
            decoder = new BatchDecoder(types, memory);
        }
        if (nextFrameRow == frameRowCount) {
            frame = LiteralRows.decompressFrame(frames.next(), frame, memory);
            frameRowCount = decoder.open(frame.slice(0, BatchDecoder.getFrameSize(frame)));
            nextFrameRow = 0;
        }
        int rowCount = Math.min(batchSize, frameRowCount - nextFrameRow);
        nextFrameRow += rowCount;
        return decoder.decodeRange(nextFrameRow - rowCount, rowCount);
    }

    @Override
    public boolean isFinished() {
        return !rows.hasNext() && !frames.hasNext() && nextFrameRow == frameRowCount;
    }
}
