package dev.zaffre.sql.physical;

import static dev.zaffre.plan.Expressions.combineConjuncts;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScanProperties;
import dev.zaffre.plan.SortKey;
import dev.zaffre.sql.logical.IndexedList;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.OrderKey;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Unfinished fragments that together emit the rows of a relation. There are several after a UNION ALL.
 *
 * @param layout the column at each position of the rows
 * @param partitionKeys columns whose equal values are in one task; empty if there are none
 * @param taskOrder the order of each task's rows that are equal in {@code partitionKeys}, which are adjacent; empty if it is unknown
 * @param ordered whether the order of the rows matters
 */
record RowStream(
        List<Chain> chains,
        List<ColumnReference> layout,
        List<ColumnReference> partitionKeys,
        List<OrderKey> taskOrder,
        boolean ordered) {
    RowStream {
        layout = IndexedList.copyOf(layout);
    }

    /**
     * One unfinished fragment. The placement ROOT is tentative: it becomes SINGLE unless the fragment emits the result.
     *
     * @param scanProperties present if the source is a scan
     */
    record Chain(
            PlanNode node,
            Placement placement,
            double inputRowCount,
            @Nullable Supplier<ScanProperties> scanProperties) {}

    static RowStream startScan(
            PlanNode.Scan scan, double rowCount, Supplier<ScanProperties> properties, List<ColumnReference> layout) {
        return new RowStream(
                List.of(new Chain(scan, Placement.SOURCE, rowCount, properties)), layout, List.of(), List.of(), false);
    }

    static RowStream start(PlanNode source, Placement placement, double rowCount, List<ColumnReference> layout) {
        return new RowStream(
                List.of(new Chain(source, placement, rowCount, null)), layout, List.of(), List.of(), false);
    }

    /** Returns {@code outputs} of all rows of an image: those that no bitmap has. */
    static RowStream readImage(
            int imageId, List<ColumnReference> imageLayout, double rowCount, List<ColumnReference> outputs) {
        PlanNode noBitmaps = new PlanNode.Values(List.of(Type.BIGINT, Type.BIGINT), List.of());
        PlanNode rows = new PlanNode.ImageRows(
                noBitmaps, false, imageId, listTypes(imageLayout), null, findPositions(outputs, imageLayout));
        return start(rows, Placement.SINGLE, rowCount, outputs);
    }

    /** Returns the UNION ALL of {@code streams}, which have the column types of {@code layout}. */
    static RowStream unite(List<RowStream> streams, List<ColumnReference> layout) {
        return new RowStream(
                streams.stream().flatMap(stream -> stream.chains.stream()).toList(),
                layout,
                List.of(),
                List.of(),
                false);
    }

    /** Rewrites {@code expression} from column ids to the positions in {@code layout}. */
    static Expression toPositions(Expression expression, List<ColumnReference> layout) {
        return Expressions.replaceColumns(
                expression, column -> new ColumnReference(findPosition(column, layout), column.type()));
    }

    static @Nullable Expression toPositions(List<Expression> conjuncts, List<ColumnReference> layout) {
        List<ColumnReference> indexed = conjuncts.isEmpty() ? layout : IndexedList.copyOf(layout);
        return combineConjuncts(conjuncts.stream()
                .map(conjunct -> toPositions(conjunct, indexed))
                .toList());
    }

    static List<Integer> findPositions(List<ColumnReference> columns, List<ColumnReference> layout) {
        List<ColumnReference> indexed = IndexedList.copyOf(layout);
        return columns.stream().map(column -> findPosition(column, indexed)).toList();
    }

    static int findPosition(ColumnReference column, List<ColumnReference> layout) {
        int position = layout.lastIndexOf(column);
        if (position < 0) {
            throw new IllegalStateException("Column " + column + " is not in " + layout);
        }
        return position;
    }

    static List<Type> listTypes(List<ColumnReference> columns) {
        return columns.stream().map(ColumnReference::type).toList();
    }

    boolean isPlaced(Placement placement) {
        return chains.size() == 1 && chains.getFirst().placement == placement;
    }

    boolean hasOneTask() {
        return isPlaced(Placement.ROOT) || isPlaced(Placement.SINGLE);
    }

    /** Returns whether the rows with equal {@code keys} are in one task. */
    boolean colocates(List<ColumnReference> keys) {
        return hasOneTask() || (!partitionKeys.isEmpty() && keys.containsAll(partitionKeys));
    }

    List<SortKey> toSortKeys(List<OrderKey> order) {
        return order.stream()
                .map(key -> new SortKey(findPosition(key.column(), layout), key.descending(), key.nullsFirst()))
                .toList();
    }

    /**
     * Brings the rows of each task into {@code order}, unless they are in it. With {@code groupsPartitions}, the values of the
     * {@link #partitionKeys}, which are among the leading keys, follow each other in any order.
     */
    RowStream sortTasks(List<OrderKey> order, boolean groupsPartitions) {
        if (Collections.indexOfSubList(taskOrder, order) == 0) {
            return this;
        }
        List<ColumnReference> columns = order.stream().map(OrderKey::column).toList();
        int groupedKeyCount = groupsPartitions
                ? partitionKeys.stream()
                        .mapToInt(key -> columns.indexOf(key) + 1)
                        .max()
                        .orElse(0)
                : 0;
        return append(node -> new PlanNode.Sort(node, toSortKeys(order), Relation.UNLIMITED, groupedKeyCount), layout)
                .withTaskOrder(order);
    }

    RowStream withTaskOrder(List<OrderKey> order) {
        return new RowStream(chains, layout, partitionKeys, order, ordered);
    }

    /** Adds a step that may change the order of the rows. */
    RowStream append(UnaryOperator<PlanNode> step, List<ColumnReference> newLayout) {
        return new RowStream(
                chains.stream()
                        .map(chain -> new Chain(
                                step.apply(chain.node), chain.placement, chain.inputRowCount, chain.scanProperties))
                        .toList(),
                newLayout,
                partitionKeys,
                List.of(),
                ordered);
    }

    RowStream withPartitionKeys(List<ColumnReference> keys) {
        return new RowStream(chains, layout, keys, taskOrder, ordered);
    }

    RowStream withOrdered(boolean isOrdered) {
        return new RowStream(chains, layout, partitionKeys, taskOrder, isOrdered);
    }

    /** Moves a chain that would run on the coordinator to a worker. */
    RowStream moveToWorkers() {
        return new RowStream(
                chains.stream()
                        .map(chain -> chain.placement == Placement.ROOT
                                ? new Chain(chain.node, Placement.SINGLE, chain.inputRowCount, null)
                                : chain)
                        .toList(),
                layout,
                partitionKeys,
                taskOrder,
                ordered);
    }

    /** Returns exactly {@code columns}, in that order. */
    RowStream select(List<ColumnReference> columns) {
        return project(List.of(), columns, Map.of());
    }

    /** Keeps the rows that pass {@code conjuncts}, and emits {@code columns}, computing those that are in {@code assignments}. */
    RowStream project(
            List<Expression> conjuncts, List<ColumnReference> columns, Map<ColumnReference, Expression> assignments) {
        Expression filter = toPositions(conjuncts, layout);
        List<Expression> projections = columns.stream()
                .map(column -> toPositions(assignments.getOrDefault(column, column), layout))
                .toList();
        return append(input -> fuse(new PlanNode.Project(input, filter, projections)), columns)
                .withTaskOrder(taskOrder);
    }

    /** Merges {@code project} into the step before it, where that repeats no computation. */
    private static PlanNode fuse(PlanNode.Project project) {
        PlanNode input = project.input();
        if (project.filter() != null) {
            return project;
        }
        List<Integer> positions = project.projections().stream()
                .map(projection -> projection instanceof ColumnReference column ? column.index() : -1)
                .toList();
        boolean onlySelects = !positions.contains(-1);
        if (positions.equals(
                IntStream.range(0, input.getOutputTypes().size()).boxed().toList())) {
            return input;
        }
        if (onlySelects && Set.copyOf(positions).size() == positions.size() && input instanceof PlanNode.Scan scan) {
            return new PlanNode.Scan(
                    scan.tableName(),
                    scan.tableVersion(),
                    scan.columns(),
                    scan.filter(),
                    positions.stream().map(scan.outputs()::get).toList());
        }
        if (input instanceof PlanNode.Project previous
                && (onlySelects || previous.projections().stream().noneMatch(Call.class::isInstance))) {
            return new PlanNode.Project(
                    previous.input(),
                    previous.filter(),
                    project.projections().stream()
                            .map(projection -> Expressions.replaceColumns(
                                    projection, column -> previous.projections().get(column.index())))
                            .toList());
        }
        return project;
    }
}
