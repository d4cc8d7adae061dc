package dev.zaffre.sql;

import dev.zaffre.columnar.Column;
import dev.zaffre.sql.parser.ParameterType;
import java.util.List;

/**
 * What is known about a statement before its parameters have values.
 *
 * @param columns the result's columns; the type of one that is computed from a parameter can change with the value
 * @param parameterTypes the type that each parameter's context suggests, or VARCHAR
 */
public record StatementDescription(List<Column> columns, List<ParameterType> parameterTypes) {}
