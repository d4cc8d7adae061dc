package dev.zaffre.sql.function;

import static dev.zaffre.sql.function.FormatFunctions.callText;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.coalesce;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.execution.expression.text.TextFunction;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The operators and functions of JSON and JSONB, and Trino's functions with a path. */
final class JsonFunctions {
    private static final Type TEXT_ARRAY = Type.VARCHAR.toArrayType();

    private JsonFunctions() {}

    static void defineAll(Functions functions) {
        functions.define(
                "to_json to_jsonb",
                "any",
                "The value as JSON",
                arguments -> castResult(arguments, convertToJson(arguments.get(0), arguments.coercions())));
        functions.define(
                "json_build_array jsonb_build_array",
                "[any...]",
                "An array of the values",
                arguments -> castResult(arguments, buildValue(arguments, /* isObject= */ false)));
        functions.define(
                "json_build_object jsonb_build_object",
                "[text, any...]",
                "An object of alternating keys and values",
                arguments -> castResult(arguments, buildValue(arguments, /* isObject= */ true)));
        functions.define(
                "json_typeof jsonb_typeof",
                "json",
                "The name of its type",
                arguments -> callText(TextFunction.JSON_TYPE, Type.VARCHAR, getJson(arguments)));
        functions.define(
                "json_array_length jsonb_array_length",
                "json",
                "The number of elements",
                arguments -> ArrayFunctions.countElements(listMembers(getJson(arguments), "array")));
        functions.define(
                "json_extract_path jsonb_extract_path", "json, text...", "As `#>`", JsonFunctions::bindKeyList);
        functions.define(
                "json_extract_path_text jsonb_extract_path_text",
                "json, text...",
                "As `#>>`",
                arguments -> unquoteValue(bindKeyList(arguments)));
        functions.define(
                "array_to_json",
                "array",
                "As `to_json`",
                arguments -> convertToJson(ArrayFunctions.getArray(arguments, 0), arguments.coercions()));
        functions.define("jsonb_exists", "json, text", "As `?`", arguments -> {
            Expression key = arguments.coerce(1, Type.VARCHAR);
            return createCase(
                    createPredicate(ScalarFunction.IS_NOT_NULL, key),
                    testKeys(
                            TextFunction.JSON_HAS_ANY_KEY,
                            arguments,
                            ArrayFunctions.createArray(List.of(key), Type.VARCHAR)));
        });
        functions.define(
                "jsonb_exists_any",
                "json, array",
                "As `?\\|`",
                arguments -> testKeys(TextFunction.JSON_HAS_ANY_KEY, arguments, arguments.coerce(1, TEXT_ARRAY)));
        functions.define(
                "jsonb_exists_all",
                "json, array",
                "As `?&`",
                arguments -> testKeys(TextFunction.JSON_HAS_ALL_KEYS, arguments, arguments.coerce(1, TEXT_ARRAY)));
        functions.define(
                "json_extract",
                "json, text",
                "The value at a path such as `$.items[0].name`, as in Trino",
                JsonFunctions::bindPath);
        functions.define(
                "json_extract_scalar", "json, text", "Its text, unless it is an object or an array", arguments -> {
                    Expression value = bindPath(arguments);
                    Expression typeName = callText(TextFunction.JSON_TYPE, Type.VARCHAR, value);
                    return createCase(
                            Scalars.not(createPredicate(
                                    ScalarFunction.IN, typeName, toLiteral("object"), toLiteral("array"))),
                            unquoteValue(value));
                });
    }

    private static Expression castResult(Arguments arguments, Expression json) {
        return cast(json, arguments.functionName().contains("jsonb") ? Type.JSONB : Type.JSON);
    }

    /** Binds {@code ->}, {@code ->>}, {@code #>} or {@code #>>}. */
    static Expression bindExtraction(Arguments arguments) {
        Expression json = getJson(arguments);
        Expression value;
        if (arguments.functionName().startsWith("#")) {
            value = callText(TextFunction.JSON_PATH, json.type(), json, arguments.coerce(1, TEXT_ARRAY));
        } else if (arguments.get(1).type().isInteger()) {
            value = callText(TextFunction.JSON_ELEMENT, json.type(), json, arguments.get(1));
        } else {
            value = callText(TextFunction.JSON_FIELD, json.type(), json, arguments.coerce(1, Type.VARCHAR));
        }
        return arguments.functionName().endsWith(">>") ? unquoteValue(value) : value;
    }

    /** Returns the first argument. Unlike in PostgreSQL, text is read as JSON, because Parquet files store it so. */
    static Expression getJson(Arguments arguments) {
        Expression value = arguments.get(0);
        if (arguments.functionName().startsWith("jsonb_")) {
            return cast(value.type().isJson() ? value : parseText(arguments, Type.JSONB), Type.JSONB);
        }
        return value.type().isJson() ? value : parseText(arguments, Type.JSON);
    }

    private static Expression parseText(Arguments arguments, Type type) {
        return arguments.coercions().convert(arguments.coerce(0, Type.VARCHAR), type);
    }

    /** Unlike {@code ->}, a subscript takes a text as the index of an array, and a number as the key of an object. */
    static Expression bindSubscript(Arguments arguments) {
        Expression json = arguments.get(0);
        Expression key = arguments.get(1).type().isInteger()
                ? cast(arguments.get(1), Type.VARCHAR)
                : arguments.coerce(1, Type.VARCHAR);
        return callText(
                TextFunction.JSON_PATH, json.type(), json, ArrayFunctions.createArray(List.of(key), Type.VARCHAR));
    }

    /** Returns the array of the values in {@code json}, which must be an "array" or an "object". */
    static Expression listMembers(Expression json, String typeName) {
        return callText(TextFunction.JSON_MEMBERS, json.type().toArrayType(), json, toLiteral(typeName));
    }

    static Expression unquoteValue(Expression json) {
        return callText(TextFunction.JSON_UNQUOTE, Type.VARCHAR, json);
    }

    private static Expression testKeys(TextFunction function, Arguments arguments, Expression keys) {
        return callText(function, Type.BOOLEAN, getJson(arguments), keys);
    }

    private static Expression bindKeyList(Arguments arguments) {
        Expression json = getJson(arguments);
        List<Expression> keys = IntStream.range(1, arguments.size())
                .mapToObj(index -> arguments.coerce(index, Type.VARCHAR))
                .toList();
        return callText(TextFunction.JSON_PATH, json.type(), json, ArrayFunctions.createArray(keys, Type.VARCHAR));
    }

    /** As in Trino, invalid text gives NULL. */
    private static Expression bindPath(Arguments arguments) {
        Expression json = arguments.get(0).type().isJson()
                ? arguments.get(0)
                : call(ScalarFunction.TRY_CAST, Type.JSON, arguments.coerce(0, Type.VARCHAR));
        return callText(
                TextFunction.JSON_PATH,
                json.type(),
                json,
                callText(TextFunction.PARSE_JSON_PATH, TEXT_ARRAY, arguments.coerce(1, Type.VARCHAR)));
    }

    private static Expression convertToJson(Expression value, Coercions coercions) {
        Type type = value.type().isArray() ? value.type().getElementType() : value.type();
        String kind = switch (type.kind()) {
            case BOOLEAN -> "boolean";
            case TIMESTAMP, TIMESTAMPTZ -> "timestamp";
            default -> type.isJson() ? "json" : Types.isNumeric(type) ? "number" : "string";
        };
        return callText(
                value.type().isArray() ? TextFunction.ARRAY_TO_JSON : TextFunction.TO_JSON,
                Type.JSON,
                coercions.convert(value, Type.VARCHAR),
                toLiteral(kind));
    }

    /** The arguments of an object alternate between keys and values. */
    private static Expression buildValue(Arguments arguments, boolean isObject) {
        if (isObject && arguments.size() % 2 == 1) {
            throw createInvalidError(arguments.functionName() + " requires a value for each key");
        }
        Coercions coercions = arguments.coercions();
        List<Expression> parts = new ArrayList<>(List.of(toLiteral(isObject ? "{" : "[")));
        for (int index = 0; index < arguments.size(); index++) {
            boolean isKey = isObject && index % 2 == 0;
            if (index > 0) {
                parts.add(toLiteral(isObject && !isKey ? " : " : ", "));
            }
            parts.add(coalesce(
                    convertToJson(
                            isKey ? coercions.convert(arguments.get(index), Type.VARCHAR) : arguments.get(index),
                            coercions),
                    isKey
                            ? Scalars.raise(
                                    Type.JSON, ErrorCode.INVALID_VALUE, "The key of a JSON object must not be NULL")
                            : new Literal(Type.JSON, "null")));
        }
        parts.add(toLiteral(isObject ? "}" : "]"));
        return call(ScalarFunction.CONCAT, Type.JSON, parts);
    }
}
