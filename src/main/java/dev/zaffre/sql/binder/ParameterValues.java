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
 * @param isDescribed whether the statement is only described, so that a missing value is NULL
 */
public record ParameterValues(
        List<Literal> values,
        Map<Integer, List<Literal>> arraysByIndex,
        Map<Integer, Type> declaredTypes,
        boolean isDescribed) {
    /** Returns whether {@code declaredType} may normalize or refuse the text of a scalar parameter. */
    public static boolean isParsed(@Nullable Type declaredType) {
        return declaredType != null && (declaredType.isJson() || declaredType.equals(Type.TIME));
    }
}
