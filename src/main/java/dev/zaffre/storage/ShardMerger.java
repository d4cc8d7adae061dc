package dev.zaffre.storage;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.storage.manifest.RoundRobinPlacement;
import dev.zaffre.storage.manifest.ValueOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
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
                entriesByFileId.putIfAbsent(entry.file().id(), entry);
                shardIndexesByFileId
                        .computeIfAbsent(entry.file().id(), _ -> new ArrayList<>())
                        .add(index);
            }
        }
    }

    /** Returns the index of the worker that keeps its copy of a file, and that the other replicas copy it from. */
    int getSourceIndex(long fileId) {
        List<Integer> indexes = requireNonNull(shardIndexesByFileId.get(fileId));
        return indexes.get(Math.floorMod(fileId, indexes.size()));
    }

    Manifest merge(int replicaCount) {
        List<Manifest.Entry> entries = entriesByFileId.values().stream()
                .map(entry -> entry.withWorkerIds(RoundRobinPlacement.selectWorkers(
                        workerIds, getSourceIndex(entry.file().id()), replicaCount)))
                .toList();
        long rowCount = entries.stream()
                .flatMap(entry -> entry.splitRowCounts().stream())
                .mapToLong(Integer::longValue)
                .sum();
        TableSchema first = shards.getFirst().schema();
        List<TableColumn> columns = first.columns().stream()
                .map(column -> mergeColumn(column, rowCount))
                .toList();
        String version = Manifest.computeVersion(
                entries.stream().map(Manifest.Entry::file).toList());
        return new Manifest(new TableSchema(first.name(), version, columns, rowCount, null), replicaCount, entries);
    }

    /** A column that is nearly unique in the first shard grows with the rows; any other has the same values in each. */
    private TableColumn mergeColumn(TableColumn first, long rowCount) {
        List<TableColumn> parts = shards.stream()
                .flatMap(shard -> shard.schema().columns().stream())
                .filter(column -> column.name().equals(first.name()))
                .toList();
        Comparator<Object> order = ValueOrder::compare;
        Literal minimum = findBound(parts, TableColumn::minimum, order);
        Literal maximum = findBound(parts, TableColumn::maximum, order.reversed());
        double uniqueness = (double) first.distinctCount()
                / Math.max(1, shards.getFirst().schema().rowCount());
        long distinctCount = uniqueness > 0.5
                ? Math.min((long) (uniqueness * rowCount), ColumnEstimator.countValuesBetween(minimum, maximum))
                : parts.stream().mapToLong(TableColumn::distinctCount).max().orElse(0);
        return new TableColumn(first.name(), first.type(), distinctCount, first.averageSize(), minimum, maximum);
    }

    private static @Nullable Literal findBound(
            List<TableColumn> parts, Function<TableColumn, @Nullable Literal> getBound, Comparator<Object> order) {
        List<Literal> bounds = new ArrayList<>();
        for (TableColumn part : parts) {
            Literal bound = getBound.apply(part);
            if (bound == null) {
                return null;
            }
            bounds.add(bound);
        }
        bounds.sort(Comparator.comparing(bound -> requireNonNull(bound.getValue()), order));
        return bounds.getFirst();
    }

    private String describeShard(int index) {
        return shards.get(index).entries().getFirst().file().name() + " on " + workerIds.get(index);
    }

    private static Map<String, @Nullable Type> collectTypes(Manifest shard) {
        Map<String, @Nullable Type> types = new LinkedHashMap<>();
        shard.schema().columns().forEach(column -> types.put(column.name(), column.type()));
        return types;
    }
}
