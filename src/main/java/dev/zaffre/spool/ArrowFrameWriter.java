package dev.zaffre.spool;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Converts encoded frames to frames that hold a ready-to-send Arrow message. */
final class ArrowFrameWriter {
    private static final int MAX_ROW_COUNT = 4096;

    private ArrowFrameWriter() {}

    static void convertFrame(Buffer frame, List<Type> types, MemoryContext memory, Consumer<Buffer> consumer) {
        BatchDecoder decoder = new BatchDecoder(types, memory);
        ArrowPageEncoder encoder = new ArrowPageEncoder(
                types.stream().map(type -> new Column("", type)).toList());
        Buffer target = Buffer.EMPTY;
        int rowCount = decoder.open(frame);
        for (int row = 0; row < rowCount; row += MAX_ROW_COUNT) {
            Batch batch = decoder.decodeRange(row, Math.min(MAX_ROW_COUNT, rowCount - row));
            target = memory.grow(
                    target, BatchDecoder.HEADER_SIZE + encoder.getMaxEncodedSize(batch) + ArrowFrames.PADDING);
            long endAddress = encoder.encodeBatch(batch, target.address() + BatchDecoder.HEADER_SIZE);
            int size = (int) (endAddress - target.address()) + ArrowFrames.PADDING;
            target.setInt(0, size);
            target.setInt(2, batch.rowCount());
            target.setInt(3, types.size());
            CRC32C checksum = new CRC32C();
            checksum.update(target.slice(8, size - 8).asByteBuffer());
            target.setInt(1, (int) checksum.getValue());
            consumer.accept(target);
        }
    }
}
