package dev.zaffre.sql.physical;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.optimizer.Estimator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Hash-partitions both sides of a join where one worker would take longer to build and broadcast a private image. */
record JoinPartitioner(Fragmenter fragmenter, Join join) {
    private static final Set<JoinKind> KINDS = Set.of(
            JoinKind.INNER, JoinKind.LEFT, JoinKind.RIGHT, JoinKind.FULL, JoinKind.SEMI, JoinKind.ANTI, JoinKind.MARK);

    /** A worker exchanges about this many probe rows in the time in which a build row is indexed and broadcast. */
    private static final double MAX_PROBE_ROWS_PER_WORKER = 2;

    /** With more workers, the partition of the busiest key sets the time. */
    private static final int MAX_USEFUL_WORKER_COUNT = 32;

    private static final double MAX_ROWS_PER_KEY = 1_000;

    /** The index alone of a larger table takes over 1.5 GB on every worker. */
    private static final long MAX_SHARED_ROW_COUNT = 128_000_000;

    /** A partitioned join emits nothing before its input ends and has no split order, so it suits no streamed result. */
    boolean shouldPartition() {
        Estimator estimator = fragmenter.estimator;
        if (!fragmenter.hasReducingConsumer
                || !KINDS.contains(join.kind())
                || (join.right() instanceof Scan scan
                        && estimator.shouldShareImage(scan)
                        && scan.table().rowCount() <= MAX_SHARED_ROW_COUNT)) {
            return false;
        }
        List<JoinKey> keys = JoinKey.list(join);
        double buildRowCount = estimator.estimateRowCount(join.right());
        double keyCount = keys.stream()
                .mapToDouble(key -> estimator.estimateDistinctCount(key.right()))
                .reduce(1, (a, b) -> a * b);
        return !keys.isEmpty()
                && buildRowCount >= fragmenter.options.partitionedJoinRowCount()
                && buildRowCount <= MAX_ROWS_PER_KEY * keyCount
                && !Relations.containsNode(join.right(), JoinPartitioner::hasUnknownSelectivity)
                && estimator.estimateRowCount(join.left())
                        <= MAX_PROBE_ROWS_PER_WORKER
                                * buildRowCount
                                * Math.min(MAX_USEFUL_WORKER_COUNT, estimator.getWorkerCount());
    }

    /**
     * Returns the joined rows.
     *
     * @param probe the left side, with its keys as the leading columns
     * @param joinStep creates the join from its probe rows
     */
    RowStream planJoin(
            RowStream probe,
            BuildSide build,
            Function<PlanNode, PlanNode.BroadcastJoin> joinStep,
            List<ColumnReference> outputs) {
        int keyCount = build.probeKeys().size();
        List<ColumnReference> keys = probe.layout().subList(0, keyCount);
        List<ColumnReference> layout = new ArrayList<>(probe.layout());
        List<Integer> probePositions = IntStream.range(0, layout.size()).boxed().toList();
        List<Integer> buildPositions = new ArrayList<>(probePositions.subList(0, keyCount));
        for (ColumnReference column :
                build.layout().subList(keyCount, build.layout().size())) {
            buildPositions.add(findOrAddPosition(column.type(), layout, buildPositions));
        }
        layout.add(fragmenter.columns.create(Type.BOOLEAN));
        boolean preservesBuild = join.kind().preservesRight();
        boolean preservesProbe =
                !Set.of(JoinKind.INNER, JoinKind.RIGHT, JoinKind.SEMI).contains(join.kind());
        RowStream buildRows = fragmenter.plan(build.rows(), build.layout()).select(build.layout());
        RowStream rows = RowStream.unite(
                List.of(
                        alignColumns(buildRows, preservesBuild ? 0 : keyCount, buildPositions, layout, Scalars.TRUE),
                        alignColumns(probe, preservesProbe ? 0 : keyCount, probePositions, layout, Scalars.FALSE)),
                layout);
        double rowCount = fragmenter.estimator.estimateRowCount(join.left())
                + fragmenter.estimator.estimateRowCount(join.right());
        Output output = new Output.Hash(probePositions.subList(0, keyCount), null, (long) rowCount);
        PlanNode.BroadcastJoin step =
                joinStep.apply(new PlanNode.RemoteSource(List.of(), RowStream.listTypes(probe.layout())));
        return fragmenter
                .builder
                .exchange(rows, output, Placement.PARTITIONED, rowCount)
                .append(
                        node -> new PlanNode.PartitionedJoin(
                                node, probePositions, buildPositions, step, preservesBuild),
                        outputs)
                .withPartitionKeys(preservesBuild ? List.of() : keys);
    }

    /** Such a build side is often tiny, however large its estimate. */
    private static boolean hasUnknownSelectivity(Relation node) {
        return node instanceof Filter || (node instanceof Scan scan && !scan.hasOnlySimpleFilters());
    }

    /** The two sides share the positions of equal types, so that their rows need little padding. */
    private int findOrAddPosition(Type type, List<ColumnReference> layout, List<Integer> usedPositions) {
        for (int position = 0; position < layout.size(); position++) {
            if (layout.get(position).type().equals(type) && !usedPositions.contains(position)) {
                return position;
            }
        }
        layout.add(fragmenter.columns.create(type));
        return layout.size() - 1;
    }

    /** Moves the columns of {@code side} to {@code positions}, and drops the rows with a NULL among the first {@code nonNullCount}. */
    private RowStream alignColumns(
            RowStream side, int nonNullCount, List<Integer> positions, List<ColumnReference> layout, Literal isBuild) {
        Map<ColumnReference, Expression> constants = new LinkedHashMap<>();
        List<ColumnReference> aligned = new ArrayList<>();
        for (ColumnReference column : layout) {
            int index = positions.indexOf(aligned.size());
            Literal padding = aligned.size() == layout.size() - 1 ? isBuild : new Literal(column.type(), null);
            aligned.add(index >= 0 ? side.layout().get(index) : fragmenter.columns.assign(padding, constants));
        }
        List<Expression> filters = side.layout().subList(0, nonNullCount).stream()
                .map(key -> Scalars.test(ScalarFunction.IS_NOT_NULL, key))
                .toList();
        return side.project(filters, aligned, constants);
    }
}
