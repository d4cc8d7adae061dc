package dev.zaffre.plan;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.ColumnReference;

/**
 * What {@link ScalarFunction#MAP_ELEMENTS} computes for each element. A call has it as a JSON literal, so that no rewrite takes its
 * columns for those of the rows.
 *
 * @param body reads {@link #ELEMENT_TEXT} and {@link #ZONE}, and gives the quoted text of the new element, which is never NULL
 */
public record ElementFunction(Expression body) {
    public static final ColumnReference ELEMENT_TEXT = new ColumnReference(0, Type.VARCHAR);
    public static final ColumnReference ZONE = new ColumnReference(1, Type.VARCHAR);

    public boolean readsZone() {
        return Expressions.findColumns(body).get(ZONE.index());
    }

    /** Returns the body with the literal {@code zone}, as an expression of the element's text alone. */
    public Expression bindZone(Expression zone) {
        return Expressions.replaceColumns(body, column -> column.equals(ZONE) ? zone : column);
    }
}
