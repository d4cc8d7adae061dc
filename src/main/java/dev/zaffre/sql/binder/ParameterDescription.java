package dev.zaffre.sql.binder;

import dev.zaffre.columnar.Type;

/**
 * The type of a parameter.
 *
 * @param type the declared type, or else that of the parameter's first context, or else VARCHAR
 * @param isArray whether the parameter is an array, whose elements have {@code type}
 * @param acceptsElement whether its first context is a concatenation with an array, which also takes one element of {@code type}
 */
public record ParameterDescription(Type type, boolean isArray, boolean acceptsElement, SuggestedType suggestedType) {}
