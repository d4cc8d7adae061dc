package dev.zaffre.sql.logical;

import static dev.zaffre.plan.Expressions.findColumns;
import static dev.zaffre.plan.Expressions.splitConjuncts;
import static dev.zaffre.sql.logical.SqlErrors.createSizeError;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Lambda;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expression.Untyped;
import dev.zaffre.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Builds simplified expressions from operands of the right types, and inspects expressions. */
public final class Scalars {
    public static final Literal TRUE = Literal.of(Type.BOOLEAN, true);
    public static final Literal FALSE = Literal.of(Type.BOOLEAN, false);
    public static final Literal NULL_BOOLEAN = new Literal(Type.BOOLEAN, null);

    private static final int MAX_CALL_COUNT = 50_000;
    private static final int MAX_DEPTH = 300;

    private Scalars() {}

    public static Expression call(ScalarFunction function, Type type, List<? extends Expression> arguments) {
        return Simplifier.simplify(
                new Call(function, List.copyOf(Lists.transform(arguments, Scalars::resolveText)), type));
    }

    /** Returns {@code value}, or its text if it has no type yet. */
    public static Expression resolveText(Expression value) {
        return value instanceof Untyped untyped ? new Literal(Type.VARCHAR, untyped.text()) : value;
    }

    public static Expression call(ScalarFunction function, Type type, Expression... arguments) {
        return call(function, type, List.of(arguments));
    }

    /** Returns a call of a BOOLEAN function. */
    public static Expression createPredicate(ScalarFunction function, Expression... arguments) {
        return call(function, Type.BOOLEAN, arguments);
    }

    public static Expression cast(Expression value, Type type) {
        return value.type().equals(type) ? resolveText(value) : call(ScalarFunction.CAST, type, value);
    }

    public static Expression and(List<Expression> operands) {
        return call(ScalarFunction.AND, Type.BOOLEAN, operands);
    }

    public static Expression or(List<Expression> operands) {
        return call(ScalarFunction.OR, Type.BOOLEAN, operands);
    }

    public static Expression not(Expression operand) {
        return createPredicate(ScalarFunction.NOT, operand);
    }

    public static Expression coalesce(Expression value, Expression fallback) {
        return call(ScalarFunction.COALESCE, value.type(), value, fallback);
    }

    /** Returns {@code value} where {@code condition} is true, and NULL elsewhere. */
    public static Expression createCase(Expression condition, Expression value) {
        return createCase(condition, value, new Literal(value.type(), null));
    }

    public static Expression createCase(Expression condition, Expression value, Expression otherwise) {
        return call(ScalarFunction.CASE, value.type(), condition, value, otherwise);
    }

    /** Returns an expression of {@code type} that fails for any row that evaluates it. */
    public static Expression raise(Type type, ErrorCode code, String message) {
        return new Call(ScalarFunction.RAISE, List.of(toLiteral(code.name()), toLiteral(message)), type);
    }

    /** Returns {@code value}, but fails for a row that has an {@code error} from CATCH_ERROR. */
    public static Expression rethrowError(Expression error, Expression value) {
        return createCase(createPredicate(ScalarFunction.RETHROW_ERROR, error), new Literal(value.type(), null), value);
    }

    public static Literal toLiteral(long value) {
        return Literal.of(Type.BIGINT, value);
    }

    public static Literal toLiteral(String value) {
        return new Literal(Type.VARCHAR, value);
    }

    public static boolean isNull(Expression expression) {
        return resolveText(expression) instanceof Literal literal && literal.text() == null;
    }

    public static boolean isCall(Expression expression, ScalarFunction function) {
        return expression instanceof Call call && call.function() == function;
    }

    public static boolean reads(Expression expression, BitSet columnIds) {
        return findColumns(expression).intersects(columnIds);
    }

    public static boolean readsOnly(Expression expression, BitSet columnIds) {
        return Relations.subtract(findColumns(expression), columnIds).isEmpty();
    }

    /** Returns conjuncts that are all true exactly when {@code predicate} is; none if it always is. */
    public static List<Expression> toConjuncts(Expression predicate) {
        Expression simplified = replaceNullWithFalse(predicate);
        return simplified.equals(TRUE) ? List.of() : splitConjuncts(simplified);
    }

    private static Expression replaceNullWithFalse(Expression predicate) {
        if (predicate instanceof Call call && (isCall(call, ScalarFunction.AND) || isCall(call, ScalarFunction.OR))) {
            List<Expression> operands =
                    call.arguments().stream().map(Scalars::replaceNullWithFalse).toList();
            return operands.equals(call.arguments()) ? call : call(call.function(), Type.BOOLEAN, operands);
        }
        return isNull(predicate) ? FALSE : predicate;
    }

    /** Replaces the columns that {@code replacements} has, and simplifies the result. */
    public static Expression substitute(
            Expression expression, Map<ColumnReference, ? extends Expression> replacements) {
        return limitSize(replace(expression, replacements), MAX_DEPTH);
    }

    public static List<Expression> substitute(
            List<? extends Expression> expressions, Map<ColumnReference, ? extends Expression> replacements) {
        return expressions.stream()
                .map(expression -> substitute(expression, replacements))
                .toList();
    }

    /** As {@link #substitute}, and splits the resulting predicates into their conjuncts. */
    public static List<Expression> substituteConjuncts(
            List<? extends Expression> predicates, Map<ColumnReference, ? extends Expression> replacements) {
        return substitute(predicates, replacements).stream()
                .flatMap(predicate -> toConjuncts(predicate).stream())
                .toList();
    }

    private static Expression replace(Expression expression, Map<ColumnReference, ? extends Expression> replacements) {
        if (expression instanceof Call call) {
            List<Expression> arguments = call.arguments().stream()
                    .map(argument -> replace(argument, replacements))
                    .toList();
            return arguments.equals(call.arguments()) ? call : call(call.function(), call.type(), arguments);
        }
        Expression replacement = expression instanceof ColumnReference column ? replacements.get(column) : null;
        return replacement == null ? expression : replacement;
    }

    /** Returns {@code expression}, with {@link SharedOperands} if it has many copies of them. It refuses one that is too large to evaluate. */
    public static Expression checkSize(Expression expression) {
        return limitSize(expression, Integer.MAX_VALUE);
    }

    private static Expression limitSize(Expression expression, int maxUncutDepth) {
        Expression inlined =
                SharedOperands.prefersTrees() ? SharedOperands.inlineLambdas(expression, MAX_CALL_COUNT) : expression;
        boolean isTooLarge = !isWithinLimits(inlined);
        if (!isTooLarge && SharedOperands.prefersTrees()) {
            return inlined;
        }
        Expression shared =
                SharedOperands.isEnabled() ? SharedOperands.rewrite(expression, maxUncutDepth, isTooLarge) : expression;
        if (isTooLarge && !isWithinLimits(shared)) {
            throw createSizeError(
                    "An expression expands to more than " + MAX_CALL_COUNT + " operations or " + MAX_DEPTH + " levels");
        }
        return shared;
    }

    private static boolean isWithinLimits(Expression expression) {
        return spendCallBudget(expression, MAX_CALL_COUNT, 0) >= 0;
    }

    /** Returns the rest of {@code budget}, which is negative if {@code expression} exceeds it or {@link #MAX_DEPTH}. */
    private static int spendCallBudget(Expression expression, int budget, int depth) {
        if (!(expression instanceof Call) && !(expression instanceof Lambda)) {
            return budget;
        }
        if (budget <= 0 || depth > MAX_DEPTH) {
            return -1;
        }
        int remaining = budget - 1;
        for (Expression operand : listOperands(expression)) {
            remaining = spendCallBudget(operand, remaining, expression instanceof Lambda ? 0 : depth + 1);
        }
        return remaining;
    }

    /** Returns the arguments of a call, or the steps of a lambda, whose columns are not those of the rows. */
    static List<Expression> listOperands(Expression expression) {
        return switch (expression) {
            case Call call -> call.arguments();
            case Lambda lambda -> lambda.steps();
            default -> List.of();
        };
    }

    /** Returns whether {@code predicate} is never true for a row whose {@code columnIds} are all NULL. */
    public static boolean rejectsNulls(Expression predicate, BitSet columnIds) {
        if (!(predicate instanceof Call call)) {
            return propagatesNulls(predicate, columnIds);
        }
        return switch (call.function()) {
            case AND -> call.arguments().stream().anyMatch(operand -> rejectsNulls(operand, columnIds));
            case OR -> call.arguments().stream().allMatch(operand -> rejectsNulls(operand, columnIds));
            case IS_NOT_NULL -> propagatesNulls(call.arguments().getFirst(), columnIds);
            default -> propagatesNulls(call, columnIds);
        };
    }

    /** Returns whether {@code expression} is NULL for a row whose {@code columnIds} are all NULL. */
    public static boolean propagatesNulls(Expression expression, BitSet columnIds) {
        return switch (expression) {
            case ColumnReference column -> columnIds.get(column.index());
            case Literal _, Untyped _, Lambda _ -> isNull(expression);
            case Call call ->
                listStrictArguments(call).stream().anyMatch(argument -> propagatesNulls(argument, columnIds));
        };
    }

    /** Returns the arguments that make {@code call} NULL when they are. */
    static List<Expression> listStrictArguments(Call call) {
        return switch (call.function()) {
            case AND,
                    OR,
                    IS_NULL,
                    IS_NOT_NULL,
                    IS_NOT_DISTINCT_FROM,
                    CASE,
                    COALESCE,
                    GREATEST,
                    LEAST,
                    CATCH_ERROR,
                    APPLY -> List.of();
            case IN -> call.arguments().subList(0, 1);
            default -> call.arguments();
        };
    }

    /** Returns whether {@code value} has a variable divisor or a cast from text, whose invalid rows a later filter may exclude. */
    public static boolean mayNeedFilter(Expression value) {
        if (!(value instanceof Call call) || !canFail(call)) {
            return value instanceof Lambda lambda && lambda.steps().stream().anyMatch(Scalars::mayNeedFilter);
        }
        boolean hasRestrictedDomain = switch (call.function()) {
            case DIVIDE, MODULO -> !(call.arguments().getLast() instanceof Literal);
            case CAST -> call.arguments().getFirst().type().equals(Type.VARCHAR);
            default -> false;
        };
        return hasRestrictedDomain || call.arguments().stream().anyMatch(Scalars::mayNeedFilter);
    }

    /** Returns whether {@code expression} raises an error for invalid UTF-8, which {@link #canFail} disregards. */
    public static boolean readsCharacters(Expression expression) {
        if (!(expression instanceof Call call)) {
            return listOperands(expression).stream().anyMatch(Scalars::readsCharacters);
        }
        boolean validatesText = switch (call.function()) {
            case LENGTH, UPPER, LOWER -> true;
            case LIKE ->
                call.arguments().get(1) instanceof Literal pattern
                        && String.valueOf(pattern.text()).contains("_");
            default -> false;
        };
        return validatesText || call.arguments().stream().anyMatch(Scalars::readsCharacters);
    }

    /** Returns the {@code conjuncts} that pass {@code isCandidate} and need none of the omitted ones as a guard. */
    public static List<Expression> listMovableConjuncts(List<Expression> conjuncts, Predicate<Expression> isCandidate) {
        List<Expression> movable = new ArrayList<>();
        boolean hasOmittedGuard = false;
        for (Expression conjunct : conjuncts) {
            if (!isCandidate.test(conjunct) || canFail(conjunct) || (hasOmittedGuard && readsCharacters(conjunct))) {
                hasOmittedGuard = true;
            } else {
                movable.add(conjunct);
            }
        }
        return movable;
    }

    /** Returns whether {@code expression} may raise an error, so that it must not move ahead of its guards. */
    public static boolean canFail(Expression expression) {
        if (!(expression instanceof Call call)) {
            // Another step may cast the date that one chooses.
            return listOperands(expression).stream().anyMatch(step -> canFail(step) || choosesDate(step));
        }
        Type type = call.type();
        boolean isInfallible = switch (call.function()) {
            case CAST ->
                Types.isWidening(call.arguments().getFirst().type(), type)
                        && !choosesDate(call.arguments().getFirst());
            case ADD, SUBTRACT, MULTIPLY -> type.kind() == Type.Kind.DECIMAL && type.precision() < Type.MAX_PRECISION;
            case LIKE -> hasValidPattern(call);
            case APPLY -> true;
            case TO_LOCAL_TIME, FROM_LOCAL_TIME -> call.arguments().get(1) instanceof Literal;
            default -> call.function().isInfallible();
        };
        return !isInfallible || call.arguments().stream().anyMatch(Scalars::canFail);
    }

    /** A date beyond the range of timestamps is disregarded in a table, but CASE can make any row produce one. */
    private static boolean choosesDate(Expression value) {
        return value.type().equals(Type.DATE)
                && value instanceof Call call
                && (call.function() == ScalarFunction.CASE
                        || call.arguments().stream().anyMatch(Scalars::choosesDate));
    }

    /** A pattern that ends with its escape character may be invalid, which only a row that reaches it reveals. */
    private static boolean hasValidPattern(Call like) {
        String escape = String.valueOf(((Literal) like.arguments().getLast()).text());
        return like.arguments().get(1) instanceof Literal pattern
                && (escape.isEmpty() || !String.valueOf(pattern.text()).endsWith(escape));
    }
}
