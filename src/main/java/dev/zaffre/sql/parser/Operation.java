package dev.zaffre.sql.parser;

import dev.zaffre.plan.Expression.Literal;
import java.util.List;
import java.util.Set;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.sql.SqlOperator;
import org.jspecify.annotations.Nullable;

/** The meaning of a call in the relational tree, which Calcite treats as opaque. Line numbers refer to {@link RewrittenSql}. */
public sealed interface Operation {
    /** The name of the identity function around a condition, which gives it the type BOOLEAN for Calcite. */
    String CONDITION = "?condition";
    /** The name of the identity function around a column of an enclosing query, which exempts it from grouping. */
    String OUTER_COLUMN = "?outer";

    /** The name of a group key that only makes a grouping set unique. It has no value. */
    String GROUPING_SET_TAG = "?tag";

    /** The name of the identity function around a group key that would otherwise equal another. */
    String KEY_COPY = "?copy";

    Set<String> AGGREGATE_NAMES = Set.of(("count sum min max avg any_value bool_and bool_or every grouping"
                    + " stddev stddev_samp stddev_pop variance var_samp var_pop")
            .split(" "));

    /** A literal whose value is in the token at {@code lineNumber}. */
    record Placeholder(int lineNumber) implements Operation {}

    /** Any other literal. NULL has the type VARCHAR until its context gives it another. */
    record Constant(Literal literal) implements Operation {}

    /** An operator, function or aggregate, by its lower-case name, such as {@code +}, {@code not like} or {@code sum}. */
    record Named(String name, int lineNumber) implements Operation {}

    /** A cast of the only operand. */
    record Cast(TypeName target, int lineNumber) implements Operation {}

    /**
     * A subquery. The operands of its call are the values of the enclosing query that it reads; inside {@code query},
     * they are the dynamic parameters {@code parameterIndexes}.
     */
    record Subquery(RelRoot query, List<Integer> parameterIndexes, int lineNumber) implements Operation {}

    /** Returns the operation of {@code operator}; absent for Calcite's own operators. */
    static @Nullable Operation find(SqlOperator operator) {
        return switch (operator) {
            case OpaqueFunction function -> function.getOperation();
            case OpaqueAggregate aggregate -> aggregate.getOperation();
            default -> null;
        };
    }
}
