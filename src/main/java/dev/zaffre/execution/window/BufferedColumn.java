package dev.zaffre.execution.window;

import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import java.util.ArrayList;
import java.util.List;

/** One column of a {@link PartitionBuffer}. Its strings are flat. */
final class BufferedColumn {
    private static final long MAX_CHUNK_SIZE = 256 << 20;

    private final Type type;
    private final long valueSize;
    private final SpillableMemory memory;
    private final ScratchVector decodedStrings;
    private final List<Buffer> fullChunks = new ArrayList<>();
    private Buffer values = Buffer.EMPTY;
    private Buffer nulls = Buffer.EMPTY;
    private boolean hasNulls;

    /** Receives the bytes of new strings, from {@link #chunkOffset} on. */
    private Buffer chunk = Buffer.EMPTY;

    private long chunkOffset;

    BufferedColumn(ScratchVector decodedStrings, SpillableMemory memory) {
        this.decodedStrings = decodedStrings;
        this.memory = memory;
        type = decodedStrings.getType();
        valueSize = (long) Long.BYTES * type.getLayout().getWordCount();
    }

    void growTo(int rowCapacity) {
        values = memory.grow(values, valueSize * rowCapacity);
        nulls = memory.grow(nulls, rowCapacity);
    }

    /** Returns the size of the chunk that {@link #append} allocates for {@code count} rows of {@code source}; 0 for none. */
    long computeNewChunkSize(Vector source, int count) {
        if (!hasBorrowedBytes(source)) {
            return 0;
        }
        long byteCount = source.sumStringLengths(count) + 1;
        return chunkOffset + byteCount <= chunk.size()
                ? 0
                : Math.max(byteCount, Math.min(2 * chunk.size(), MAX_CHUNK_SIZE));
    }

    /** Copies {@code count} rows of {@code source} to the rows from {@code firstRow} on. */
    void append(Vector source, int firstRow, int count) {
        long newChunkSize = computeNewChunkSize(source, count);
        if (newChunkSize > 0) {
            fullChunks.add(chunk);
            chunk = memory.allocate(newChunkSize);
            chunkOffset = 0;
        }
        Buffer newValues = decodedStrings.flatten(source, count).values();
        if (hasBorrowedBytes(source)) {
            newValues = decodedStrings.prepareValues(count);
            source.values().copyTo(0, newValues, 0, count * valueSize);
            Buffer bytes = chunk.slice(chunkOffset, source.sumStringLengths(count));
            memory.copyStrings(newValues, count, bytes.address());
            chunkOffset += bytes.size();
        }
        writeRange(newValues, values.slice(firstRow * valueSize, count * valueSize));
        Buffer newNulls = source.nulls();
        hasNulls |= newNulls != null;
        if (newNulls == null) {
            newNulls = decodedStrings.prepareNulls(count).slice(0, count);
            newNulls.fill((byte) 0);
        }
        writeRange(newNulls, nulls.slice(firstRow, count));
    }

    Vector getVector() {
        return new Vector(type, values, hasNulls ? nulls : null, null);
    }

    /** Invalidates the rows, and keeps their capacity. */
    void clear() {
        fullChunks.forEach(memory::free);
        fullChunks.clear();
        chunkOffset = 0;
        hasNulls = false;
    }

    private void writeRange(Buffer source, Buffer target) {
        memory.copyBytes(source.slice(0, target.size()).address(), target.address(), target.size());
    }

    private static boolean hasBorrowedBytes(Vector source) {
        return source.getLayout() == Layout.STRING && source.dictionary() == null;
    }
}
