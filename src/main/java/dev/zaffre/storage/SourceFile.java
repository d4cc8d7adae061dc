package dev.zaffre.storage;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.manifest.DataFile;
import dev.zaffre.storage.manifest.FileIndex;
import dev.zaffre.storage.manifest.Partitions;
import dev.zaffre.storage.parquet.ChunkDecoder;
import dev.zaffre.storage.parquet.ChunkLocation;
import dev.zaffre.storage.parquet.ChunkLocation.ByteRange;
import dev.zaffre.storage.parquet.DecodedChunk;
import dev.zaffre.storage.parquet.ParquetFile;
import dev.zaffre.storage.parquet.ParquetLayout;
import dev.zaffre.storage.parquet.ParquetLayout.SplitLayout;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** One Parquet file of a {@link SourceTable}. */
record SourceFile(Path path, DataFile file, ParquetFile parquet) {
    /** Reads the whole file, to verify its page CRCs and to compute its checksums. */
    static SourceFile open(Path path, String name, MemoryContext memory) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment content = ParquetFile.mapFile(path, arena);
            ParquetFile parquet = ParquetFile.parse(content, memory);
            return new SourceFile(path, DataFile.compute(name, content), parquet);
        } catch (IOException | RuntimeException e) {
            throw DataFile.createReadError(name, e);
        }
    }

    FileIndex getIndex() {
        return new FileIndex(file, parquet.layout(), parquet.statistics());
    }

    /** Copies the file to the empty {@code target}. */
    void writeContent(FileChannel target) throws IOException {
        try (FileChannel source = FileChannel.open(path)) {
            while (target.position() < file.size()) {
                if (source.transferTo(target.position(), file.size() - target.position(), target) == 0) {
                    throw new IOException(path + " was truncated during the import");
                }
            }
        }
    }

    List<Vector> readSplit(int splitIndex, List<Column> columns, MemoryContext memory) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment content = ParquetFile.mapFile(path, arena);
            List<Vector> vectors = new ArrayList<>();
            for (Column column : columns) {
                vectors.add(readChunk(content, parquet.layout().splits().get(splitIndex), column, memory));
            }
            return vectors;
        } catch (IOException | RuntimeException e) {
            throw DataFile.createReadError(file.name(), e);
        }
    }

    private Vector readChunk(MemorySegment content, SplitLayout split, Column column, MemoryContext memory)
            throws IOException {
        ParquetLayout layout = parquet.layout();
        int columnIndex = layout.findColumn(column.name());
        if (columnIndex < 0) {
            return Partitions.createVector(file.name(), column, split.rowCount(), null, memory);
        }
        ChunkLocation location = split.chunks().get(columnIndex);
        ChunkDecoder.Pages pages =
                new ChunkDecoder.Pages(slice(content, location.dictionaryPage()), slice(content, location.dataPages()));
        ChunkDecoder decoder =
                ChunkDecoder.create(layout.columns().get(columnIndex), location, split.rowCount(), pages, null, memory);
        DecodedChunk chunk = null;
        while (chunk == null) {
            chunk = decoder.decodeNextPage();
        }
        return chunk.vector();
    }

    private static MemorySegment slice(MemorySegment content, ByteRange range) {
        return content.asSlice(range.offset(), range.length());
    }
}
