package dev.zaffre.storage;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.storage.conversion.ColumnStatistics;
import dev.zaffre.storage.conversion.ParquetConverter;
import dev.zaffre.storage.manifest.DataFile;
import dev.zaffre.storage.manifest.DurationUnits.ColumnUnit;
import dev.zaffre.storage.manifest.FileIndex;
import dev.zaffre.storage.manifest.FileSample;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.storage.manifest.Partitions;
import dev.zaffre.storage.manifest.SchemaMerger;
import dev.zaffre.storage.manifest.StatisticsUnion;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.parquet.ParquetFile;
import dev.zaffre.storage.parquet.ParquetLayout;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One file of a {@link SourceTable}: a Parquet file, or the segment file that it has been converted to.
 *
 * @param columnNames every column of the Parquet file, in its order; {@code index} lacks those of an unsupported type
 * @param sourceFileId the id of the Parquet file
 */
record SourceFile(
        Path path, FileIndex index, List<String> columnNames, long sourceFileId, List<ColumnUnit> durationUnits) {
    /** Describes a segment file that was not converted from a Parquet file. */
    SourceFile(Path path, FileIndex index) {
        this(path, index, List.of(), 0, List.of());
    }

    /** Reads the whole Parquet file, to verify its page CRCs and to compute its checksums. */
    static SourceFile open(Path path, String name) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment content = ParquetFile.mapFile(path, arena);
            ParquetFile parquet = ParquetFile.parse(content);
            FileIndex index = new FileIndex(DataFile.compute(name, content), parquet.layout(), null, null);
            List<ColumnUnit> units = parquet.durationUnits().entrySet().stream()
                    .map(column -> new ColumnUnit(column.getKey(), column.getValue(), name))
                    .toList();
            return new SourceFile(
                    path, index, parquet.columnNames(), index.file().id(), units);
        } catch (IOException | RuntimeException e) {
            throw DataFile.createReadError(name, e);
        }
    }

    /** Returns the id that {@link #open} would give the file. */
    static long computeFileId(Path path, String name) {
        try (Arena arena = Arena.ofConfined()) {
            return DataFile.compute(name, ParquetFile.mapFile(path, arena)).id();
        } catch (IOException e) {
            throw DataFile.createReadError(name, e);
        }
    }

    DataFile file() {
        return index.file();
    }

    /** Writes the rows of this Parquet file to a new segment file at {@code target}. */
    SourceFile convert(List<String> clusteringKey, Path target) throws IOException {
        return new SourceFile(
                target,
                ParquetConverter.convertFile(path, index, clusteringKey, target),
                columnNames,
                sourceFileId,
                durationUnits);
    }

    /** Returns the same file under another id, unless {@code salt} is 0. */
    SourceFile withSalt(long salt) {
        DataFile salted =
                new DataFile(Hashing.combine(file().id(), salt), file().name(), file().size(), file().blockChecksums());
        return salt == 0
                ? this
                : new SourceFile(
                        path,
                        new FileIndex(salted, index.layout(), index.segment(), index.statistics()),
                        columnNames,
                        sourceFileId,
                        durationUnits);
    }

    /** Returns views of this Parquet file that each have consecutive splits with about {@code rowCount} rows, or more. */
    List<SourceFile> slice(long rowCount) {
        ParquetLayout layout = requireNonNull(index.layout());
        int splitCount = layout.splits().size();
        long sliceCount = Math.clamp(
                layout.splits().stream()
                                .mapToLong(ParquetLayout.SplitLayout::rowCount)
                                .sum()
                        / rowCount,
                1,
                Math.max(1, splitCount));
        return LongStream.range(0, sliceCount)
                .mapToObj(slice -> layout.splits().subList((int) (slice * splitCount / sliceCount), (int)
                        ((slice + 1) * splitCount / sliceCount)))
                .map(splits -> new SourceFile(
                        path,
                        new FileIndex(file(), new ParquetLayout(layout.columns(), splits), null, null),
                        columnNames,
                        sourceFileId,
                        durationUnits))
                .toList();
    }

    /** Returns the stored columns, followed by the partition columns that they do not hide. */
    SchemaMerger.FileSchema describeSchema(Map<String, Type> partitionTypes) {
        Map<String, @Nullable Type> types = new LinkedHashMap<>();
        columnNames.forEach(name -> types.put(name, null));
        index.listColumns().forEach(column -> types.put(column.name(), column.type()));
        for (String name : Partitions.parseValues(file().name()).keySet()) {
            if (SchemaMerger.findName(columnNames, name).isEmpty()) {
                types.put(name, partitionTypes.get(name));
            }
        }
        return new SchemaMerger.FileSchema(types, _ -> file().name(), this::computeStatistics);
    }

    /** Returns the file's entry in a table with {@code columns}, assigned to no worker. */
    Manifest.Entry createEntry(List<Column> columns, double samplingRate) {
        return FileSample.addSample(index.createEntry(columns), samplingRate, key -> index.sampleSplit(key, columns));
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

    /** Reads the column of a Parquet file, because its own statistics are not verified. */
    private ChunkStatistics computeStatistics(Column column) {
        List<ChunkStatistics> splits = new ArrayList<>();
        for (int splitIndex = 0; splitIndex < index.getSplitCount(); splitIndex++) {
            try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
                splits.add(
                        index.segment() != null
                                ? index.getStatistics(splitIndex, column)
                                : ColumnStatistics.compute(
                                        readSplit(splitIndex, List.of(column), memory)
                                                .getFirst(),
                                        index.getRowCount(splitIndex)));
            }
        }
        return StatisticsUnion.compute(column.type(), splits);
    }
}
