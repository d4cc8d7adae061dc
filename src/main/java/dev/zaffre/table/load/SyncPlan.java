package dev.zaffre.table.load;

import com.google.common.base.Preconditions;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.storage.statistics.StatisticsUnion;
import dev.zaffre.table.load.SyncState.SyncedFile;
import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.metadata.Manifest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The stored files that a synchronization removes, and the source files whose rows stay. A stored file does not know the source of each
 * row, so it is removed whole, and its other sources are loaded again, which in turn removes their other stored files.
 */
record SyncPlan(List<Manifest.Entry> removedEntries, List<SyncedFile> keptFiles) {
    /** {@code files} are those that {@code table} has, and {@code isKept} tells which of them the source still has. */
    static SyncPlan createPlan(
            Manifest table, List<SyncedFile> files, List<Column> boundedColumns, Predicate<SyncedFile> isKept) {
        NavigableMap<Long, SyncedFile> kept = new TreeMap<>();
        NavigableMap<Long, SyncedFile> pending = new TreeMap<>();
        files.forEach(file -> (isKept.test(file) ? kept : pending).put(file.number(), file));
        Map<Long, Manifest.Entry> removed = new LinkedHashMap<>();
        while (!pending.isEmpty()) {
            NavigableMap<Long, SyncedFile> sources = new TreeMap<>(pending);
            pending.clear();
            List<Manifest.Entry> entries = table.parts().stream()
                    .filter(part ->
                            streamSources(part.lineage(), sources).findAny().isPresent())
                    .flatMap(part -> part.entries().stream())
                    .filter(entry -> !removed.containsKey(entry.fileId())
                            && streamSources(entry, sources, boundedColumns)
                                    .findAny()
                                    .isPresent())
                    .toList();
            for (Manifest.Entry entry : entries) {
                removed.put(entry.fileId(), entry);
                for (SyncedFile file :
                        streamSources(entry, kept, boundedColumns).toList()) {
                    pending.put(file.number(), file);
                    kept.remove(file.number());
                }
            }
        }
        long keptRowCount =
                kept.values().stream().mapToLong(SyncedFile::rowCount).sum();
        long remainingRowCount = table.schema().rowCount() - Manifest.countRows(removed.values());
        Preconditions.checkState(
                keptRowCount == remainingRowCount,
                "A synchronization would keep %s rows of files that have %s",
                remainingRowCount,
                keptRowCount);
        return new SyncPlan(List.copyOf(removed.values()), List.copyOf(kept.values()));
    }

    private static Stream<SyncedFile> streamSources(Lineage lineage, NavigableMap<Long, SyncedFile> files) {
        return files.subMap(lineage.start(), lineage.end()).values().stream()
                .filter(file -> file.rowCount() > 0 && lineage.contains(file.number()));
    }

    /** The lineage of a shuffled file has all inputs of its batch, so the bounds tell those of its own partitions from the others. */
    private static Stream<SyncedFile> streamSources(
            Manifest.Entry entry, NavigableMap<Long, SyncedFile> files, List<Column> boundedColumns) {
        return streamSources(entry.lineage(), files)
                .filter(file -> IntStream.range(0, boundedColumns.size())
                        .allMatch(index -> mayOverlap(
                                boundedColumns.get(index).type(),
                                file.bounds().get(index),
                                entry.statistics()
                                        .getOrDefault(boundedColumns.get(index).name(), ChunkStatistics.UNKNOWN))));
    }

    private static boolean mayOverlap(Type type, ChunkStatistics left, ChunkStatistics right) {
        return (left.mayHaveNulls() && right.mayHaveNulls())
                || (left.mayHaveValues()
                        && right.mayHaveValues()
                        && !StatisticsUnion.areDisjoint(type, removeNulls(left), removeNulls(right)));
    }

    private static ChunkStatistics removeNulls(ChunkStatistics bounds) {
        return new ChunkStatistics(
                bounds.minimum(), bounds.maximum(), /* mayHaveNulls= */ false, /* mayHaveValues= */ true);
    }
}
