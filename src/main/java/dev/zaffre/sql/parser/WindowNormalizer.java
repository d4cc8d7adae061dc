package dev.zaffre.sql.parser;

import dev.zaffre.common.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.SqlWindow;

/**
 * Turns a window function into an opaque scalar one. Calcite then resolves and groups its operands like any others, and
 * leaves it in the projection of its query block.
 *
 * @param namedWindows the WINDOW clause of the query block
 */
record WindowNormalizer(RewrittenSql source, ExpressionNormalizer expressions, List<SqlNode> namedWindows) {
    /** Refuses a normalized {@code expression} of the clause {@code clauseName} if it has a window function. */
    static void refuseWindows(SqlNode expression, String clauseName, RewrittenSql source) {
        if (ExpressionNormalizer.containsOperation(expression, Operation.Window.class)) {
            throw source.getPosition(expression)
                    .createError(ErrorCode.INVALID_SQL, "Window functions are not allowed in " + clauseName);
        }
    }

    SqlNode normalize(SqlCall over) {
        SqlCall function = over.operand(0);
        List<SqlNode> filter = List.of();
        if (function.getKind() == SqlKind.FILTER) {
            filter = List.of(expressions.normalizeCondition(function.operand(1)));
            function = function.operand(0);
        }
        boolean ignoresNulls = function.getKind() == SqlKind.IGNORE_NULLS;
        if (ignoresNulls || function.getKind() == SqlKind.RESPECT_NULLS) {
            function = function.operand(0);
        }
        SqlLiteral quantifier = function.getFunctionQuantifier();
        if (function.getKind() == SqlKind.WITHIN_GROUP) {
            throw source.getPosition(over)
                    .createError(ErrorCode.UNSUPPORTED, "An aggregate with its own order is not supported with OVER");
        }
        SqlWindow window = resolveWindow(over.operand(1), namedWindows);
        SqlNode start = window.getLowerBound();
        SqlNode end = window.getUpperBound();
        List<SqlNode> offsets = new ArrayList<>();
        WindowDefinition definition = new WindowDefinition(
                ExpressionNormalizer.getName(function),
                quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT,
                ignoresNulls,
                window.getOrderList().stream().map(Direction::of).toList(),
                window.isRows(),
                start == null ? WindowDefinition.Bound.UNBOUNDED_PRECEDING : readBound(start, offsets),
                end == null ? WindowDefinition.Bound.CURRENT_ROW : readBound(end, offsets));
        List<List<SqlNode>> operandLists = List.of(
                expressions.normalizeArguments(function),
                filter,
                expressions.normalizeAll(window.getPartitionList()),
                expressions.normalizeOrderKeys(window.getOrderList()),
                offsets);
        operandLists.forEach(
                operands -> operands.forEach(operand -> refuseWindows(operand, "another window function", source)));
        return definition.createCall(over, operandLists);
    }

    /** Returns the kind of {@code bound}, and adds its offset to {@code offsets} if it has one. */
    private WindowDefinition.Bound readBound(SqlNode bound, List<SqlNode> offsets) {
        if (bound instanceof SqlCall offset) {
            offsets.add(expressions.normalize(offset.operand(0)));
            return bound.getKind() == SqlKind.PRECEDING
                    ? WindowDefinition.Bound.PRECEDING
                    : WindowDefinition.Bound.FOLLOWING;
        }
        if (SqlWindow.isCurrentRow(bound)) {
            return WindowDefinition.Bound.CURRENT_ROW;
        }
        return SqlWindow.isUnboundedPreceding(bound)
                ? WindowDefinition.Bound.UNBOUNDED_PRECEDING
                : WindowDefinition.Bound.UNBOUNDED_FOLLOWING;
    }

    /** Returns a window, or the name of one of {@code visibleWindows}, with the clauses that it inherits. */
    private SqlWindow resolveWindow(SqlNode reference, List<SqlNode> visibleWindows) {
        if (reference instanceof SqlIdentifier name) {
            List<SqlNode> matches = visibleWindows.stream()
                    .filter(window ->
                            String.valueOf(((SqlWindow) window).getDeclName()).equalsIgnoreCase(name.toString()))
                    .toList();
            if (matches.size() != 1) {
                throw source.getPosition(name)
                        .createError(
                                ErrorCode.INVALID_SQL,
                                "Window '" + name + "' has " + matches.size() + " definitions; expected 1");
            }
            return resolveWindow(
                    matches.getFirst(), visibleWindows.subList(0, visibleWindows.indexOf(matches.getFirst())));
        }
        SqlWindow window = (SqlWindow) reference;
        SqlIdentifier baseName = window.getRefName();
        if (baseName == null) {
            return window;
        }
        SqlWindow base = resolveWindow(baseName, visibleWindows);
        if (!window.getPartitionList().isEmpty()
                || base.getLowerBound() != null
                || (!base.getOrderList().isEmpty() && !window.getOrderList().isEmpty())) {
            throw source.getPosition(baseName)
                    .createError(
                            ErrorCode.INVALID_SQL,
                            "A window can neither override the keys of window '" + baseName + "' nor inherit a frame");
        }
        SqlWindow merged = SqlNode.clone(window);
        merged.setPartitionList(base.getPartitionList());
        merged.setOrderList(window.getOrderList().isEmpty() ? base.getOrderList() : window.getOrderList());
        return merged;
    }
}
