package dev.zaffre.sql.view;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.plan.ViewDefinition.Source;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.view.ViewRelations.Rows;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Narrows a view's join to the rows that a change of one dimension can affect: those whose {@code probe} is the {@code key} of a row that
 * only one version of the dimension has.
 *
 * @param probe reads the columns of all sources
 * @param sourceColumns the columns that {@code key} and {@code comparedValues} read
 * @param comparedValues tell apart the rows that have one {@code key}
 */
public record ChangedKeyFilter(
        Expression probe, List<Column> sourceColumns, Expression key, List<Expression> comparedValues) {
    /** Returns the filter for the dimension at {@code sourceIndex}; absent if no suitable equality joins it. */
    public static @Nullable ChangedKeyFilter create(ViewDefinition definition, int sourceIndex) {
        Source source = definition.sources().get(sourceIndex);
        int firstPosition = definition.sources().subList(0, sourceIndex).stream()
                .mapToInt(earlier -> earlier.columns().size())
                .sum();
        BitSet positions = new BitSet();
        positions.set(firstPosition, firstPosition + source.columns().size());
        JoinKey joinKey =
                JoinKey.list(source.isOuter() ? source.conditions() : definition.filters(), positions).stream()
                        .filter(ChangedKeyFilter::canListValues)
                        // The bounds of the fact files prune a condition on the first source.
                        .min(Comparator.comparingInt(candidate ->
                                Expressions.findColumns(candidate.left()).length()))
                        .orElse(null);
        if (joinKey == null) {
            return null;
        }
        Type type = joinKey.left().type();
        Expression key = Expressions.remapColumns(joinKey.right(), position -> position - firstPosition);
        return new ChangedKeyFilter(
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

    /** Returns at most {@code maxKeyCount} distinct keys of the rows in which the dimension's files {@code before} and {@code after} differ. */
    public Rows listChangedKeys(TableSchema before, TableSchema after, int maxKeyCount, ColumnRegistry columns) {
        return new RowComparison(sourceColumns, List.of(), key, comparedValues)
                .listChangedKeys(before, after, maxKeyCount, columns);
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
}
