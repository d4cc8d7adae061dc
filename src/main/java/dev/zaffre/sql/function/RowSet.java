package dev.zaffre.sql.function;

import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.toLiteral;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.sql.logical.Scalars;
import java.util.List;
import java.util.function.BiFunction;

/**
 * The rows of one call of a set-returning function.
 *
 * @param source an array with an element for each row, or their number; NULL stands for none
 * @param columnNames empty if the only column has the name of the function or its alias
 * @param computeRow maps a row's BIGINT index from 1, and its element if there is an array, to the row
 */
public record RowSet(Expression source, List<String> columnNames, BiFunction<Expression, Expression, Row> computeRow) {
    /** The row exists only if {@code condition} is true. */
    public record Row(List<Expression> values, Expression condition) {
        Row(Expression... values) {
            this(List.of(values), Scalars.TRUE);
        }
    }

    /** Returns the set of one row with {@code value}. */
    public static RowSet ofValue(Expression value) {
        return new RowSet(toLiteral(1), List.of(), (_, _) -> new Row(Scalars.resolveText(value)));
    }

    /** Returns the same rows, with their number as the source. */
    public RowSet countRows() {
        return source.type().isArray()
                ? new RowSet(
                        cast(ArrayFunctions.countElements(source), Type.BIGINT),
                        columnNames,
                        (index, _) -> computeRow.apply(index, ArrayFunctions.getElement(source, index)))
                : this;
    }
}
