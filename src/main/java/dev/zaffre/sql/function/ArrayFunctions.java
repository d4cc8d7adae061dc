package dev.zaffre.sql.function;

import static dev.zaffre.sql.function.FormatFunctions.callText;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.coalesce;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.execution.expression.text.TextFunction;
import dev.zaffre.plan.ElementFunction;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ComparisonKeys;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The constructors, operators and functions of arrays, whose values are {@link ArrayText}. */
public final class ArrayFunctions {
    private static final Literal NULL_ELEMENT = toLiteral("NULL");

    private ArrayFunctions() {}

    static void defineAll(Functions functions) {
        functions.define(
                "array",
                "[any...]",
                "As `ARRAY[...]`",
                arguments -> createArray(
                        arguments.coercions().unify(arguments.values()),
                        arguments.coercions().findCommonType(arguments.values())));
        functions.define(
                "cardinality", "array", "The number of elements", arguments -> countElements(getArray(arguments, 0)));
        functions.define(
                "array_length array_upper",
                "array, integer",
                "That number for dimension 1; NULL if it is empty",
                arguments -> bindBound(arguments, countElements(getArray(arguments, 0))));
        functions.define(
                "array_lower",
                "array, integer",
                "1 for dimension 1; NULL if it is empty",
                arguments -> bindBound(arguments, Literal.of(Type.INTEGER, 1)));
        functions.define("array_get", "array, integer", "As `a[i]`", ArrayFunctions::bindSubscript);
        functions.define("array_slice", "array, integer, integer", "As `a[i:j]`", arguments -> {
            Expression array = getArray(arguments, 0);
            return callText(
                    TextFunction.ARRAY_SLICE,
                    array.type(),
                    array,
                    cast(arguments.getNumber(1), Type.BIGINT),
                    cast(arguments.getNumber(2), Type.BIGINT));
        });
        functions.define("array_position", "array, any", "The first index of an element", arguments -> {
            Expression index = searchElement(arguments);
            Expression notNull = createPredicate(ScalarFunction.IS_NOT_NULL, arguments.get(1));
            return createCase(
                    notNull,
                    createCase(Arithmetic.compareWithZero(ScalarFunction.GREATER_THAN, index), index),
                    Scalars.raise(Type.INTEGER, ErrorCode.UNSUPPORTED, "array_position of NULL is not supported"));
        });
        functions.define("contains", "array, any", "As `= ANY`, as in Trino", ArrayFunctions::bindMembership);
        functions.define(
                "array_cat array_append array_prepend",
                "array, array",
                "As `\\|\\|`, with an array, a last or a first element",
                ArrayFunctions::bindConcatenation);
        functions.define(
                "array_remove",
                "array, any",
                "Without the equal elements",
                arguments ->
                        callOnArrays(TextFunction.ARRAY_REMOVE, null, unifyArrays(arguments, /* wrapsText= */ true)));
        functions.define(
                "array_to_string array_join",
                "array, text [, text]",
                "The elements with a delimiter, and a text for NULL",
                arguments -> {
                    Expression[] operands = {getArray(arguments, 0), arguments.coerce(1, Type.VARCHAR)};
                    Expression joined = callText(TextFunction.ARRAY_TO_STRING, Type.VARCHAR, operands);
                    return arguments.size() == 2
                            ? joined
                            : coalesce(
                                    callText(
                                            TextFunction.ARRAY_TO_STRING,
                                            Type.VARCHAR,
                                            operands[0],
                                            operands[1],
                                            arguments.coerce(2, Type.VARCHAR)),
                                    joined);
                });
        functions.define("string_to_array", "text, text", "The fields between delimiters", ArrayFunctions::bindSplit);
    }

    /** Returns the text that {@code value} has as an element. It is never NULL. */
    public static Expression formatElement(Expression value) {
        Expression text = toElementText(value);
        return coalesce(
                Types.isNumeric(value.type()) ? text : callText(TextFunction.QUOTE_ELEMENT, Type.VARCHAR, text),
                NULL_ELEMENT);
    }

    /** Returns the array of {@code elements}, which have {@code elementType}. */
    public static Expression createArray(List<Expression> elements, Type elementType) {
        List<Expression> parts = new ArrayList<>();
        StringBuilder constantText = new StringBuilder("{");
        for (int index = 0; index < elements.size(); index++) {
            constantText.append(index == 0 ? "" : ",");
            Expression text = formatElement(elements.get(index));
            if (text instanceof Literal literal) {
                constantText.append(literal.text());
            } else {
                Collections.addAll(parts, toLiteral(constantText.toString()), text);
                constantText.setLength(0);
            }
        }
        constantText.append('}');
        parts.add(toLiteral(constantText.toString()));
        return parts.size() == 1
                ? new Literal(elementType.toArrayType(), constantText.toString())
                : call(ScalarFunction.CONCAT, elementType.toArrayType(), parts);
    }

    /** Returns the array of {@code type} with the result of {@code mapper} for each element, which may convert it in a zone. */
    static Expression mapElements(
            Expression array, Type type, Zone zone, BiFunction<Expression, Zone, Expression> mapper) {
        Expression element = cast(ElementFunction.ELEMENT_TEXT, array.type().getElementType());
        Expression result = mapper.apply(element, new Zone(ElementFunction.ZONE));
        ElementFunction function = new ElementFunction(formatElement(cast(result, type.getElementType())));
        Literal functionText = toLiteral(Json.formatText(function));
        return function.readsZone()
                ? call(ScalarFunction.MAP_ELEMENTS, type, array, functionText, zone.name())
                : call(ScalarFunction.MAP_ELEMENTS, type, array, functionText);
    }

    static Expression getArray(Arguments arguments, int index) {
        Expression value = arguments.coercions().adapt(arguments.get(index), Type.VARCHAR.toArrayType());
        if (!value.type().isArray()) {
            throw createInvalidError("Expected an array, not " + value.type());
        }
        return value;
    }

    static Expression countElements(Expression array) {
        return callText(TextFunction.ARRAY_LENGTH, Type.INTEGER, array);
    }

    static Expression getElement(Expression array, Expression index) {
        return cast(
                callText(TextFunction.ARRAY_ELEMENT, Type.VARCHAR, array, index),
                array.type().getElementType());
    }

    static Expression bindSplit(Arguments arguments) {
        Type type = Type.VARCHAR.toArrayType();
        Expression text = arguments.coerce(0, Type.VARCHAR);
        return coalesce(
                callText(TextFunction.STRING_TO_ARRAY, type, text, arguments.coerce(1, Type.VARCHAR)),
                callText(TextFunction.STRING_TO_ARRAY, type, text));
    }

    /** As in PostgreSQL, a NULL array counts as empty unless both are NULL. */
    static Expression bindConcatenation(Arguments arguments) {
        List<Expression> arrays =
                unifyArrays(arguments, arguments.functionName().endsWith("pend"));
        return coalesce(
                callOnArrays(TextFunction.ARRAY_CONCATENATE, null, arrays),
                coalesce(arrays.getFirst(), arrays.getLast()));
    }

    /** Binds {@code @>} of arrays or JSONB values, or {@code &&} of arrays. */
    static Expression bindContainment(Arguments arguments) {
        boolean isOverlap = arguments.functionName().equals("&&");
        List<Expression> values = arguments.coercions().unify(arguments.values());
        if (values.getFirst().type().equals(Type.JSONB) && !isOverlap) {
            return callOnArrays(TextFunction.JSON_CONTAINS, Type.BOOLEAN, values);
        }
        if (!values.getFirst().type().isArray()) {
            throw createInvalidError("The operator " + arguments.functionName() + " does not take "
                    + values.getFirst().type());
        }
        return callOnArrays(
                isOverlap ? TextFunction.ARRAYS_OVERLAP : TextFunction.ARRAY_CONTAINS,
                Type.BOOLEAN,
                Lists.transform(values, ComparisonKeys::toKey));
    }

    private static Expression bindSubscript(Arguments arguments) {
        return arguments.get(0).type().isJson()
                ? JsonFunctions.bindSubscript(arguments)
                : getElement(getArray(arguments, 0), cast(arguments.getNumber(1), Type.BIGINT));
    }

    /** An empty array has no dimension. */
    private static Expression bindBound(Arguments arguments, Expression bound) {
        return createCase(
                Scalars.and(List.of(
                        createPredicate(ScalarFunction.EQUAL, arguments.coerce(1, Type.BIGINT), toLiteral(1)),
                        hasElements(getArray(arguments, 0)))),
                bound);
    }

    /** Binds {@code value = ANY (array)}, with the array first. */
    private static Expression bindMembership(Arguments arguments) {
        Expression hasElements = hasElements(getArray(arguments, 0));
        return createCase(
                hasElements,
                Arithmetic.compareWithZero(ScalarFunction.GREATER_THAN, searchElement(arguments)),
                hasElements);
    }

    private static Expression hasElements(Expression array) {
        return createPredicate(ScalarFunction.NOT_EQUAL, array, new Literal(array.type(), "{}"));
    }

    private static Expression searchElement(Arguments arguments) {
        Coercions coercions = arguments.coercions();
        Expression array = getArray(arguments, 0);
        Type elementType = array.type().getElementType();
        Expression value = coercions.adapt(arguments.get(1), elementType);
        Type commonType = requireNonNullElse(coercions.findOperandType(elementType, value.type()), elementType);
        Expression element = coercions.coerce(value, commonType);
        return callText(
                TextFunction.ARRAY_SEARCH,
                Type.INTEGER,
                ComparisonKeys.toKey(coercions.convert(array, commonType.toArrayType())),
                toElementText(commonType.equals(Type.JSONB) ? ComparisonKeys.toKey(element) : element));
    }

    /** Makes an array of an argument that is an element. With {@code wrapsText}, a string literal is one too. */
    private static List<Expression> unifyArrays(Arguments arguments, boolean wrapsText) {
        Coercions coercions = arguments.coercions();
        int arrayIndex =
                arguments.get(1).type().isArray() || arguments.functionName().equals("array_prepend") ? 1 : 0;
        Expression array = getArray(arguments, arrayIndex);
        Expression other = arguments.get(1 - arrayIndex);
        if (!other.type().isArray() && (wrapsText || !(other instanceof Expression.Untyped))) {
            Expression element = coercions.adapt(other, array.type().getElementType());
            other = createArray(List.of(element), element.type());
        }
        return coercions.unify(arrayIndex == 0 ? List.of(array, other) : List.of(other, array));
    }

    /** Without a {@code type}, the result has that of the arrays. */
    private static Expression callOnArrays(TextFunction function, @Nullable Type type, List<Expression> arrays) {
        return callText(
                function, requireNonNullElse(type, arrays.getFirst().type()), arrays.getFirst(), arrays.getLast());
    }

    private static Expression toElementText(Expression value) {
        Expression text = cast(value, Type.VARCHAR);
        return value.type().equals(Type.BOOLEAN) ? call(ScalarFunction.LEFT, Type.VARCHAR, text, toLiteral(1)) : text;
    }
}
