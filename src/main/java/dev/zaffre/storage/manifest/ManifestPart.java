package dev.zaffre.storage.manifest;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.storage.parquet.ChunkStatistics;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive files of a {@link Manifest}, which are stored as one blob.
 *
 * @param statistics the union of those of {@code entries}
 * @param blobId present if the part was read from that blob
 */
public record ManifestPart(
        List<Manifest.Entry> entries,
        Map<String, ChunkStatistics> statistics,
        @Nullable String blobId) {
    public static final int MAX_ENTRY_COUNT = 1_024;

    /** Returns the fewest parts that have {@code entries}, which are files of a table with {@code columns}. */
    public static List<ManifestPart> partitionEntries(List<Manifest.Entry> entries, List<Column> columns) {
        return Lists.partition(entries, MAX_ENTRY_COUNT).stream()
                .map(partEntries -> new ManifestPart(
                        List.copyOf(partEntries),
                        StatisticsUnion.computeAll(columns, Lists.transform(partEntries, Manifest.Entry::statistics)),
                        null))
                .toList();
    }
}
