package dev.zaffre.sql.binder;

import com.google.common.collect.Streams;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.parser.Operation;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rex.RexDynamicParam;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;

/**
 * Tracks the values that derive from EXTRACT or {@code date_part} without a cast. They are BIGINT, so that clients get plain
 * numbers, but PostgreSQL does not give them an integer type, so their division must not truncate.
 */
final class ExtractedFields {
    /** The target of a cast that keeps the type of its operand, and only makes it count as extracted. */
    static final String TYPE_NAME = "?extracted";

    /** The functions whose result has the common type of their operands, apart from conditions and offsets. */
    private static final Set<String> PROPAGATING_FUNCTIONS = Set.of(
            "+",
            "-",
            "*",
            "%",
            "mod",
            "abs",
            "case",
            "coalesce",
            "ifnull",
            "nullif",
            "greatest",
            "least",
            Operation.OUTER_COLUMN,
            Operation.KEY_COPY,
            Operation.SERIES,
            Operation.LIST);

    /** The aggregates and window functions that return one of their input values. A sum of BIGINT is a DECIMAL already. */
    private static final Set<String> SELECTING_FUNCTIONS =
            Set.of(("min max any_value arbitrary mode percentile_disc quantile_disc approx_percentile min_by max_by"
                            + " lag lead first_value last_value nth_value")
                    .split(" "));

    private final BitSet columnIds = new BitSet();
    private final BitSet parameterIndexes = new BitSet();
    private final BitSet subqueryLineNumbers = new BitSet();

    static boolean keepsOperandType(String name) {
        return PROPAGATING_FUNCTIONS.contains(name) || SELECTING_FUNCTIONS.contains(name);
    }

    boolean contains(ColumnReference column) {
        return columnIds.get(column.index());
    }

    /** {@code node} is an expression over {@code fields} whose subqueries have been bound. */
    boolean contains(RexNode node, List<ColumnReference> fields) {
        List<RexNode> operands = ExpressionBinder.getOperands(node);
        return switch (ExpressionBinder.findOperation(node)) {
            case Operation.Named named ->
                ExpressionBinder.FIELD_FUNCTIONS.contains(named.name())
                        || (PROPAGATING_FUNCTIONS.contains(named.name())
                                && operands.stream().anyMatch(operand -> contains(operand, fields)));
            case Operation.Window window ->
                SELECTING_FUNCTIONS.contains(window.definition().name()) && contains(operands.getFirst(), fields);
            case Operation.Cast conversion -> conversion.target().name().equals(TYPE_NAME);
            case Operation.Subquery subquery -> subqueryLineNumbers.get(subquery.lineNumber());
            case null, default ->
                (node instanceof RexInputRef field && contains(fields.get(field.getIndex())))
                        || (node instanceof RexDynamicParam parameter && parameterIndexes.get(parameter.getIndex()));
        };
    }

    void addColumnIf(boolean isExtracted, ColumnReference column) {
        columnIds.set(column.index(), isExtracted || contains(column));
    }

    void addParameter(int parameterIndex, RexNode argument, List<ColumnReference> fields) {
        parameterIndexes.set(parameterIndex, contains(argument, fields));
    }

    void addSubquery(int lineNumber, ColumnReference firstField) {
        subqueryLineNumbers.set(lineNumber, contains(firstField));
    }

    /** Each of the leading {@code copies} has values of the element of {@code sources} at the same index. */
    void addCopies(List<ColumnReference> sources, List<ColumnReference> copies) {
        Streams.forEachPair(sources.stream(), copies.stream(), (source, copy) -> addColumnIf(contains(source), copy));
    }

    void addAggregate(LogicalAggregate aggregate, List<ColumnReference> inputs, List<ColumnReference> outputs) {
        addCopies(aggregate.getGroupSet().asList().stream().map(inputs::get).toList(), outputs);
        int outputIndex = aggregate.getGroupCount();
        for (AggregateCall call : aggregate.getAggCallList()) {
            ColumnReference output = outputs.get(outputIndex++);
            if (Operation.find(call.getAggregation()) instanceof Operation.Aggregate function
                    && SELECTING_FUNCTIONS.contains(function.name())) {
                int argumentIndex = function.name().equals("percentile_disc") ? 1 : 0;
                addColumnIf(contains(inputs.get(call.getArgList().get(argumentIndex))), output);
            }
        }
    }
}
