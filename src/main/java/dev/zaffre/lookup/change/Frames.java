package dev.zaffre.lookup.change;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/** Converts batches from and to the byte arrays that workers exchange about lookups. */
public final class Frames {
    private Frames() {}

    public static byte[] encodeBatch(Batch batch, MemoryContext memory) {
        Buffer frame = new BatchEncoder(memory).encode(batch);
        return NativeMemory.toArray(frame.address(), Math.toIntExact(frame.size()));
    }

    /** The result is valid until {@code memory} closes. */
    public static Batch decodeBatch(byte[] bytes, List<Type> types, MemoryContext memory) {
        return decodeBatch(MemorySegment.ofArray(bytes), types, memory);
    }

    public static Batch decodeBatch(MemorySegment bytes, List<Type> types, MemoryContext memory) {
        Buffer frame = memory.allocate(bytes.byteSize());
        frame.asSegment().copyFrom(bytes);
        BatchDecoder.verifyChecksum(frame);
        return new BatchDecoder(types, memory).decode(frame);
    }

    /** Decodes a batch with the layout of {@link LookupResult#rows}. */
    public static Batch decodeRows(byte[] bytes, List<Column> columns, MemoryContext memory) {
        List<Type> types = new ArrayList<>(Lists.transform(columns, Column::type));
        types.add(Type.INTEGER);
        return decodeBatch(bytes, types, memory);
    }
}
