package dev.zaffre.storage;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.conversion.ParquetConverter;
import dev.zaffre.storage.manifest.DataFile;
import dev.zaffre.storage.manifest.FileIndex;
import dev.zaffre.storage.parquet.ParquetFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;

/**
 * One file of a {@link SourceTable}: a Parquet file, or the segment file that it has been converted to.
 *
 * @param columnNames every column of the Parquet file, in its order; {@code index} lacks those of an unsupported type
 */
record SourceFile(Path path, FileIndex index, List<String> columnNames) {
    /** Reads the whole Parquet file, to verify its page CRCs and to compute its checksums. */
    static SourceFile open(Path path, String name) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment content = ParquetFile.mapFile(path, arena);
            ParquetFile parquet = ParquetFile.parse(content);
            FileIndex index = new FileIndex(DataFile.compute(name, content), parquet.layout(), null, null);
            return new SourceFile(path, index, parquet.columnNames());
        } catch (IOException | RuntimeException e) {
            throw DataFile.createReadError(name, e);
        }
    }

    DataFile file() {
        return index.file();
    }

    /** Writes the rows of this Parquet file to a new segment file at {@code target}. */
    SourceFile convert(List<String> clusteringKey, Path target) throws IOException {
        return new SourceFile(target, ParquetConverter.convertFile(path, index, clusteringKey, target), columnNames);
    }

    /** Copies the file to the empty {@code target}. */
    void writeContent(FileChannel target) throws IOException {
        try (FileChannel source = FileChannel.open(path)) {
            while (target.position() < file().size()) {
                if (source.transferTo(target.position(), file().size() - target.position(), target) == 0) {
                    throw new IOException(path + " was truncated during the import");
                }
            }
        }
    }

    List<Vector> readSplit(int splitIndex, List<Column> columns, MemoryContext memory) {
        return ParquetConverter.readSplit(path, index, splitIndex, columns, memory)
                .columns();
    }
}
