package dev.zaffre.sql.parser;

import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;

/**
 * The parts of a window function that are not expressions.
 *
 * @param directions one for each order key
 * @param countsRows whether the frame is of ROWS rather than a RANGE
 */
public record WindowDefinition(
        String name,
        boolean isDistinct,
        boolean ignoresNulls,
        List<Direction> directions,
        boolean countsRows,
        Bound start,
        Bound end) {
    /** The kinds of the bounds of a frame, in the order of their rows. */
    public enum Bound {
        UNBOUNDED_PRECEDING,
        PRECEDING,
        CURRENT_ROW,
        FOLLOWING,
        UNBOUNDED_FOLLOWING
    }

    /** Returns the call of an {@link Operation.Window} at the position of {@code original}. */
    SqlCall createCall(SqlNode original, List<List<SqlNode>> operandLists) {
        return new OpaqueFunction(toString(), new Operation.Window(this, RewrittenSql.getLineNumber(original)))
                .createCall(
                        original.getParserPosition(),
                        operandLists.stream()
                                .map(operands -> OpaqueFunction.createCall(Operation.LIST, original, operands))
                                .toList());
    }
}
