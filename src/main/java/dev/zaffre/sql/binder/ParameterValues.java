package dev.zaffre.sql.binder;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The values of a statement's parameters. A VARCHAR has no type of its own, like a string literal.
 *
 * @param arraysByIndex the elements of the parameters that are arrays
 * @param declaredTypes by index, the types that replace that of the context
 */
public record ParameterValues(
        List<Literal> values, Map<Integer, List<Literal>> arraysByIndex, Map<Integer, Type> declaredTypes, Use use) {
    /** What the statement is bound for. */
    public enum Use {
        EXECUTION,
        /** A missing value is NULL. */
        DESCRIPTION,
        /** The result defines the columns of a table. Any other result would show a UUID as bytes, so there it is its text. */
        NEW_TABLE
    }

    boolean isDescribed() {
        return use == Use.DESCRIPTION;
    }

    /** Returns whether {@code declaredType} may normalize or refuse the text of a scalar parameter. */
    public static boolean isParsed(@Nullable Type declaredType) {
        return declaredType != null && (declaredType.isJson() || declaredType.equals(Type.TIME));
    }
}
