package dev.zaffre.columnar;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.ByteArena;
import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reusable memory for one output column, overwritten for each batch. A kernel calls {@link #prepareValues}, and
 * {@link #prepareNulls} if needed, and wraps the buffers in a {@link Vector}. Memory is allocated on first use.
 */
public final class ScratchVector {
    private final Type type;
    private final MemoryContext memory;
    private final ByteArena stringBytes;
    private Buffer values = Buffer.EMPTY;
    private Buffer nulls = Buffer.EMPTY;

    public ScratchVector(Type type, MemoryContext memory) {
        this.type = type;
        this.memory = memory;
        this.stringBytes = new ByteArena(memory);
    }

    /** Returns one vector for each of {@code types}. */
    public static List<ScratchVector> createAll(List<Type> types, MemoryContext memory) {
        return types.stream().map(type -> new ScratchVector(type, memory)).toList();
    }

    /** Applies {@link #gather} to each column of {@code source}, with the vector at the same index of {@code targets}. */
    public static Batch gatherRows(List<ScratchVector> targets, Batch source, int[] rows, int count) {
        List<Vector> columns = new ArrayList<>();
        for (int index = 0; index < targets.size(); index++) {
            columns.add(targets.get(index).gather(source.getColumn(index), rows, count));
        }
        return new Batch(count, columns);
    }

    public MemoryContext getMemory() {
        return memory;
    }

    public Type getType() {
        return type;
    }

    /** Invalidates the previous values and strings, and returns uninitialized space for {@code rowCount} values. */
    public Buffer prepareValues(int rowCount) {
        stringBytes.reset();
        values = memory.grow(values, 8L * type.getLayout().getWordCount() * rowCount);
        return values;
    }

    /** Returns uninitialized space for {@code rowCount} null flags. */
    public Buffer prepareNulls(int rowCount) {
        nulls = memory.grow(nulls, rowCount);
        return nulls;
    }

    /** Returns the address of {@code byteCount} bytes that are valid until the next {@link #prepareValues}. */
    public long allocateStringBytes(long byteCount) {
        return stringBytes.allocate(byteCount);
    }

    /** Invalidates the previous values, and frees their memory. */
    public void release() {
        stringBytes.release();
        memory.free(values);
        memory.free(nulls);
        values = Buffer.EMPTY;
        nulls = Buffer.EMPTY;
    }

    /** Returns {@code source[rows[i]]} for each {@code i} below {@code count}. Strings still point into the source. */
    public Vector gather(Vector source, int[] rows, int count) {
        Gather.gatherValues(source.getWordCount(), source.values(), rows, count, prepareValues(count), 0);
        return new Vector(type, values, gatherNulls(source.nulls(), rows, count), source.dictionary());
    }

    /** Returns {@code source} without dictionary encoding. */
    public Vector flatten(Vector source, int rowCount) {
        Dictionary dictionary = source.dictionary();
        if (dictionary == null) {
            return source;
        }
        Gather.decodeCodes(dictionary, source.values(), rowCount, prepareValues(rowCount), 0);
        return new Vector(type, values, source.nulls(), null);
    }

    private @Nullable Buffer gatherNulls(@Nullable Buffer sourceNulls, int[] rows, int count) {
        if (sourceNulls == null) {
            return null;
        }
        Gather.gatherBytes(sourceNulls, rows, count, prepareNulls(count), 0);
        return nulls;
    }
}
