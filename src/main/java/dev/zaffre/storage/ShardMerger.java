package dev.zaffre.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.manifest.CopySets;
import dev.zaffre.storage.manifest.Manifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes one table of the files that workers imported from their own machines. Files with the same name and content are
 * copies of one file, so a directory that every worker sees, or has generated in full, is imported once.
 */
final class ShardMerger {
    private final List<String> workerIds;
    private final List<Manifest> shards;
    private final Map<Long, Manifest.Entry> entriesByFileId = new LinkedHashMap<>();
    private final Map<Long, List<Integer>> shardIndexesByFileId = new HashMap<>();

    /** Each of {@code shards} is from the worker at the same index. */
    ShardMerger(List<String> workerIds, List<Manifest> shards) {
        this.workerIds = workerIds;
        this.shards = shards;
        for (int index = 0; index < shards.size(); index++) {
            Manifest shard = shards.get(index);
            SourceTable.checkSameColumns(
                    describeShard(0), collectTypes(shards.getFirst()), describeShard(index), collectTypes(shard));
            for (Manifest.Entry entry : shard.entries()) {
                entriesByFileId.putIfAbsent(entry.fileId(), entry);
                shardIndexesByFileId
                        .computeIfAbsent(entry.fileId(), _ -> new ArrayList<>())
                        .add(index);
            }
        }
    }

    /** Throws if one of {@code expectedIds} has no shard, unless several workers all see the same files. */
    void requireEveryShard(Set<String> expectedIds) {
        Set<String> absentIds = new TreeSet<>(Sets.difference(expectedIds, Set.copyOf(workerIds)));
        boolean isSharedDirectory = shards.size() > 1
                && shards.stream().allMatch(shard -> shard.entries().size() == entriesByFileId.size());
        if (!absentIds.isEmpty() && !isSharedDirectory) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "The table would lack the files on the absent workers " + absentIds
                            + ". Start or drain them first");
        }
    }

    /** Returns the manifest without its sample. The first worker of each file is one that has imported it. */
    Manifest mergeShards(CopySets ring, int replicaCount) {
        List<Manifest.Entry> entries = assignWorkers(ring, replicaCount);
        long rowCount = entries.stream()
                .flatMap(entry -> entry.splitRowCounts().stream())
                .mapToLong(Integer::longValue)
                .sum();
        TableSchema first = shards.getFirst().schema();
        List<TableColumn> columns = first.columns().stream()
                .map(column -> mergeColumn(column, entries, rowCount))
                .toList();
        TableSchema schema = new TableSchema(first.name(), Manifest.computeVersion(entries), columns, rowCount, null);
        return Manifest.of(schema, replicaCount, entries);
    }

    /**
     * Counts each worker's files from its last one. The last files of all shards, which have the recent dates, then get
     * the same rotation, so that every worker has the same number of copies of them.
     */
    private List<Manifest.Entry> assignWorkers(CopySets ring, int replicaCount) {
        int[] fileCounts = new int[workerIds.size()];
        List<Manifest.Entry> entries = new ArrayList<>();
        for (Manifest.Entry entry : List.copyOf(entriesByFileId.values()).reversed()) {
            List<Integer> shardIndexes = requireNonNull(shardIndexesByFileId.get(entry.fileId()));
            int sourceIndex = shardIndexes.get(entries.size() % shardIndexes.size());
            entries.add(entry.withWorkerIds(
                    ring.selectWorkers(workerIds.get(sourceIndex), fileCounts[sourceIndex]++, replicaCount)));
        }
        return List.copyOf(entries.reversed());
    }

    /** A column that is nearly unique in the first shard grows with the rows; any other has the same values in each. */
    private TableColumn mergeColumn(TableColumn first, List<Manifest.Entry> entries, long rowCount) {
        Type type = first.type();
        if (type == null) {
            return first;
        }
        double uniqueness = (double) first.distinctCount()
                / Math.max(1, shards.getFirst().schema().rowCount());
        long distinctCount = uniqueness > 0.5
                ? (long) (uniqueness * rowCount)
                : shards.stream()
                        .flatMap(shard -> shard.schema().columns().stream())
                        .filter(column -> column.name().equals(first.name()))
                        .mapToLong(TableColumn::distinctCount)
                        .max()
                        .orElseThrow();
        return ColumnEstimator.createColumn(
                new Column(first.name(), type), entries, distinctCount, first.averageSize());
    }

    private String describeShard(int index) {
        return shards.get(index).entries().getFirst().name() + " on " + workerIds.get(index);
    }

    private static Map<String, @Nullable Type> collectTypes(Manifest shard) {
        Map<String, @Nullable Type> types = new LinkedHashMap<>();
        shard.schema().columns().forEach(column -> types.put(column.name(), column.type()));
        return types;
    }
}
