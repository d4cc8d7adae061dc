package dev.zaffre.worker;

import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.broadcast.join.JoinIndex;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.ColumnMapper;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanNode.BroadcastJoin;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.storage.scan.DerivedColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/**
 * Turns the many-to-one joins that follow a scan into columns and conditions of that scan. The column cache then holds
 * the matching image row of each fact row and the narrow dimension columns beside the stored ones, so a repeated join reads
 * memory sequentially, and a dimension filter is one more comparison on packed values.
 */
final class JoinedScan {
    private final PlanNode.Scan storedScan;
    private final List<Column> columns;
    private final List<Expression> conjuncts;
    private final List<DerivedColumn> derivedColumns = new ArrayList<>();
    private List<Integer> outputs;

    JoinedScan(PlanNode.Scan scan) {
        storedScan = scan;
        columns = new ArrayList<>(scan.columns());
        conjuncts = new ArrayList<>(Expressions.splitConjuncts(scan.filter()));
        outputs = scan.outputs();
    }

    static boolean canAbsorb(BroadcastJoin join, ImageDescriptor image) {
        if (!image.hasSharedUniqueIntegerKey(join.imageTypes()) || filtersFlatStrings(join, image)) {
            return false;
        }
        boolean hasCondition = join.buildFilter() != null || join.residual() != null;
        // A worker does not load the image's key column to emit it; it emits the probe key instead.
        int keyIndex = image.keys().getFirst();
        boolean emitsKey = join.buildOutputs().contains(keyIndex);
        Type probeKeyType = join.input().getOutputTypes().get(join.probeKeys().getFirst());
        return switch (join.joinType()) {
            case INNER -> !emitsKey || probeKeyType.equals(join.imageTypes().get(keyIndex));
            case SEMI -> true;
            case LEFT -> !hasCondition && !emitsKey;
            case ANTI -> !hasCondition;
            default -> false;
        };
    }

    /** A scan would test such a string for each fact row, whereas a join operator tests it once for each image row. */
    private static boolean filtersFlatStrings(BroadcastJoin join, ImageDescriptor image) {
        Expression filter = join.buildFilter();
        return filter != null
                && Expressions.findColumns(filter).stream()
                        .anyMatch(column -> join.imageTypes().get(column).getLayout() == Layout.STRING
                                && image.isWideColumn(column));
    }

    /** Makes the scan emit what {@code join} would emit for the scan's rows. */
    void absorb(BroadcastJoin join, ImageDescriptor image, JoinIndex index) {
        int keyColumn = outputs.get(join.probeKeys().getFirst());
        int rowColumn = addColumn(Type.INTEGER, keyColumn, index::createRowMapper);
        boolean outer = join.joinType() == JoinType.LEFT;
        Map<Integer, Integer> valueColumns = new HashMap<>();
        IntUnaryOperator toValueColumn = imageColumn -> valueColumns.computeIfAbsent(
                imageColumn,
                _ -> addColumn(
                        join.imageTypes().get(imageColumn),
                        rowColumn,
                        context -> index.createValueMapper(imageColumn, outer, context)));
        if (!outer) {
            addConditions(join, rowColumn, toValueColumn);
        }
        List<Integer> joinOutputs =
                new ArrayList<>(join.probeOutputs().stream().map(outputs::get).toList());
        if (outer || join.joinType() == JoinType.INNER) {
            for (int imageColumn : join.buildOutputs()) {
                joinOutputs.add(image.keys().contains(imageColumn) ? keyColumn : toValueColumn.applyAsInt(imageColumn));
            }
        }
        outputs = joinOutputs;
    }

    PlanNode.Scan toScan() {
        return new PlanNode.Scan(
                storedScan.tableName(),
                storedScan.tableVersion(),
                columns,
                Expressions.combineConjuncts(conjuncts),
                outputs);
    }

    List<DerivedColumn> getDerivedColumns() {
        return derivedColumns;
    }

    /** The match is tested first, so that no condition sees the arbitrary values of a row without one. */
    private void addConditions(BroadcastJoin join, int rowColumn, IntUnaryOperator toValueColumn) {
        conjuncts.add(new Call(
                join.joinType() == JoinType.ANTI ? ScalarFunction.EQUAL : ScalarFunction.GREATER_THAN,
                List.of(new ColumnReference(rowColumn, Type.INTEGER), Literal.of(Type.INTEGER, JoinIndex.NO_MATCH)),
                Type.BOOLEAN));
        for (Expression conjunct : Expressions.splitConjuncts(join.buildFilter())) {
            conjuncts.add(Expressions.remapColumns(conjunct, toValueColumn));
        }
        int probeCount = outputs.size();
        for (Expression conjunct : Expressions.splitConjuncts(join.residual())) {
            conjuncts.add(Expressions.remapColumns(
                    conjunct,
                    column ->
                            column < probeCount ? outputs.get(column) : toValueColumn.applyAsInt(column - probeCount)));
        }
    }

    private int addColumn(Type type, int inputIndex, Function<OperatorContext, ColumnMapper> mapperFactory) {
        columns.add(new Column("", type));
        derivedColumns.add(new DerivedColumn(inputIndex, mapperFactory));
        return columns.size() - 1;
    }
}
