package dev.zaffre.plan;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.Expression.Literal;
import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/** Converts rows of literals to batches, and to the compressed frames of {@link PlanNode.Values}. */
public final class LiteralRows {
    private static final int FRAME_ROW_COUNT = 4_096;

    private LiteralRows() {}

    /** Returns the next of {@code rows}, in the memory of {@code builder}. */
    public static Batch readBatch(Iterator<List<Literal>> rows, BatchBuilder builder, int maxRowCount) {
        builder.reset();
        while (rows.hasNext() && builder.getRowCount() < maxRowCount && builder.getByteCount() < Batch.MAX_BYTE_COUNT) {
            builder.appendJavaRow(rows.next().stream().map(Literal::getValue).toList());
        }
        return builder.build(Batch.NO_SOURCE);
    }

    /** Charges the frames to the {@link PlanningBudget}. */
    public static List<byte[]> compressRows(List<Type> types, Iterator<List<Literal>> rows) {
        List<byte[]> frames = new ArrayList<>();
        ZstdCompressor compressor = ZstdCompressor.create();
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            BatchBuilder builder = new BatchBuilder(types, memory);
            BatchEncoder encoder = new BatchEncoder(memory);
            Buffer frame = Buffer.EMPTY;
            while (rows.hasNext()) {
                Batch batch = readBatch(rows, builder, FRAME_ROW_COUNT);
                frame = memory.grow(frame, BatchEncoder.getMaxEncodedSize(batch));
                int frameSize = encoder.encode(batch, frame);
                byte[] bytes = new byte[compressor.maxCompressedLength(frameSize)];
                int size = compressor.compress(frame.slice(0, frameSize).asSegment(), MemorySegment.ofArray(bytes));
                PlanningBudget.chargeEncodedBytes(size);
                frames.add(Arrays.copyOf(bytes, size));
            }
        }
        return frames;
    }

    /** Returns {@code target}, or its larger replacement in {@code memory}, which starts with the frame. */
    public static Buffer decompressFrame(byte[] bytes, Buffer target, MemoryContext memory) {
        ZstdDecompressor decompressor = ZstdDecompressor.create();
        Buffer frame = memory.grow(target, decompressor.getDecompressedSize(bytes, 0, bytes.length));
        decompressor.decompress(MemorySegment.ofArray(bytes), frame.asSegment());
        return frame;
    }
}
