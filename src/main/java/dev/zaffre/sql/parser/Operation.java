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

    /** The name of a condition that keeps every row, and marks a query block that calls {@code random} but reads no outer column. */
    String UNCORRELATED = "?uncorrelated";

    /** The name of the identity function around the ON of a join that is planned above the tables before a comma, but does not see them. */
    String AFTER_COMMA = "?after comma";

    /** The name of a group key that only makes a grouping set unique. It has no value. */
    String GROUPING_SET_TAG = "?tag";

    /** The name of the identity function around a group key that would otherwise equal another. */
    String KEY_COPY = "?copy";

    /** The name of a function that only groups operands of a {@link Window}. */
    String LIST = "?list";

    /**
     * The name of a condition of WHERE or HAVING that carries QUALIFY and DISTINCT ON. Its first operand is the original
     * condition; the others apply one after the other, once the windows of the select list have been evaluated.
     */
    String WINDOW_FILTERS = "?window filters";

    /** The name of a first select item that holds the keys of DISTINCT ON. */
    String DISTINCT_ON = "?distinct on";

    /** The name of the group key that stands for GROUP BY ALL. */
    String GROUP_BY_ALL = "?all";

    /** The name of the only select item of the derived table that stands for {@code generate_series}. */
    String SERIES = "?series";

    /** The name of the function that encodes a row value for {@code count}. */
    String ROW_KEY = "?row key";

    Set<String> AGGREGATE_NAMES =
            Set.of(("count sum min max avg any_value arbitrary bool_and bool_or every grouping count_if"
                            + " stddev stddev_samp stddev_pop variance var_samp var_pop corr covar_samp covar_pop regr_slope regr_intercept"
                            + " approx_distinct approx_count_distinct median percentile_cont percentile_disc quantile_cont quantile_disc"
                            + " approx_percentile mode string_agg listagg min_by max_by")
                    .split(" "));

    /** The functions that require OVER. */
    Set<String> WINDOW_NAMES =
            Set.of("row_number rank dense_rank percent_rank cume_dist ntile lag lead first_value last_value nth_value"
                    .split(" "));

    /** A literal whose value is in the token at {@code lineNumber}. */
    record Placeholder(int lineNumber) implements Operation {}

    /** Any other literal. NULL has the type VARCHAR until its context gives it another. */
    record Constant(Literal literal) implements Operation {}

    /** An operator or function, by its lower-case name, such as {@code +}, {@code not like} or {@code abs}. */
    record Named(String name, int lineNumber) implements Operation {}

    /** An aggregate. Its last operands are the keys of its WITHIN GROUP clause, one for each of {@code directions}. */
    record Aggregate(String name, List<Direction> directions, int lineNumber) implements Operation {}

    /** A window function. Its operands are five {@link #LIST}s: arguments, FILTER, partition keys, order keys, frame offsets. */
    record Window(WindowDefinition definition, int lineNumber) implements Operation {}

    /** A cast of the only operand. */
    record Cast(TypeName target, int lineNumber) implements Operation {}

    /**
     * A subquery. The operands of its call are the values of the enclosing query that it reads; inside {@code query},
     * they are the dynamic parameters {@code parameterIndexes}.
     *
     * @param isRandomForEachRow whether it is correlated and calls {@code random}
     */
    record Subquery(RelRoot query, List<Integer> parameterIndexes, int lineNumber, boolean isRandomForEachRow)
            implements Operation {}

    /**
     * The condition of a filter that keeps every row, and marks its input as a copy of the WITH query at {@code lineNumber}.
     *
     * @param correlationDepth the number of subqueries around the definition, or 0 if it reads no outer column
     */
    record WithReference(int lineNumber, int correlationDepth) implements Operation {}

    /** The equality of the column {@code name} of USING or NATURAL. The merged column is the first operand. */
    record MergedColumn(String name, int lineNumber) implements Operation {}

    /** Returns the operation of {@code operator}; absent for Calcite's own operators. */
    static @Nullable Operation find(SqlOperator operator) {
        return switch (operator) {
            case OpaqueFunction function -> function.getOperation();
            case OpaqueAggregate aggregate -> aggregate.getOperation();
            default -> null;
        };
    }
}
