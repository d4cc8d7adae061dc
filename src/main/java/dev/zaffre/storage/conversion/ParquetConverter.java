package dev.zaffre.storage.conversion;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.storage.manifest.DataFile;
import dev.zaffre.storage.manifest.FileIndex;
import dev.zaffre.storage.scan.FileColumns;
import dev.zaffre.storage.segment.ByteSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Semaphore;

/** Converts a Parquet file to a segment file with the same splits, unless they are too large. Thread-safe. */
public final class ParquetConverter {
    /** The off-heap memory of a process's conversions together. A larger conversion runs alone. */
    private static final int MEMORY_LIMIT_MEGABYTES =
            (int) (Runtime.getRuntime().maxMemory() >> 20) / 2;

    private static final Semaphore FREE_MEGABYTES = new Semaphore(MEMORY_LIMIT_MEGABYTES, true);

    private ParquetConverter() {}

    /** Writes the new file {@code target}, and returns its index. It has the name and the supported columns of {@code source}. */
    public static FileIndex convertFile(Path source, FileIndex index, List<String> clusteringKey, Path target)
            throws IOException {
        int megabytes = Math.clamp(estimateMemory(index, !clusteringKey.isEmpty()) >> 20, 1, MEMORY_LIMIT_MEGABYTES);
        FREE_MEGABYTES.acquireUninterruptibly(megabytes);
        try (SegmentWriter writer = new SegmentWriter(target, index.listColumns(), clusteringKey)) {
            for (int splitIndex = 0; splitIndex < index.getSplitCount(); splitIndex++) {
                try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
                    Batch rows = readSplit(source, index, splitIndex, index.listColumns(), memory);
                    ValueValidator.requireValidValues(
                            rows, index.listColumns(), index.file().name());
                    writer.writeRows(rows);
                }
            }
            return writer.finishFile(index.file().name());
        } finally {
            FREE_MEGABYTES.release(megabytes);
        }
    }

    /** Returns a split of the file at {@code path}. Any failure is a ZaffreException that names the file. */
    public static Batch readSplit(
            Path path, FileIndex index, int splitIndex, List<Column> columns, MemoryContext memory) {
        try {
            return ByteSource.readFile(
                    path, source -> new FileColumns(index, source).readSplit(splitIndex, columns, memory));
        } catch (IOException | RuntimeException e) {
            throw DataFile.createReadError(index.file().name(), e);
        }
    }

    private static long estimateMemory(FileIndex index, boolean isSorted) {
        LongSummaryStatistics splitSizes = requireNonNull(index.layout()).splits().stream()
                .mapToLong(split -> split.chunks().stream()
                        .mapToLong(chunk -> 8L * split.rowCount() + 2 * chunk.uncompressedSize())
                        .sum())
                .summaryStatistics();
        return Math.max(0, splitSizes.getMax())
                + (isSorted ? Math.min(splitSizes.getSum(), SegmentWriter.MAX_RUN_SIZE) : 0);
    }
}
