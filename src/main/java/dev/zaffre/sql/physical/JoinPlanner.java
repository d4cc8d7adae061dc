package dev.zaffre.sql.physical;

import static dev.zaffre.sql.logical.Relations.concatenate;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.KeySource;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relation.Sort;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Plans one join as a step on the fragments of its left side. */
final class JoinPlanner {
    /** Every task joins this many rows, at most, to save the exchange with a task that joins only the final ones. */
    private static final int MAX_REPEATED_ROW_COUNT = 100;

    private final Fragmenter fragmenter;
    private final Join join;
    private final List<ColumnReference> required;
    private final BitSet rightIds;
    private final List<ColumnReference> leftOutputs;
    private final List<ColumnReference> rightOutputs;
    private final boolean isMarkRequired;

    JoinPlanner(Fragmenter fragmenter, Join join, List<ColumnReference> required) {
        this.fragmenter = fragmenter;
        this.join = join;
        this.required = required;
        this.rightIds = Relations.findOutputs(join.right());
        this.leftOutputs = new ArrayList<>(new LinkedHashSet<>(required));
        this.isMarkRequired = leftOutputs.remove(join.mark());
        this.rightOutputs = Relations.extract(
                leftOutputs, column -> join.kind().emitsRightColumns() && rightIds.get(column.index()));
    }

    RowStream plan() {
        boolean onlyFilters = rightOutputs.isEmpty()
                && join.kind().emitsRightColumns()
                && fragmenter.uniqueKeys.hasAtMostOneMatch(join);
        if ((join.kind() == JoinKind.LEFT && onlyFilters) || (join.mark() != null && !isMarkRequired)) {
            return fragmenter.plan(join.left(), leftOutputs);
        }
        JoinKey lookupKey = JoinKey.findLookupKey(join.right(), join.conditions());
        if (lookupKey != null && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT)) {
            return planLookup((Scan) join.right(), lookupKey);
        }
        if (KeySource.storesProbeSide(join)) {
            return new RuntimeFilterPlanner(fragmenter).planWithStoredProbeSide(join, leftOutputs, required);
        }
        JoinType type = switch (join.kind()) {
            case RIGHT -> JoinType.INNER;
            case FULL -> JoinType.LEFT;
            case RIGHT_ANTI, RIGHT_SEMI -> JoinType.MATCHED_ROWS;
            default ->
                onlyFilters ? JoinType.SEMI : JoinType.valueOf(join.kind().name());
        };
        BitSet buildIds =
                Relations.intersect(Relations.findIds(concatenate(rightOutputs, join.conditions())), rightIds);
        if (new JoinDistribution(fragmenter, join, fragmenter.columns.list(buildIds)).shouldPartition()) {
            return planPartitionedInOrder(type);
        }
        BuildSide build = BuildSide.create(fragmenter, join, rightOutputs);
        return fragmenter.builder.planWithStoredSide(join.right(), build, () -> planBroadcast(type, build));
    }

    private RowStream planBroadcast(JoinType type, BuildSide build) {
        if (type == JoinType.MATCHED_ROWS) {
            return planImageRows(columns -> fragmenter.plan(join.left(), columns), build);
        }
        if (join.kind().preservesRight()) {
            return planRightPreserving(build, type);
        }
        Decomposition left = Decomposition.of(join.left());
        if (left.base() instanceof Sort sort && onlyDecoratesTopGroups(sort, left, build)) {
            return planTopGroups(sort, left.assignments(), build);
        }
        return probe(columns -> fragmenter.plan(join.left(), columns), type, build, leftOutputs, rightOutputs);
    }

    /** Returns whether the join keeps each row of a small top-N of groups once, and cannot fail on the rows that it discards. */
    private boolean onlyDecoratesTopGroups(Sort sort, Decomposition left, BuildSide build) {
        return join.kind() == JoinKind.LEFT
                && !sort.order().isEmpty()
                && sort.getEnd() <= MAX_REPEATED_ROW_COUNT
                && Decomposition.of(sort.input()).base() instanceof Aggregate
                && left.conjuncts().isEmpty()
                && build.filter() == null
                && build.residual().isEmpty()
                && concatenate(left.assignments().values(), build.probeKeys()).stream()
                        .allMatch(ColumnReference.class::isInstance)
                && fragmenter.uniqueKeys.hasAtMostOneMatch(join);
    }

    /** Partitioned groups are joined after the top-N of each task, so that their rows go straight to the coordinator. */
    private RowStream planTopGroups(Sort sort, Map<ColumnReference, Expression> aliases, BuildSide build) {
        List<ColumnReference> carried =
                fragmenter.listColumns(concatenate(leftOutputs, Relations.listExpressions(sort)));
        List<ColumnReference> inputs =
                fragmenter.listColumns(Scalars.substitute(concatenate(carried, build.probeKeys()), aliases));
        RowStream groups = fragmenter.plan(sort.input(), inputs).select(inputs);
        SortPlanner sorter = new SortPlanner(fragmenter, fragmenter.options.sortStrategy(), sort);
        if (!groups.isPlaced(Placement.PARTITIONED)) {
            RowStream top = sorter.plan(inputs, _ -> groups);
            return probe(
                    columns -> top.project(List.of(), columns, aliases),
                    JoinType.LEFT,
                    build,
                    leftOutputs,
                    rightOutputs);
        }
        RowStream top =
                groups.append(node -> new PlanNode.Sort(node, groups.toSortKeys(sort.order()), sort.getEnd()), inputs);
        return sorter.plan(
                concatenate(leftOutputs, rightOutputs),
                _ -> probe(
                        columns -> top.project(List.of(), columns, aliases),
                        JoinType.LEFT,
                        build,
                        carried,
                        rightOutputs));
    }

    /** Other joins keep the order of their left side, on which a join after a top-N relies, so this one sorts again. */
    private RowStream planPartitionedInOrder(JoinType type) {
        List<OrderKey> order = Relations.findOrder(join);
        if (order.isEmpty()) {
            return planPartitioned(type);
        }
        return new SortPlanner(
                        fragmenter, fragmenter.options.sortStrategy(), new Sort(join, order, 0, Relation.UNLIMITED))
                .plan(
                        concatenate(leftOutputs, listAddedColumns(type, rightOutputs)),
                        columns -> new JoinPlanner(fragmenter, join, columns).planPartitioned(type));
    }

    private RowStream planPartitioned(JoinType type) {
        BuildSide build = BuildSide.createPartitioned(fragmenter, join, rightOutputs);
        Probe probe = prepareProbe(
                columns -> fragmenter.plan(join.left(), columns), build.probeKeys(), build.residual(), leftOutputs);
        List<ColumnReference> keys =
                probe.keyPositions().stream().map(probe.rows().layout()::get).toList();
        RowStream rows = probe.rows()
                .select(concatenate(
                        keys,
                        probe.rows().layout().stream()
                                .filter(column -> !keys.contains(column))
                                .toList()));
        Probe keysFirst =
                new Probe(rows, IntStream.range(0, keys.size()).boxed().toList());
        return new JoinPartitioner(fragmenter, join)
                .planJoin(
                        rows,
                        build,
                        node -> createJoinStep(node, keysFirst, type, build, leftOutputs, rightOutputs),
                        concatenate(leftOutputs, listAddedColumns(type, rightOutputs)));
    }

    private RowStream planLookup(Scan table, JoinKey key) {
        List<Expression> residual = concatenate(table.filters(), join.conditions());
        residual.removeIf(condition -> key.equals(JoinKey.match(condition, rightIds)));
        List<ColumnReference> fetched = fragmenter.columns.list(
                Relations.intersect(Relations.findIds(concatenate(rightOutputs, residual)), rightIds));
        Probe probe = prepareProbe(
                columns -> fragmenter.plan(join.left(), columns), List.of(key.convertLeft()), residual, leftOutputs);
        List<ColumnReference> layout = probe.rows().layout();
        boolean hasLocalKeys = fragmenter.builder.isBucketLocal(
                probe.rows(), layout.get(probe.keyPositions().getFirst()));
        return probe.rows()
                .append(
                        node -> new PlanNode.LookupJoin(
                                node,
                                JoinType.valueOf(join.kind().name()),
                                table.table().name(),
                                probe.keyPositions().getFirst(),
                                fetched.stream().map(table::describeColumn).toList(),
                                RowStream.toPositions(residual, concatenate(layout, fetched)),
                                RowStream.findPositions(leftOutputs, layout),
                                RowStream.findPositions(rightOutputs, fetched),
                                hasLocalKeys),
                        concatenate(leftOutputs, rightOutputs));
    }

    /** Plans the matches, and from a second evaluation of the left side the right rows that have none. */
    private RowStream planRightPreserving(BuildSide build, JoinType type) {
        Function<List<ColumnReference>, RowStream> left =
                Relations.isRepeatable(join.left()) && !JoinDistribution.repeatsLeftTooOften(join)
                        ? columns -> fragmenter.plan(join.left(), columns)
                        : materializeLeft();
        RowStream matches = probe(left, type, build, leftOutputs, rightOutputs);
        Map<ColumnReference, Expression> nulls = new HashMap<>();
        leftOutputs.forEach(column -> nulls.put(column, new Literal(column.type(), null)));
        RowStream unmatched = planImageRows(left, build).project(List.of(), matches.layout(), nulls);
        return RowStream.unite(List.of(matches, unmatched), matches.layout());
    }

    private RowStream planImageRows(Function<List<ColumnReference>, RowStream> left, BuildSide build) {
        RowStream bitmaps = probe(left, JoinType.MATCHED_ROWS, build, List.of(), List.of());
        RowStream gathered = bitmaps.hasOneTask()
                ? bitmaps
                : fragmenter.builder.gather(bitmaps, null, fragmenter.estimator.estimateRowCount(join.right()));
        return readImageRows(gathered, build, rightOutputs);
    }

    /** Evaluates the left side once, into an image, and returns a source of its rows. */
    private Function<List<ColumnReference>, RowStream> materializeLeft() {
        Relation left = join.left();
        BuildSide stored = BuildSide.create(
                fragmenter,
                new Join(JoinKind.INNER, left, left, List.of()),
                fragmenter.listColumns(concatenate(leftOutputs, join.conditions())));
        return columns -> RowStream.readImage(
                stored.imageId(), stored.layout(), fragmenter.estimator.estimateRowCount(left), columns);
    }

    private RowStream readImageRows(RowStream bitmaps, BuildSide build, List<ColumnReference> outputs) {
        boolean readsMatches = join.kind() == JoinKind.RIGHT_SEMI;
        return bitmaps.moveToWorkers()
                .append(
                        node -> new PlanNode.ImageRows(
                                node,
                                readsMatches,
                                build.imageId(),
                                RowStream.listTypes(build.layout()),
                                readsMatches ? null : build.filter(),
                                RowStream.findPositions(outputs, build.layout())),
                        outputs);
    }

    private RowStream probe(
            Function<List<ColumnReference>, RowStream> left,
            JoinType type,
            BuildSide build,
            List<ColumnReference> probeOutputs,
            List<ColumnReference> buildOutputs) {
        Probe probe = prepareProbe(left, build.probeKeys(), build.residual(), probeOutputs);
        return probe.rows()
                .append(
                        node -> createJoinStep(node, probe, type, build, probeOutputs, buildOutputs),
                        concatenate(probeOutputs, listAddedColumns(type, buildOutputs)));
    }

    private List<ColumnReference> listAddedColumns(JoinType type, List<ColumnReference> buildOutputs) {
        if (type == JoinType.MATCHED_ROWS) {
            return List.of(fragmenter.columns.create(Type.BIGINT), fragmenter.columns.create(Type.BIGINT));
        }
        return join.mark() == null ? buildOutputs : List.of(join.mark());
    }

    private static PlanNode.BroadcastJoin createJoinStep(
            PlanNode input,
            Probe probe,
            JoinType type,
            BuildSide build,
            List<ColumnReference> probeOutputs,
            List<ColumnReference> buildOutputs) {
        List<ColumnReference> layout = probe.rows().layout();
        return new PlanNode.BroadcastJoin(
                input,
                type,
                build.imageId(),
                RowStream.listTypes(build.layout()),
                probe.keyPositions(),
                build.filter(),
                RowStream.toPositions(build.residual(), concatenate(layout, build.layout())),
                RowStream.findPositions(probeOutputs, layout),
                RowStream.findPositions(buildOutputs, build.layout()));
    }

    /** The left side on workers, with its keys computed. */
    private record Probe(RowStream rows, List<Integer> keyPositions) {}

    private Probe prepareProbe(
            Function<List<ColumnReference>, RowStream> left,
            List<Expression> keys,
            List<Expression> residual,
            List<ColumnReference> outputs) {
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        List<ColumnReference> keyColumns = keys.stream()
                .map(key -> fragmenter.columns.assign(key, assignments))
                .toList();
        BitSet carriedIds =
                Relations.unite(Relations.findIds(outputs), Relations.subtract(Relations.findIds(residual), rightIds));
        RowStream rows = left.apply(fragmenter.columns.list(Relations.unite(carriedIds, Relations.findIds(keys))));
        if (!assignments.isEmpty()) {
            rows = rows.project(
                    List.of(),
                    fragmenter.columns.list(Relations.unite(carriedIds, Relations.findIds(keyColumns))),
                    assignments);
        }
        return new Probe(rows.moveToWorkers(), RowStream.findPositions(keyColumns, rows.layout()));
    }
}
