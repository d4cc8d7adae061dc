package dev.zaffre.table.write;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the columns by which cluster_join sorts to the rows of a write. It emits each row exactly once, whatever its matches.
 *
 * @param image the keys, followed by the added columns; queries share it
 * @param probeKeys the stored columns that equal the keys
 */
record DimensionJoin(ImageSpec.TableImage image, List<Integer> probeKeys) {
    /** Returns nothing unless one of {@code candidates} has all keys of {@code join} and a column of its order. */
    static @Nullable DimensionJoin resolve(
            TableProperties.ClusterJoin join, List<TableSchema> candidates, RowFilter rows) {
        if (candidates.isEmpty() || candidates.getFirst().failure() != null) {
            return null;
        }
        TableSchema dimension = candidates.getFirst();
        List<Column> columns = Manifest.listStoredColumns(dimension.columns());
        Map<Column, Integer> probeKeysByKey = new TreeMap<>(Comparator.comparingInt(columns::indexOf));
        for (String name : join.keys()) {
            Column key = ColumnNames.findColumn(columns, name).orElse(null);
            if (key == null
                    || !(rows.findColumn(name).orElse(null) instanceof ColumnReference probeKey)
                    || !areJoinable(key.type(), probeKey.type())) {
                return null;
            }
            probeKeysByKey.put(key, probeKey.index());
        }
        List<Column> imageColumns = Stream.concat(
                        probeKeysByKey.keySet().stream(),
                        join.order().stream()
                                .filter(TableProperties.OrderColumn::isJoined)
                                .flatMap(column -> ColumnNames.findColumn(columns, column.name()).stream()))
                .distinct()
                .toList();
        return imageColumns.size() == probeKeysByKey.size()
                ? null
                : new DimensionJoin(
                        new ImageSpec.TableImage(
                                0,
                                dimension.name(),
                                dimension.version(),
                                dimension.rowCount(),
                                imageColumns,
                                IntStream.range(0, probeKeysByKey.size())
                                        .boxed()
                                        .toList()),
                        List.copyOf(probeKeysByKey.values()));
    }

    /** Returns whether equal values of the two types have the same bits. */
    static boolean areJoinable(Type left, Type right) {
        return left.equals(right)
                || (left.isInteger() && right.isInteger())
                || (left.kind() == right.kind()
                        && left.getLayout() == right.getLayout()
                        && left.scale() == right.scale());
    }

    List<Column> listAddedColumns() {
        return image.columns().subList(probeKeys.size(), image.columns().size());
    }

    /** Returns the step that emits {@code input}, followed by {@link #listAddedColumns}. */
    PlanNode createStep(PlanNode input) {
        return createStep(
                input,
                JoinType.LEFT_ANY,
                IntStream.range(0, input.getOutputTypes().size()).boxed().toList());
    }

    PlanNode createStep(PlanNode input, JoinType joinType, List<Integer> probeOutputs) {
        return new PlanNode.BroadcastJoin(
                input,
                joinType,
                image.id(),
                image.columns().stream().map(Column::type).toList(),
                probeKeys,
                null,
                null,
                probeOutputs,
                IntStream.range(probeKeys.size(), image.columns().size())
                        .boxed()
                        .toList());
    }
}
