package dev.zaffre.storage.statistics;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.CompressedRecords;
import dev.zaffre.storage.parquet.ChunkStatistics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statistics of a list of files, compressed for each column, so that a filter decodes only its own columns.
 *
 * @param sectionsByColumn by column name; a column that is absent is NULL in every row
 */
public record PackedStatistics(int fileCount, Map<String, byte[]> sectionsByColumn) {
    private static final int IS_PRESENT = 1;
    private static final int MAY_HAVE_NULLS = 2;
    private static final int MAY_HAVE_VALUES = 4;

    /** {@code bounds} has the minimum and the maximum of each file. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record Section(List<@Nullable String> bounds, byte[] flags) {
        @Nullable
        ChunkStatistics findStatistics(int fileIndex) {
            int bits = flags[fileIndex];
            return bits == 0
                    ? null
                    : new ChunkStatistics(
                            bounds.get(2 * fileIndex),
                            bounds.get(2 * fileIndex + 1),
                            (bits & MAY_HAVE_NULLS) != 0,
                            (bits & MAY_HAVE_VALUES) != 0);
        }
    }

    public PackedStatistics {
        sectionsByColumn = Map.copyOf(sectionsByColumn);
    }

    /** The keys of each of {@code files} are column names. */
    public static PackedStatistics packFiles(List<Map<String, ChunkStatistics>> files) {
        Set<String> names = new HashSet<>();
        files.forEach(file -> names.addAll(file.keySet()));
        return new PackedStatistics(files.size(), Maps.toMap(names, name -> packColumn(files, name)));
    }

    /** Returns the statistics of {@code column} in each file. */
    public List<ChunkStatistics> unpackColumn(Column column) {
        byte[] bytes = sectionsByColumn.get(column.name());
        if (bytes == null) {
            return Collections.nCopies(fileCount, ChunkStatistics.ALL_NULL);
        }
        Section section = CompressedRecords.decompressRecord(bytes, Section.class);
        return IntStream.range(0, fileCount)
                .mapToObj(index -> requireNonNullElse(section.findStatistics(index), ChunkStatistics.ALL_NULL))
                .toList();
    }

    /** The inverse of {@link #packFiles}. */
    public List<Map<String, ChunkStatistics>> unpackFiles() {
        List<Map<String, ChunkStatistics>> files = Stream.<Map<String, ChunkStatistics>>generate(HashMap::new)
                .limit(fileCount)
                .toList();
        sectionsByColumn.forEach((name, bytes) -> {
            Section section = CompressedRecords.decompressRecord(bytes, Section.class);
            for (int index = 0; index < fileCount; index++) {
                ChunkStatistics statistics = section.findStatistics(index);
                if (statistics != null) {
                    files.get(index).put(name, statistics);
                }
            }
        });
        return files.stream().map(Map::copyOf).toList();
    }

    private static byte[] packColumn(List<Map<String, ChunkStatistics>> files, String name) {
        Section section = new Section(new ArrayList<>(), new byte[files.size()]);
        for (int index = 0; index < files.size(); index++) {
            ChunkStatistics statistics = files.get(index).get(name);
            section.bounds().add(statistics == null ? null : statistics.minimum());
            section.bounds().add(statistics == null ? null : statistics.maximum());
            if (statistics != null) {
                section.flags()[index] = (byte) (IS_PRESENT
                        | (statistics.mayHaveNulls() ? MAY_HAVE_NULLS : 0)
                        | (statistics.mayHaveValues() ? MAY_HAVE_VALUES : 0));
            }
        }
        return CompressedRecords.compressRecord(section);
    }
}
