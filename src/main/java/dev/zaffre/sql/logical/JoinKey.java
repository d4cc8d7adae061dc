package dev.zaffre.sql.logical;

import static dev.zaffre.sql.logical.Scalars.and;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.choose;
import static dev.zaffre.sql.logical.Scalars.isCall;
import static dev.zaffre.sql.logical.Scalars.reads;
import static dev.zaffre.sql.logical.Scalars.readsOnly;
import static dev.zaffre.sql.logical.Scalars.test;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.Scan;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A join condition that equates an expression of the left side with one of the right side. */
public record JoinKey(Expression left, Expression right, boolean nullSafe) {
    /** Returns the key that {@code condition} is, given the columns of the right side; absent if it is none. */
    public static @Nullable JoinKey match(Expression condition, BitSet rightIds) {
        boolean nullSafe = isCall(condition, ScalarFunction.IS_NOT_DISTINCT_FROM);
        if (!nullSafe && !isCall(condition, ScalarFunction.EQUAL)) {
            return null;
        }
        List<Expression> operands = ((Call) condition).arguments();
        for (List<Expression> sides : List.of(operands, operands.reversed())) {
            Expression left = sides.getFirst();
            Expression right = sides.getLast();
            if (!reads(left, rightIds) && reads(right, rightIds) && readsOnly(right, rightIds)) {
                return new JoinKey(left, right, nullSafe);
            }
        }
        return null;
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
        return list(conditions, Relations.findOutputs(scan)).stream()
                .filter(key -> !key.nullSafe && key.right.equals(scan.findLookupKey()))
                .findFirst()
                .orElse(null);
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
                test(ScalarFunction.GREATER_THAN_OR_EQUAL, left, Literal.of(type, Types.getMinimum(type))),
                test(ScalarFunction.LESS_THAN_OR_EQUAL, left, Literal.of(type, Types.getMaximum(type))),
                test(ScalarFunction.EQUAL, left, converted)));
        return choose(isRepresentable, converted);
    }
}
