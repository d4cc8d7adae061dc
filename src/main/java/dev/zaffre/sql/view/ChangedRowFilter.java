package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Relations.concatenate;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.plan.ViewDefinition.Source;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.view.ViewRelations.Rows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Narrows a view's join to the rows that a change of one source can affect: those whose {@code probe} is the {@code key} of a row that
 * only one version of the source has.
 *
 * @param probe reads the columns of all sources
 * @param sourceColumns the columns that {@code key} and {@code comparedValues} read
 * @param comparedValues tell apart the rows that have one {@code key}
 */
public record ChangedRowFilter(
        Expression probe, List<Column> sourceColumns, Expression key, List<Expression> comparedValues) {
    /** The counts of this many hash values fit the CPU's cache. */
    private static final int HASH_VALUE_COUNT = 1 << 16;

    /** Returns the filter for a removal of rows from {@code fact}, which shows in the row count of each hash value of one column. */
    public static @Nullable ChangedRowFilter forRemoval(ViewDefinition definition, TableSchema fact) {
        List<Column> columns = definition.sources().getFirst().columns();
        Column column = columns.stream()
                .max(Comparator.comparingLong(
                        each -> ViewRelations.getColumn(fact, each).distinctCount()))
                .orElse(null);
        if (column == null) {
            return null;
        }
        Expression hash = Scalars.call(
                ScalarFunction.UNIFORM_HASH, Type.DOUBLE, new ColumnReference(columns.indexOf(column), column.type()));
        Expression value = Scalars.cast(
                Scalars.call(
                        ScalarFunction.MULTIPLY, Type.DOUBLE, hash, Literal.of(Type.DOUBLE, (double) HASH_VALUE_COUNT)),
                Type.INTEGER);
        return new ChangedRowFilter(value, columns, value, List.of());
    }

    /** Returns the filter for any change of the dimension at {@code sourceIndex}; absent if no suitable equality joins it. */
    public static @Nullable ChangedRowFilter forDimension(ViewDefinition definition, int sourceIndex) {
        Source source = definition.sources().get(sourceIndex);
        int firstPosition = definition.sources().subList(0, sourceIndex).stream()
                .mapToInt(earlier -> earlier.columns().size())
                .sum();
        BitSet positions = new BitSet();
        positions.set(firstPosition, firstPosition + source.columns().size());
        JoinKey joinKey =
                JoinKey.list(source.isOuter() ? source.conditions() : definition.filters(), positions).stream()
                        .filter(ChangedRowFilter::canListValues)
                        // The bounds of the fact files prune a condition on the first source.
                        .min(Comparator.comparingInt(candidate ->
                                Expressions.findColumns(candidate.left()).length()))
                        .orElse(null);
        if (joinKey == null) {
            return null;
        }
        Type type = joinKey.left().type();
        Expression key = Expressions.remapColumns(joinKey.right(), position -> position - firstPosition);
        return new ChangedRowFilter(
                joinKey.left(),
                source.columns(),
                key.type().equals(type) ? key : Scalars.call(ScalarFunction.TRY_CAST, type, key),
                IntStream.range(0, source.columns().size())
                        .mapToObj(index -> new ColumnReference(
                                index, source.columns().get(index).type()))
                        .map(value -> ChangedGroups.hasOneRepresentation(value.type())
                                ? value
                                : Scalars.cast(value, Type.VARCHAR))
                        .toList());
    }

    /** Returns at most {@code maxKeyCount} distinct keys of the rows in which the source's files {@code before} and {@code after} differ. */
    public Rows listChangedKeys(TableSchema before, TableSchema after, int maxKeyCount, ColumnRegistry columns) {
        Rows changed = new SignedRows(1 + comparedValues.size(), columns)
                .subtractRows(readRows(after, columns), readRows(before, columns));
        List<ColumnReference> keys = changed.outputs().subList(0, 1);
        return SignedRows.limitRows(
                new Rows(new Relation.Aggregate(changed.relation(), keys, Map.of()), keys), maxKeyCount);
    }

    /** Returns the condition for the complete result of {@link #listChangedKeys}. A NULL key matches no row. */
    public Expression createCondition(List<List<Literal>> changedKeys) {
        return ChangedGroups.createMembershipTest(
                probe, changedKeys.stream().map(List::getFirst).filter(value -> !Scalars.isNull(value)));
    }

    private static boolean canListValues(JoinKey key) {
        Type left = key.left().type();
        Type right = key.right().type();
        return !key.nullSafe()
                && !Expressions.findColumns(key.left()).isEmpty()
                && ChangedGroups.hasOneRepresentation(left)
                && (left.equals(right) || (left.isExactNumeric() && right.isExactNumeric()));
    }

    /** Returns the key, the compared values and a count of 1 for each row of {@code table}. */
    private Rows readRows(TableSchema table, ColumnRegistry columns) {
        Map<ColumnReference, TableColumn> scanColumns = new LinkedHashMap<>();
        for (Column column : sourceColumns) {
            TableColumn source = ViewRelations.getColumn(table, column);
            scanColumns.put(columns.create(table, source), source);
        }
        List<Expression> values = new ArrayList<>(ViewRelations.instantiateAll(
                concatenate(List.of(key), comparedValues), List.copyOf(scanColumns.keySet())));
        values.add(Scalars.toLiteral(1));
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        List<ColumnReference> outputs =
                values.stream().map(value -> columns.assign(value, assignments)).toList();
        return new Rows(Relations.extend(new Relation.Scan(table, scanColumns, List.of()), assignments), outputs);
    }
}
