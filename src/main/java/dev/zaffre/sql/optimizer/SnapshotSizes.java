package dev.zaffre.sql.optimizer;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.LogicalQuery;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relation.Window;
import dev.zaffre.sql.logical.Relations;
import java.util.List;

/** Estimates the memory that the snapshots of a query need on each worker. */
public record SnapshotSizes(ColumnRegistry columns, Estimator estimator, Optimizer optimizer) {
    /** Lookup tables have no statistics, so the estimator takes their columns as unique, which a group key rarely is. */
    private static final double LOOKUP_GROUP_COUNT = 200;

    public double estimateByteCount(LogicalQuery query) {
        return LookupSnapshots.listNodes(optimizer.optimize(query))
                .mapToDouble(node -> node instanceof Snapshot snapshot
                        ? estimateRowCount(snapshot.rows())
                                * snapshot.columns().stream()
                                        .mapToInt(estimator::estimateSize)
                                        .sum()
                        : 0)
                .sum();
    }

    private double estimateRowCount(Relation node) {
        double maxRowCount = switch (node) {
            case Aggregate aggregate -> estimateGroupCount(aggregate.keys());
            case Extend _, Filter _, Sort _, Window _ ->
                estimateRowCount(Relations.listInputs(node).getFirst());
            default -> Double.MAX_VALUE;
        };
        return Math.min(maxRowCount, estimator.estimateRowCount(node));
    }

    private double estimateGroupCount(List<ColumnReference> keys) {
        return keys.stream().mapToDouble(this::estimateDistinctCount).reduce(1, (product, count) -> product * count);
    }

    private double estimateDistinctCount(ColumnReference key) {
        double distinctCount = estimator.estimateDistinctCount(key);
        Expression definition = columns.findDefinition(key);
        if (definition != null) {
            return Math.min(distinctCount, estimateGroupCount(columns.list(Relations.findIds(List.of(definition)))));
        }
        ColumnRegistry.Origin origin = columns.findOrigin(key);
        boolean isLookupValue = origin != null
                && origin.table().lookupKey() != null
                && !origin.column().name().equals(origin.table().lookupKey());
        return isLookupValue ? Math.min(distinctCount, LOOKUP_GROUP_COUNT) : distinctCount;
    }
}
