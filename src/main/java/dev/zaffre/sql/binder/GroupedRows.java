package dev.zaffre.sql.binder;

import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.sql.logical.RowGenerator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of a system relation, as Java values. A {@link Supplier} stands for its result, which is computed only if a query reads it. */
public final class GroupedRows implements RowGenerator {
    /** The heap of a boxed value and its reference. Strings belong to the catalog. */
    private static final int VALUE_BYTES = 20;

    /** The {@code values} that some rows share, and the other values of each of them. */
    public record Group(List<?> values, long estimatedRowCount, Supplier<Stream<? extends List<?>>> rows) {
        static Group ofRow(List<?> values) {
            return new Group(values, 1, () -> Stream.of(List.of()));
        }
    }

    private final List<Literal> defaultRow;
    private final List<Group> groups;

    /** For each column, its index in the values of a group or of a row; otherwise negative. */
    private final int[] groupValueIndexes;

    private final int[] rowValueIndexes;

    /** Spaces separate the names in {@code groupColumnNames} and in {@code rowColumnNames}. Other columns have their default. */
    GroupedRows(SystemRelation relation, String groupColumnNames, String rowColumnNames, Stream<Group> groups) {
        defaultRow = relation.defaultRow();
        groupValueIndexes = findIndexes(relation, groupColumnNames);
        rowValueIndexes = findIndexes(relation, rowColumnNames);
        this.groups = groups.map(GroupedRows::chargeGroup).toList();
    }

    @Override
    public int getGroupCount() {
        return groups.size();
    }

    @Override
    public boolean isGroupColumn(int columnIndex) {
        return rowValueIndexes[columnIndex] < 0;
    }

    @Override
    public Literal getGroupValue(int groupIndex, int columnIndex) {
        int index = groupValueIndexes[columnIndex];
        return index < 0
                ? defaultRow.get(columnIndex)
                : toLiteral(columnIndex, groups.get(groupIndex).values.get(index));
    }

    @Override
    public long estimateRowCount(int groupIndex) {
        return groups.get(groupIndex).estimatedRowCount;
    }

    @Override
    public Stream<IntFunction<Literal>> streamRows(int groupIndex) {
        return groups.get(groupIndex)
                .rows
                .get()
                .map(row -> columnIndex -> isGroupColumn(columnIndex)
                        ? getGroupValue(groupIndex, columnIndex)
                        : toLiteral(columnIndex, row.get(rowValueIndexes[columnIndex])));
    }

    private static Group chargeGroup(Group group) {
        PlanningBudget.chargeNode(0);
        PlanningBudget.chargeBytes((long) VALUE_BYTES * group.values.size());
        return group;
    }

    private static int[] findIndexes(SystemRelation relation, String columnNames) {
        List<String> names = List.of(columnNames.split(" "));
        return relation.columns().stream()
                .mapToInt(column -> names.indexOf(column.name()))
                .toArray();
    }

    private Literal toLiteral(int columnIndex, @Nullable Object value) {
        Type type = defaultRow.get(columnIndex).type();
        return Literal.of(
                type,
                switch (value) {
                    case Supplier<?> supplier -> supplier.get();
                    case Long micros when type.equals(Type.TIMESTAMPTZ) -> JavaValues.toInstant(micros);
                    case null, default -> value;
                });
    }
}
