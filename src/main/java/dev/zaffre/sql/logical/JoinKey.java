package dev.zaffre.sql.logical;

import static dev.zaffre.sql.logical.Scalars.and;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.isCall;
import static dev.zaffre.sql.logical.Scalars.reads;
import static dev.zaffre.sql.logical.Scalars.readsOnly;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.Scan;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A join condition that equates an expression of the left side with one of the right side. */
public record JoinKey(Expression left, Expression right, boolean nullSafe) {
    /** From this value on, several integers convert to one DOUBLE. */
    private static final double MIN_INEXACT_DOUBLE = 0x1p53;

    /** Returns the key that {@code condition} is, given the columns of the right side; absent if it is none. */
    public static @Nullable JoinKey match(Expression condition, BitSet rightIds) {
        Expression comparison = isCall(condition, ScalarFunction.OR) ? mergeNullTests((Call) condition) : condition;
        boolean nullSafe = isCall(comparison, ScalarFunction.IS_NOT_DISTINCT_FROM);
        if (!nullSafe && !isCall(comparison, ScalarFunction.EQUAL)) {
            return null;
        }
        List<Expression> operands = ((Call) comparison).arguments();
        for (List<Expression> sides : List.of(operands, operands.reversed())) {
            Expression left = sides.getFirst();
            Expression right = sides.getLast();
            if (!reads(left, rightIds) && reads(right, rightIds) && readsOnly(right, rightIds)) {
                return new JoinKey(left, right, nullSafe);
            }
        }
        return null;
    }

    /** Rewrites {@code a = b OR (a IS NULL AND b IS NULL)}, which is true exactly if a is not distinct from b. */
    private static Expression mergeNullTests(Call disjunction) {
        for (List<Expression> terms :
                List.of(disjunction.arguments(), disjunction.arguments().reversed())) {
            if (terms.size() == 2
                    && terms.getFirst() instanceof Call equality
                    && equality.function() == ScalarFunction.EQUAL) {
                List<Expression> operands = equality.arguments();
                Set<Expression> nullTests = operands.stream()
                        .map(operand -> createPredicate(ScalarFunction.IS_NULL, operand))
                        .collect(Collectors.toSet());
                if (nullTests.equals(Set.copyOf(Expressions.splitConjuncts(terms.getLast())))
                        && Types.haveSameEncoding(
                                operands.getFirst().type(), operands.getLast().type())) {
                    Type type = Types.isWidening(
                                    operands.getFirst().type(),
                                    operands.getLast().type())
                            ? operands.getLast().type()
                            : operands.getFirst().type();
                    return new Call(
                            ScalarFunction.IS_NOT_DISTINCT_FROM,
                            List.of(cast(operands.getFirst(), type), cast(operands.getLast(), type)),
                            Type.BOOLEAN);
                }
            }
        }
        return disjunction;
    }

    public static List<JoinKey> list(List<Expression> conditions, BitSet rightIds) {
        return conditions.stream()
                .flatMap(condition -> Stream.ofNullable(match(condition, rightIds)))
                .toList();
    }

    public static List<JoinKey> list(Join join) {
        return list(join.conditions(), Relations.findOutputs(join.right()));
    }

    /** Returns the equality on the key of {@code right}; absent unless that is a lookup table and has one. */
    public static @Nullable JoinKey findLookupKey(Relation right, List<Expression> conditions) {
        if (!(right instanceof Scan scan) || scan.table().lookupKey() == null) {
            return null;
        }
        List<JoinKey> keys = list(conditions, Relations.findOutputs(scan));
        return Stream.concat(keys.stream(), keys.stream().map(JoinKey::removeRightCast))
                .filter(key -> !key.nullSafe && key.right.equals(scan.findLookupKey()))
                .findFirst()
                .orElse(null);
    }

    /** Returns the condition with {@code newRight}, which has the values of the right side, in its place. */
    public Expression createCondition(Expression newRight) {
        return createPredicate(nullSafe ? ScalarFunction.IS_NOT_DISTINCT_FROM : ScalarFunction.EQUAL, left, newRight);
    }

    public JoinKey swapSides() {
        return new JoinKey(right, left, nullSafe);
    }

    /**
     * If the right side widens an exact column, returns a key on that column whose left side is the only value that can
     * match. It may be rounded, so the original condition must still be tested. Otherwise returns this key.
     */
    public JoinKey removeRightCast() {
        if (nullSafe
                || !isCall(right, ScalarFunction.CAST)
                || !(((Call) right).arguments().getFirst() instanceof ColumnReference column)
                || !Types.isWholeNumber(column.type())
                || !(Types.isExact(right.type()) || right.type().equals(Type.DOUBLE))
                || !Types.isWidening(column.type(), right.type())) {
            return this;
        }
        Expression candidate = Scalars.call(ScalarFunction.TRY_CAST, column.type(), left);
        double maximum = Types.getMaximum(column.type()).doubleValue();
        if (right.type().equals(Type.DOUBLE) && maximum >= MIN_INEXACT_DOUBLE) {
            Expression magnitude = Scalars.call(ScalarFunction.ABS, Type.DOUBLE, left);
            Expression isAmbiguous = and(List.of(
                    createPredicate(
                            ScalarFunction.GREATER_THAN_OR_EQUAL,
                            magnitude,
                            Literal.of(Type.DOUBLE, MIN_INEXACT_DOUBLE)),
                    createPredicate(ScalarFunction.LESS_THAN_OR_EQUAL, magnitude, Literal.of(Type.DOUBLE, maximum))));
            Expression error = Scalars.raise(
                    column.type(),
                    ErrorCode.UNSUPPORTED,
                    "A DOUBLE of magnitude 2^53 or more equals several keys of a lookup table. Cast it to "
                            + column.type());
            candidate = createCase(isAmbiguous, error, candidate);
        }
        return new JoinKey(candidate, column, false);
    }

    /** Returns the left side in the encoding of the right side, or NULL where no right value can equal it. */
    public Expression convertLeft() {
        Type type = right.type();
        if (Types.haveSameEncoding(left.type(), type)) {
            return left;
        }
        Expression converted = cast(left, type);
        if (Types.isWidening(left.type(), type)) {
            return converted;
        }
        Expression isRepresentable = and(List.of(
                createPredicate(ScalarFunction.GREATER_THAN_OR_EQUAL, left, Literal.of(type, Types.getMinimum(type))),
                createPredicate(ScalarFunction.LESS_THAN_OR_EQUAL, left, Literal.of(type, Types.getMaximum(type))),
                createPredicate(ScalarFunction.EQUAL, left, converted)));
        return createCase(isRepresentable, converted);
    }
}
