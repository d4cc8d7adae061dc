package dev.zaffre.storage.scan;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.RowIds;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.file.LocalFile;
import dev.zaffre.storage.segment.ByteSource;
import dev.zaffre.storage.segment.Chunk;
import dev.zaffre.storage.segment.ChunkEncoder;
import dev.zaffre.storage.segment.SegmentLayout.StoredChunk;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Loads a column of the table. One that a file has in Parquet or in another type is converted on an I/O thread. */
final class StoredLoad extends ColumnLoad {
    private @Nullable CompletableFuture<Chunk> read;

    StoredLoad(SplitLoad load, ScanColumn column) {
        super(load, column);
    }

    @Override
    boolean advanceLoad(boolean whole) {
        if (read == null) {
            if (takeCachedChunk()) {
                return true;
            }
            read = startRead(whole);
        }
        if (!read.isDone()) {
            return false;
        }
        if (read.isCompletedExceptionally()) {
            throw DataFile.createReadError(load.getSplit().file().getFile().name(), read.exceptionNow());
        }
        acceptChunk(read.resultNow());
        read = null;
        return true;
    }

    @Override
    @Nullable
    Dictionary getDictionary(Chunk chunk) {
        return chunk.hasDictionary() ? load.getDictionary(column.column()) : null;
    }

    private CompletableFuture<Chunk> startRead(boolean whole) {
        ScanSplit split = load.getSplit();
        LocalFile file = split.file();
        StoredChunk stored = split.findStoredChunk(column.column());
        if (stored != null) {
            ByteSource.Reader<Chunk> reader = createReader(stored.extent(), whole);
            try {
                return CompletableFuture.completedFuture(load.getPageCache().readFile(file.getPath(), reader));
            } catch (IOException _) {
                // The blocking read also decides whether the copy is damaged.
                ByteSource.Reader<Chunk> diskReader = convertToDiskReader(stored.extent(), reader);
                return load.runIo(() -> file.read(diskReader));
            }
        }
        if (file.getIndex().findStoredColumn(split.indexInFile(), column.column()) < 0
                && !column.column().equals(RowIds.ROW_INDEX)) {
            return CompletableFuture.completedFuture(FileColumns.createConstant(
                    file.getIndex(), split.indexInFile(), column.column(), reserveMemory(true, 0)));
        }
        MemoryContext chunkMemory = reserveMemory(true, 8L * split.getRowCount());
        MemoryContext vectorMemory = load.getMemory().createChild();
        return load.runIo(() -> {
            try (vectorMemory) {
                Vector vector = file.read(source -> new FileColumns(file.getIndex(), source)
                        .readColumn(split.indexInFile(), column.column(), vectorMemory));
                return ChunkEncoder.encode(vector, split.getRowCount(), vectorMemory)
                        .copyTo(chunkMemory);
            }
        });
    }
}
