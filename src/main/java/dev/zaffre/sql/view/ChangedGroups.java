package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Scalars.createPredicate;

import com.google.common.collect.Multimaps;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The groups of a view whose states a {@link RowChange} alters.
 *
 * @param rows the result of {@link PatchRelations#listChangedGroups}
 * @param alternatives conditions on the view's keys. One is true for each of the groups, and they may be true for further ones
 */
public record ChangedGroups(List<List<Literal>> rows, List<Expression> alternatives) {
    /** More groups than this are in nearly all files of a unit. */
    static final int MAX_GROUP_COUNT = 10_000;

    private static final int MAX_ALTERNATIVE_COUNT = 16;

    /** Returns the groups of {@code rows}, which start with the keys of {@code definition}; absent if they are too many to list. */
    public static @Nullable ChangedGroups collect(ViewDefinition definition, List<List<Literal>> rows) {
        List<ColumnReference> keys = IntStream.range(0, definition.keys().size())
                .mapToObj(index -> new ColumnReference(
                        index, definition.keys().get(index).value().type()))
                .filter(key -> hasOneRepresentation(key.type()))
                .toList();
        // Only a plain list of values selects hash buckets, so the groups with a NULL key get their own alternative.
        Collection<Collection<List<Literal>>> rowsByNullKeys = Multimaps.index(
                        rows,
                        row -> keys.stream()
                                .filter(key -> Scalars.isNull(row.get(key.index())))
                                .toList())
                .asMap()
                .values();
        if (rows.size() > MAX_GROUP_COUNT || rowsByNullKeys.size() > MAX_ALTERNATIVE_COUNT) {
            return null;
        }
        return new ChangedGroups(
                rows,
                rowsByNullKeys.stream()
                        .map(groups -> describeGroups(keys, groups))
                        .toList());
    }

    /** Returns false if equal values of {@code type} can be told apart, as 0 and -0 can. */
    static boolean hasOneRepresentation(Type type) {
        return switch (type.kind()) {
            case REAL, DOUBLE, NUMERIC, INTERVAL -> false;
            default -> true;
        };
    }

    /** Returns the condition that {@code value} equals one of {@code literals}, which have its type and are not NULL. */
    static Expression createMembershipTest(Expression value, Stream<Literal> literals) {
        List<Expression> arguments = new ArrayList<>(List.of(value));
        literals.distinct().forEach(arguments::add);
        return arguments.size() == 1
                ? Scalars.FALSE
                : Scalars.call(
                        arguments.size() == 2 ? ScalarFunction.EQUAL : ScalarFunction.IN, Type.BOOLEAN, arguments);
    }

    /** Returns the disjunction of the alternatives for {@code keys}. */
    Expression createCondition(List<? extends Expression> keys) {
        return Scalars.or(ViewRelations.instantiateAll(alternatives, keys));
    }

    private static Expression describeGroups(List<ColumnReference> keys, Collection<List<Literal>> rows) {
        return Scalars.and(keys.stream()
                .map(key -> Scalars.isNull(rows.iterator().next().get(key.index()))
                        ? createPredicate(ScalarFunction.IS_NULL, key)
                        : createMembershipTest(key, rows.stream().map(row -> row.get(key.index()))))
                .toList());
    }
}
