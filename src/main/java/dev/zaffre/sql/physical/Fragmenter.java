package dev.zaffre.sql.physical;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import dev.zaffre.columnar.Column;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Expand;
import dev.zaffre.sql.logical.Relation.Extend;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.RandomColumn;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Snapshot;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relation.Union;
import dev.zaffre.sql.logical.Relation.Values;
import dev.zaffre.sql.logical.Relation.Window;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.UniqueKeys;
import dev.zaffre.sql.optimizer.CostModel;
import dev.zaffre.sql.optimizer.Estimator;
import dev.zaffre.sql.optimizer.PlanningContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Turns a logical plan into fragments, top down, so that each step emits only the columns that later ones read. */
public final class Fragmenter {
    /** The most rows that the coordinator aggregates or sorts. */
    static final double MAX_ROOT_ROW_COUNT = 10_000;
    /** The most groups that one task merges. */
    private static final double MAX_GATHERED_GROUP_COUNT = 50_000;

    /** The most partial groups that one task merges: it gets every group from each of its workers. */
    private static final double MAX_GATHERED_ROW_COUNT = 200_000;

    /** The default of {@code exchange.fan_in}. */
    private static final int MAX_GATHERED_WORKER_COUNT = 32;

    /** The values of the settings that only this phase reads. */
    public record Options(SortStrategy sortStrategy, boolean forcesRuntimeFilters) {}

    final PlanningContext context;
    final ColumnRegistry columns;
    final Estimator estimator;
    final UniqueKeys uniqueKeys;
    final PlanBuilder builder;
    final Options options;

    /** Whether the rows that are being planned reach the result without passing an aggregation, a window or a top-N. */
    final boolean isStreamed;

    public Fragmenter(PlanningContext context, Options options) {
        this(context, options, new PlanBuilder(), true);
    }

    private Fragmenter(PlanningContext context, Options options, PlanBuilder builder, boolean isStreamed) {
        this.context = context;
        this.columns = context.columns();
        this.estimator = context.estimator();
        this.uniqueKeys = context.uniqueKeys();
        this.options = options;
        this.builder = builder;
        this.isStreamed = isStreamed;
    }

    /** Returns the plan that emits {@code outputs} of {@code root} under {@code names}. Call it once. */
    public QueryPlan createPlan(Relation root, List<ColumnReference> outputs, List<String> names) {
        return TieBreaker.breakTies(
                buildPlan(estimator.estimateRowCount(root), plan(root, outputs).select(outputs), names));
    }

    private QueryPlan buildPlan(double rowCount, RowStream rows, List<String> names) {
        List<ColumnReference> outputs = rows.layout();
        return builder.build(
                rows,
                IntStream.range(0, outputs.size())
                        .mapToObj(index ->
                                new Column(names.get(index), outputs.get(index).type()))
                        .toList(),
                rowCount,
                outputs.stream().mapToLong(estimator::estimateSize).sum());
    }

    /** Returns the separate plan of a query image. */
    QueryPlan createNestedPlan(Relation root, List<ColumnReference> outputs) {
        Fragmenter nested = createNested();
        return nested.buildNestedPlan(nested.plan(root, outputs).select(outputs), estimator.estimateRowCount(root));
    }

    /** Returns a fragmenter for the plan of a query image, which {@link #buildNestedPlan} completes. */
    Fragmenter createNested() {
        return new Fragmenter(context, options, builder.createNested(), true);
    }

    QueryPlan buildNestedPlan(RowStream rows, double rowCount) {
        return buildPlan(
                rowCount,
                rows,
                rows.layout().stream().map(column -> "column" + column.index()).toList());
    }

    /** Returns the rows of {@code relation} with the {@code required} columns, in any order. */
    RowStream plan(Relation relation, List<ColumnReference> required) {
        boolean streamsInput = relation instanceof Sort sort
                ? sort.order().isEmpty() || sort.getEnd() > MAX_ROOT_ROW_COUNT
                : isStreamed && !(relation instanceof Aggregate || relation instanceof Window);
        return new Fragmenter(context, options, builder, streamsInput).planNode(relation, required);
    }

    private RowStream planNode(Relation relation, List<ColumnReference> required) {
        return switch (relation) {
            case Scan scan -> planScan(scan, required);
            case Values values -> planValues(values, required);
            case Relation.Generated rows ->
                RowStream.start(
                        GeneratedValues.buildValues(rows, required),
                        Placement.ROOT,
                        estimator.estimateRowCount(rows),
                        required);
            case Relation.Barrier barrier -> planNode(barrier.input(), required);
            case Relation.RuntimeFilter filter -> new RuntimeFilterPlanner(this).plan(filter, required);
            case Snapshot snapshot -> planSnapshot(snapshot, required);
            case Relation.Recursion recursion -> planRecursion(recursion).select(required);
            case Relation.RecursiveReference reference ->
                builder.takeRecursionStart(reference.columns()).select(required);
            case Filter filter ->
                plan(filter.input(), listColumns(concatenate(required, filter.conjuncts())))
                        .project(filter.conjuncts(), required, Map.of());
            case Extend extend -> planExtend(extend, required);
            case RandomColumn random -> {
                RowStream input = plan(
                        random.input(),
                        required.stream()
                                .filter(column -> !column.equals(random.column()))
                                .toList());
                yield input.append(PlanNode.RandomColumn::new, concatenate(input.layout(), List.of(random.column())))
                        .select(required);
            }
            case Expand expand -> planExpand(expand, required);
            case Relation.Unnest unnest -> planUnnest(unnest, required);
            case Union union -> planUnion(union, required);
            case Aggregate aggregate -> planAggregate(aggregate, required, aggregate.keys());
            case Sort sort -> new SortPlanner(this, options.sortStrategy(), sort).plan(required);
            case Window window -> new WindowPlanner(this, window).plan(required);
            case Join join -> new JoinPlanner(this, join, required).plan();
        };
    }

    /** Returns the columns that {@code expressions} read. */
    List<ColumnReference> listColumns(Collection<? extends Expression> expressions) {
        return columns.list(Relations.findIds(expressions));
    }

    private RowStream planScan(Scan scan, List<ColumnReference> required) {
        TableSchema table = scan.table();
        if (table.lookupKey() != null) {
            throw createUnsupportedError(
                    "The lookup table '" + table.name() + "' cannot be scanned. Inner-join or left-join it on"
                            + " its key '" + table.lookupKey() + "', or compare that key with constants");
        }
        List<ColumnReference> outputs = required.stream().distinct().toList();
        return RowStream.startScan(
                scan.toPlanNode(outputs),
                estimator.estimateRowCount(scan),
                () -> estimator.describeScan(scan),
                outputs);
    }

    private static RowStream planValues(Values values, List<ColumnReference> required) {
        List<Integer> positions = RowStream.findPositions(required, values.columns());
        PlanNode.Values node = GeneratedValues.packRows(
                RowStream.listTypes(required),
                values.rows().stream()
                        .map(row -> positions.stream().map(row::get).toList())
                        .iterator());
        return RowStream.start(node, Placement.ROOT, values.rows().size(), required);
    }

    private RowStream planSnapshot(Snapshot snapshot, List<ColumnReference> required) {
        int imageId = builder.addSnapshot(snapshot, () -> createNestedPlan(snapshot.rows(), snapshot.columns()));
        return RowStream.readImage(imageId, snapshot.columns(), estimator.estimateRowCount(snapshot), required);
    }

    /** Each task expands its own anchor rows. Only one task can remove duplicates. */
    private RowStream planRecursion(Relation.Recursion recursion) {
        RowStream anchor = plan(
                        recursion.anchor(),
                        recursion.anchorColumns().stream().distinct().toList())
                .select(recursion.anchorColumns())
                .withOrdered(false);
        RowStream placed = recursion.isDistinct() && !anchor.hasOneTask()
                ? builder.gather(anchor, null, estimator.estimateRowCount(recursion.anchor()))
                : anchor;
        builder.putRecursionStart(placed.moveToWorkers()
                .append(
                        node -> new PlanNode.RecursionStart(
                                node, recursion.isDistinct(), recursion.payloadColumnCount()),
                        recursion.columns())
                .withPartitionKeys(List.of()));
        return plan(
                        recursion.step(),
                        recursion.stepColumns().stream().distinct().toList())
                .select(recursion.stepColumns())
                .append(PlanNode.RecursionEnd::new, recursion.columns());
    }

    private RowStream planExtend(Extend extend, List<ColumnReference> required) {
        List<Expression> values = required.stream()
                .map(column -> extend.assignments().getOrDefault(column, column))
                .toList();
        // Below a sort, the order of the columns decides whether the coordinator can forward rows unchanged.
        List<ColumnReference> inputColumns = values.stream().allMatch(ColumnReference.class::isInstance)
                ? values.stream().map(ColumnReference.class::cast).toList()
                : listColumns(values);
        return plan(extend.input(), inputColumns).project(List.of(), required, extend.assignments());
    }

    private RowStream planUnnest(Relation.Unnest unnest, List<ColumnReference> required) {
        List<ColumnReference> copied = required.stream()
                .filter(column -> !unnest.columns().contains(column))
                .toList();
        RowStream input = plan(unnest.input(), listColumns(concatenate(copied, List.of(unnest.source()))));
        List<Integer> outputs = RowStream.findPositions(copied, input.layout());
        return input.append(
                        node -> new PlanNode.Unnest(node, input.layout().indexOf(unnest.source()), outputs),
                        concatenate(copied, unnest.columns()))
                .withPartitionKeys(List.of())
                .select(required);
    }

    private RowStream planExpand(Expand expand, List<ColumnReference> required) {
        List<Integer> positions = RowStream.findPositions(required, expand.columns());
        List<List<Expression>> lists = expand.projectionLists().stream()
                .map(list -> positions.stream().map(list::get).toList())
                .toList();
        RowStream input = plan(
                expand.input(), listColumns(lists.stream().flatMap(List::stream).toList()));
        List<List<Expression>> projectionLists = lists.stream()
                .map(list -> list.stream()
                        .map(value -> RowStream.toPositions(value, input.layout()))
                        .toList())
                .toList();
        return input.append(node -> new PlanNode.Expand(node, projectionLists), required)
                .withPartitionKeys(List.of());
    }

    private RowStream planUnion(Union union, List<ColumnReference> required) {
        List<Integer> positions = RowStream.findPositions(required, union.columns());
        List<RowStream> inputs = new ArrayList<>();
        for (int i = 0; i < union.inputs().size(); i++) {
            List<ColumnReference> inputColumns =
                    positions.stream().map(union.inputColumns().get(i)::get).toList();
            inputs.add(plan(union.inputs().get(i), inputColumns).select(inputColumns));
        }
        return RowStream.unite(inputs, required);
    }

    /** If the groups are partitioned, it is by {@code partitionKeys}, which are some of the keys. */
    private RowStream planAggregate(
            Aggregate original, List<ColumnReference> required, List<ColumnReference> partitionKeys) {
        Map<ColumnReference, Aggregation> aggregations = new LinkedHashMap<>(original.aggregations());
        aggregations.keySet().retainAll(required);
        List<ColumnReference> keys = original.keys();
        if (keys.isEmpty() && aggregations.isEmpty()) {
            return planValues(new Values(List.of(), List.of(List.of())), required);
        }
        Aggregate aggregate = new Aggregate(original.input(), keys, aggregations);
        double groupCount = estimator.estimateRowCount(original);
        RowStream input = planGroupedInput(aggregate, groupCount).withOrdered(false);
        if (!input.colocates(keys)) {
            return planDistributedAggregate(input, aggregate, groupCount, partitionKeys)
                    .select(required);
        }
        RowStream placed =
                estimator.estimateRowCount(aggregate.input()) > MAX_ROOT_ROW_COUNT ? input.moveToWorkers() : input;
        return aggregate(placed, keys, aggregations).select(required);
    }

    /** Many groups of finer groups, as with DISTINCT aggregates, need only one exchange: by the keys of the coarser ones. */
    private RowStream planGroupedInput(Aggregate aggregate, double groupCount) {
        List<ColumnReference> required = listColumns(Relations.listExpressions(aggregate));
        return aggregate.input() instanceof Aggregate finer
                        && groupCount > MAX_GATHERED_GROUP_COUNT
                        && finer.keys().containsAll(aggregate.keys())
                ? planAggregate(finer, required, aggregate.keys())
                : plan(aggregate.input(), required);
    }

    private RowStream planDistributedAggregate(
            RowStream input, Aggregate aggregate, double groupCount, List<ColumnReference> partitionKeys) {
        List<ColumnReference> keys = aggregate.keys();
        Map<ColumnReference, Aggregation> aggregations = aggregate.aggregations();
        double inputRowCount = estimator.estimateRowCount(aggregate.input());
        ScanBuckets buckets = ScanBuckets.find(input, RowStream.findPositions(partitionKeys, input.layout()));
        int ownerCount = buckets == null ? 0 : buckets.properties().workerCount();
        long expectedGroupCount = buckets != null && CostModel.isPartialAggregationCheaper(inputRowCount, groupCount)
                ? (long) groupCount / ownerCount
                : 0;
        RowStream partials = input.append(
                createAggregateStep(input.layout(), keys, aggregations, true, expectedGroupCount),
                concatenate(keys, aggregations.keySet()));
        Map<ColumnReference, Aggregation> merges = new LinkedHashMap<>(aggregations);
        merges.replaceAll(
                (result, aggregation) -> new Aggregation(aggregation.function().getMergeFunction(), result));
        UnaryOperator<PlanNode> combiner = createAggregateStep(partials.layout(), keys, merges, true, 0);
        double maxGroupCount =
                keys.stream().mapToDouble(estimator::estimateDistinctCount).reduce(1, (a, b) -> a * b);
        if (exceedsOneTask(aggregate, groupCount)
                || (maxGroupCount > MAX_GATHERED_GROUP_COUNT
                        && builder.computeMinEstimate(input, maxGroupCount) > MAX_GATHERED_GROUP_COUNT)
                || (buckets != null && CostModel.isLocalMergeCheaper(groupCount, ownerCount))) {
            return aggregate(
                    builder.partition(partials, partitionKeys, combiner, inputRowCount, groupCount, maxGroupCount),
                    keys,
                    merges);
        }
        RowStream gathered = builder.gather(partials, combiner, groupCount);
        return aggregate(groupCount > MAX_ROOT_ROW_COUNT ? gathered.moveToWorkers() : gathered, keys, merges);
    }

    private boolean exceedsOneTask(Aggregate aggregate, double groupCount) {
        if (groupCount > MAX_GATHERED_GROUP_COUNT) {
            return true;
        }
        return groupCount * MAX_GATHERED_WORKER_COUNT > MAX_GATHERED_ROW_COUNT
                && context.supportsVersion(ClusterVersions.THIRD)
                && Math.min(
                                groupCount * estimator.estimateWorkerCount(aggregate.input()),
                                estimator.estimateRowCount(aggregate.input()))
                        > MAX_GATHERED_ROW_COUNT;
    }

    private static RowStream aggregate(
            RowStream input, List<ColumnReference> keys, Map<ColumnReference, Aggregation> aggregations) {
        return input.append(
                createAggregateStep(input.layout(), keys, aggregations, false, 0),
                concatenate(keys, aggregations.keySet()));
    }

    private static UnaryOperator<PlanNode> createAggregateStep(
            List<ColumnReference> layout,
            List<ColumnReference> keys,
            Map<ColumnReference, Aggregation> aggregations,
            boolean isPartial,
            long expectedGroupCount) {
        List<AggregateCall> calls = new ArrayList<>();
        aggregations.forEach((result, aggregation) -> {
            ColumnReference argument = aggregation.argument();
            calls.add(new AggregateCall(
                    aggregation.function(),
                    argument == null ? 0 : RowStream.findPosition(argument, layout),
                    result.type()));
        });
        return node -> new PlanNode.Aggregate(
                node, RowStream.findPositions(keys, layout), List.copyOf(calls), isPartial, expectedGroupCount);
    }
}
