package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.ViewDefinition.State;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Expresses an aggregate of a query as a partial result for each row of a view.
 *
 * @param stored the keys and the states of the view
 * @param mayMixNulls returns false for a state that counts NULL arguments only if no row that the query reads has both kinds
 */
record AggregateRewriter(
        SourceMapping mapping,
        EqualColumns equalColumns,
        KeyRewriter keys,
        List<ColumnReference> stored,
        Predicate<ColumnReference> mayMixNulls) {
    /** These are NULL exactly if an operand is. */
    private static final Set<ScalarFunction> STRICT_FUNCTIONS = Set.of(
            ScalarFunction.ADD,
            ScalarFunction.SUBTRACT,
            ScalarFunction.MULTIPLY,
            ScalarFunction.NEGATE,
            ScalarFunction.CAST);

    /** Returns what the merge function of {@code function} takes: a value of {@code type}, or a sum of another type. Absent if the view lacks it. */
    @Nullable
    Expression createPartial(AggregateCall.Function function, @Nullable Expression argument, Type type) {
        if (argument == null) {
            return getRowCount();
        }
        if (function == AggregateCall.Function.EXACT_SUM) {
            return createPartial(AggregateCall.Function.SUM, argument, Type.DOUBLE);
        }
        ColumnReference column = findState(function, argument);
        if (column != null) {
            Expression state = function == AggregateCall.Function.COUNT
                    ? ViewRelations.complementCount(getRowCount(), column)
                    : column;
            return function == AggregateCall.Function.SUM && state.type().scale() == type.scale()
                    ? state
                    : Scalars.cast(state, type);
        }
        Expression constant = keys.rewrite(argument);
        if (constant != null) {
            return aggregateCopies(function, constant, getRowCount(), type);
        }
        if (!(argument instanceof Call call)) {
            return null;
        }
        return switch (call.function()) {
            case CASE -> distributeOverBranches(function, call, type);
            case CAST -> aggregateBeforeCast(function, call, type);
            case NEGATE -> negatePartial(function, call.arguments().getFirst(), type);
            case COALESCE -> replaceNulls(function, call, type);
            case MULTIPLY -> isExactAndInfallible(call) ? extractFactor(function, call, type) : null;
            case ADD, SUBTRACT -> isExactAndInfallible(call) ? distributeOverTerms(function, call, type) : null;
            default -> null;
        };
    }

    /** Returns the partial result for {@code rowCount} rows that all have {@code value}; absent if no expression gives it. */
    static @Nullable Expression aggregateCopies(
            AggregateCall.Function function, Expression value, Expression rowCount, Type type) {
        return switch (function) {
            case MIN, MAX -> Scalars.cast(value, type);
            case COUNT -> createCase(createPredicate(ScalarFunction.IS_NOT_NULL, value), rowCount);
            case SUM ->
                type.isExactNumeric()
                        ? Scalars.call(ScalarFunction.MULTIPLY, type, value, rowCount)
                        : Scalars.call(
                                ScalarFunction.MULTIPLY, type, Scalars.cast(value, type), Scalars.cast(rowCount, type));
            default -> Scalars.isNull(value) ? new Literal(type, null) : null;
        };
    }

    /** {@link Scalars#canFail} also looks at the operands, whose states have already been evaluated. */
    private static boolean isExactAndInfallible(Call call) {
        return call.type().isExactNumeric()
                && !Scalars.canFail(new Call(
                        call.function(),
                        call.arguments().stream()
                                .<Expression>map(operand -> new Literal(operand.type(), null))
                                .toList(),
                        call.type()));
    }

    private ColumnReference getRowCount() {
        return stored.get(mapping.getDefinition().keys().size());
    }

    private @Nullable ColumnReference findState(AggregateCall.Function function, Expression argument) {
        Expression normalized = equalColumns.normalize(argument);
        List<State> states = mapping.getDefinition().states();
        for (int index = 0; index < states.size(); index++) {
            Expression candidate = states.get(index).argument();
            if (states.get(index).function() == function
                    && candidate != null
                    && equalColumns.normalize(mapping.instantiate(candidate)).equals(normalized)) {
                return stored.get(mapping.getDefinition().keys().size() + index);
            }
        }
        return null;
    }

    /** All rows of a group take the same branch if the conditions read only keys. This is also the form of a FILTER clause. */
    private @Nullable Expression distributeOverBranches(AggregateCall.Function function, Call choice, Type type) {
        List<Expression> arguments = new ArrayList<>();
        for (Expression argument : choice.arguments()) {
            boolean isCondition = arguments.size() % 2 == 0
                    && arguments.size() < choice.arguments().size() - 1;
            Expression rewritten = isCondition ? keys.rewrite(argument) : createPartial(function, argument, type);
            if (rewritten == null) {
                return null;
            }
            arguments.add(isCondition ? rewritten : Scalars.cast(rewritten, type));
        }
        return Scalars.call(ScalarFunction.CASE, type, arguments);
    }

    /** A cast of an exact number to a wider type or to DOUBLE keeps NULLs, order and, up to rounding, sums. */
    private @Nullable Expression aggregateBeforeCast(AggregateCall.Function function, Call cast, Type type) {
        Expression operand = cast.arguments().getFirst();
        if (!operand.type().isExactNumeric()
                || !(isExactAndInfallible(cast) || cast.type().equals(Type.DOUBLE))) {
            return null;
        }
        Expression partial = switch (function) {
            case COUNT -> createPartial(function, operand, type);
            case SUM -> createPartial(function, operand, getSumType(operand));
            case MIN, MAX -> createPartial(function, operand, operand.type());
            default -> null;
        };
        return partial == null ? null : Scalars.cast(partial, type);
    }

    /** The negation of an integer can overflow. */
    private @Nullable Expression negatePartial(AggregateCall.Function function, Expression operand, Type type) {
        boolean isCount = function == AggregateCall.Function.COUNT;
        Expression partial = !operand.type().isInteger() && (isCount || function == AggregateCall.Function.SUM)
                ? createPartial(function, operand, type)
                : null;
        return partial == null || isCount ? partial : Scalars.call(ScalarFunction.NEGATE, partial.type(), partial);
    }

    /** Handles {@code coalesce(value, 0)} in a sum or an average. */
    private @Nullable Expression replaceNulls(AggregateCall.Function function, Call coalesce, Type type) {
        if (coalesce.arguments().size() != 2
                || !(coalesce.arguments().getLast() instanceof Literal fallback)
                || !(fallback.getValue() instanceof Number number && number.doubleValue() == 0)) {
            return null;
        }
        boolean isCount = function == AggregateCall.Function.COUNT;
        Expression partial = isCount || function == AggregateCall.Function.SUM
                ? createPartial(function, coalesce.arguments().getFirst(), type)
                : null;
        if (partial == null) {
            return null;
        }
        return isCount ? getRowCount() : Scalars.coalesce(partial, Scalars.cast(fallback, partial.type()));
    }

    private static Type getSumType(Expression exactNumber) {
        return Type.decimal(Type.MAX_PRECISION, exactNumber.type().scale());
    }

    /** A sum ignores a row in which any term is NULL. So it equals the sums of its terms only if no term is NULL in a part of a group. */
    private @Nullable Expression distributeOverTerms(AggregateCall.Function function, Call call, Type type) {
        boolean isCount = function == AggregateCall.Function.COUNT;
        if ((!isCount && function != AggregateCall.Function.SUM) || !hasUniformNulls(call)) {
            return null;
        }
        List<Expression> partials = new ArrayList<>();
        for (Expression term : call.arguments()) {
            Expression partial = createPartial(function, term, isCount ? type : getSumType(term));
            if (partial == null) {
                return null;
            }
            partials.add(partial);
        }
        return isCount
                ? createCase(
                        createPredicate(ScalarFunction.GREATER_THAN, partials.getFirst(), Scalars.toLiteral(0)),
                        partials.getLast())
                : Scalars.call(call.function(), type, partials);
    }

    /** Returns whether {@code value} is NULL in all rows of each group that the query reads, or in none. */
    private boolean hasUniformNulls(Expression value) {
        ColumnReference nullCount = findState(AggregateCall.Function.COUNT, value);
        if (nullCount != null) {
            return !mayMixNulls.test(nullCount);
        }
        return keys.rewrite(value) != null
                || (value instanceof Call call
                        && STRICT_FUNCTIONS.contains(call.function())
                        && call.arguments().stream().allMatch(this::hasUniformNulls));
    }

    /** Moves a factor that is constant within a group out of an exact sum, or out of the count that goes with it. */
    private @Nullable Expression extractFactor(AggregateCall.Function function, Call product, Type type) {
        boolean isCount = function == AggregateCall.Function.COUNT;
        if (!isCount && function != AggregateCall.Function.SUM) {
            return null;
        }
        for (List<Expression> operands :
                List.of(product.arguments(), product.arguments().reversed())) {
            Expression factor = keys.rewrite(operands.getFirst());
            Expression rest = operands.getLast();
            Expression partial =
                    factor == null ? null : createPartial(function, rest, isCount ? type : getSumType(rest));
            if (factor != null && partial != null) {
                return aggregateCopies(function, factor, partial, type);
            }
        }
        return null;
    }
}
