package dev.zaffre.storage.conversion;

import dev.zaffre.columnar.Batch;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The splits of an open file, in order. Its methods block. Not thread-safe. */
public interface SplitStream extends AutoCloseable {
    /** Reads one split of a file. */
    interface SplitReader {
        SourceSplit readSplit(int splitIndex, MemoryContext memory) throws IOException;
    }

    /** Returns the next split, which may have no rows and which {@code memory} owns, or null after the last. */
    @Nullable
    SourceSplit readNextSplit(MemoryContext memory) throws IOException;

    @Override
    default void close() {}

    /** Passes each remaining split that has rows to {@code consumer}, outside any query's memory. */
    default void forEachBatch(Consumer<Batch> consumer) throws IOException {
        while (true) {
            try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
                SourceSplit split = readNextSplit(memory);
                if (split == null) {
                    return;
                }
                int rowCount = split.getRowCount();
                if (rowCount > 0) {
                    consumer.accept(new Batch(
                            rowCount,
                            IntStream.range(0, split.getColumnCount())
                                    .mapToObj(index -> split.decodeColumn(index, 0, rowCount, memory))
                                    .toList()));
                }
            }
        }
    }

    static SplitStream of(int splitCount, SplitReader reader) {
        AtomicInteger nextIndex = new AtomicInteger();
        return memory -> nextIndex.get() == splitCount ? null : reader.readSplit(nextIndex.getAndIncrement(), memory);
    }
}
