package dev.zaffre.sql;

import dev.zaffre.columnar.Column;
import dev.zaffre.sql.parser.ParameterContexts.ContextType;
import dev.zaffre.sql.parser.ParameterType;
import java.util.List;

/**
 * What is known about a statement before its parameters have values.
 *
 * @param columns the result's columns; the type of one that is computed from a parameter can change with the value
 * @param parameterTypes the type in which a Flight SQL client should send each parameter
 * @param contextTypes the type to which the binder converts each parameter that has no type of its own
 * @param integerDivisionCount the number of divisions that truncate, or 0 for a statement without parameters
 */
public record StatementDescription(
        List<Column> columns,
        List<ParameterType> parameterTypes,
        List<ContextType> contextTypes,
        int integerDivisionCount) {
    /** A parameter that the statement does not use is text. */
    public ContextType getContextType(int index) {
        return index < contextTypes.size() ? contextTypes.get(index) : ContextType.TEXT;
    }
}
