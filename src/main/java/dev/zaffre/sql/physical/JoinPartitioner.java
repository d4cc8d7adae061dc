package dev.zaffre.sql.physical;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Scalars;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Hash-partitions both sides of a join. */
record JoinPartitioner(Fragmenter fragmenter, Join join) {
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
        PlanNode.BroadcastJoin step =
                joinStep.apply(new PlanNode.RemoteSource(List.of(), RowStream.listTypes(probe.layout())));
        return fragmenter
                .builder
                .partition(rows, keys, rowCount)
                .append(
                        node -> new PlanNode.PartitionedJoin(
                                node, probePositions, buildPositions, step, preservesBuild),
                        outputs)
                .withPartitionKeys(preservesBuild ? List.of() : keys);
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

    /** Zeros spare a column the NULL flags, which every step of the exchange would copy. */
    private static Literal createPadding(Type type) {
        if (type.isInteger()) {
            return Literal.of(type, 0L);
        }
        return Literal.of(type, type.isExactNumeric() ? BigDecimal.ZERO : null);
    }

    /** Moves the columns of {@code side} to {@code positions}, and drops the rows with a NULL among the first {@code nonNullCount}. */
    private RowStream alignColumns(
            RowStream side, int nonNullCount, List<Integer> positions, List<ColumnReference> layout, Literal isBuild) {
        Map<ColumnReference, Expression> constants = new LinkedHashMap<>();
        List<ColumnReference> aligned = new ArrayList<>();
        for (ColumnReference column : layout) {
            int index = positions.indexOf(aligned.size());
            Literal padding = aligned.size() == layout.size() - 1 ? isBuild : createPadding(column.type());
            aligned.add(index >= 0 ? side.layout().get(index) : fragmenter.columns.assign(padding, constants));
        }
        List<Expression> filters = side.layout().subList(0, nonNullCount).stream()
                .map(key -> Scalars.createPredicate(ScalarFunction.IS_NOT_NULL, key))
                .toList();
        return side.project(filters, aligned, constants);
    }
}
