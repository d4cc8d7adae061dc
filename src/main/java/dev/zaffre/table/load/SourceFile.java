package dev.zaffre.table.load;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.storage.conversion.ColumnStatistics;
import dev.zaffre.storage.conversion.ConvertedSplit;
import dev.zaffre.storage.conversion.SplitStream;
import dev.zaffre.storage.conversion.VerifyingSource;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.file.MetadataCache;
import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.storage.file.Partitions;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.parquet.ParquetFile;
import dev.zaffre.storage.scan.FileColumns;
import dev.zaffre.storage.segment.ByteSource;
import dev.zaffre.storage.statistics.StatisticsUnion;
import dev.zaffre.table.metadata.DurationUnits.ColumnUnit;
import dev.zaffre.table.metadata.SchemaMerger;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One Parquet file of a {@link SourceTable}.
 *
 * @param columnNames every column of the Parquet file, in its order; {@code index} lacks those of an unsupported type
 * @param sourceIndex the index of the Parquet file among the files of its table
 */
public record SourceFile(
        Path path,
        DataFile file,
        Supplier<FileIndex> cachedIndex,
        List<String> columnNames,
        int sourceIndex,
        List<ColumnUnit> durationUnits) {

    /** Reads the whole Parquet file, to verify its page CRCs and to compute its checksums. */
    static SourceFile open(SourceLocation location, int sourceIndex) {
        Path path = SourceLocation.parsePath(location.path());
        String name = location.name();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment content = ParquetFile.mapFile(path, arena);
            DataFile unnamed = hashContent(content);
            if (!formatHash(unnamed).equals(location.contentHash())) {
                throw new IOException("it changed during the load");
            }
            ParquetFile parquet = ParquetFile.parse(content);
            long id = HexFormat.fromHexDigitsToLong(ContentHash.compute(name + '\0' + location.contentHash()), 0, 16);
            FileIndex index = new FileIndex(
                    new DataFile(id, name, unnamed.size(), unnamed.blockChecksums()), parquet.layout(), null, null);
            List<ColumnUnit> units = parquet.durationUnits().entrySet().stream()
                    .map(column -> new ColumnUnit(column.getKey(), column.getValue(), name))
                    .toList();
            return new SourceFile(path, index.file(), compressIndex(index), parquet.columnNames(), sourceIndex, units);
        } catch (IOException | RuntimeException | InternalError e) {
            throw DataFile.createReadError(name, e);
        }
    }

    /** Returns the checksums of {@code content}, with an id that is independent of its file's name. */
    static DataFile hashContent(MemorySegment content) {
        return DataFile.compute("", content);
    }

    /** Returns the {@link SourceLocation#contentHash} for a result of {@link #hashContent}. */
    static String formatHash(DataFile unnamed) {
        return HexFormat.of().toHexDigits(unnamed.id());
    }

    public FileIndex index() {
        FileIndex index = cachedIndex.get();
        return new FileIndex(file, index.layout(), index.segment(), index.statistics());
    }

    /** Returns the stored columns, followed by the partition columns that they do not hide. */
    SchemaMerger.FileSchema describeSchema(Map<String, Type> partitionTypes) {
        Map<String, @Nullable Type> types = new LinkedHashMap<>();
        columnNames.forEach(name -> types.put(name, null));
        index().listColumns().forEach(column -> types.put(column.name(), column.type()));
        for (String name : Partitions.parseValues(file().name()).keySet()) {
            if (ColumnNames.findName(columnNames, name).isEmpty()) {
                types.put(name, partitionTypes.get(name));
            }
        }
        return new SchemaMerger.FileSchema(types, _ -> file().name(), this::computeStatistics);
    }

    /** Throws INVALID_VALUE unless a load can convert every value of {@code column} to its type. */
    public void verifyConversion(Column column) {
        FileIndex index = index();
        try {
            var _ = ByteSource.readFile(path, source -> {
                SplitStream.of(
                                index.getSplitCount(),
                                (splitIndex, memory) -> ConvertedSplit.readParquetSplit(
                                        index,
                                        splitIndex,
                                        List.of(column),
                                        new VerifyingSource(file, source),
                                        () -> 0,
                                        memory))
                        .forEachBatch(_ -> {});
                return true;
            });
        } catch (IOException e) {
            throw DataFile.createReadError(file.name(), e);
        }
    }

    List<Vector> readSplit(int splitIndex, List<Column> columns, MemoryContext memory) {
        try {
            return ByteSource.readFile(
                            path, source -> new FileColumns(index(), source).readSplit(splitIndex, columns, memory))
                    .columns();
        } catch (IOException | RuntimeException e) {
            throw DataFile.createReadError(file.name(), e);
        }
    }

    private static Supplier<FileIndex> compressIndex(FileIndex index) {
        try {
            return cacheIndex(index, MetadataCodec.encode(index));
        } catch (IOException e) {
            throw DataFile.createReadError(index.file().name(), e);
        }
    }

    private static Supplier<FileIndex> cacheIndex(FileIndex index, byte[] encoded) {
        String name = index.file().name();
        return MetadataCache.FILE_INDEXES.register(index, () -> {
            try {
                return MetadataCodec.decode(encoded, FileIndex.class);
            } catch (IOException e) {
                throw DataFile.createReadError(name, e);
            }
        });
    }

    /** Reads the column of a Parquet file, because its own statistics are not verified. */
    public ChunkStatistics computeStatistics(Column column) {
        FileIndex index = index();
        List<ChunkStatistics> splits = new ArrayList<>();
        for (int splitIndex = 0; splitIndex < index.getSplitCount(); splitIndex++) {
            try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
                splits.add(ColumnStatistics.compute(
                        readSplit(splitIndex, List.of(column), memory).getFirst(), index.getRowCount(splitIndex)));
            }
        }
        return StatisticsUnion.compute(column.type(), splits);
    }
}
