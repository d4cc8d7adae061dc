package dev.zaffre.sql.function;

import static dev.zaffre.columnar.Type.BIGINT;
import static dev.zaffre.columnar.Type.BOOLEAN;
import static dev.zaffre.columnar.Type.INTEGER;
import static dev.zaffre.columnar.Type.VARCHAR;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.coalesce;
import static dev.zaffre.sql.logical.Scalars.isNull;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.execution.regex.Regex;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ComparisonKeys;
import dev.zaffre.sql.logical.PlanningVersion;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** The functions of text and bytes. */
final class StringFunctions {
    private static final Literal SPACE = toLiteral(" ");
    private static final Literal EMPTY = toLiteral("");

    private StringFunctions() {}

    static void defineAll(Functions functions) {
        functions.define(
                "length char_length character_length",
                "text",
                "The number of characters, or of a `VARBINARY`'s bytes",
                arguments -> callOnStrings(ScalarFunction.LENGTH, INTEGER, arguments));
        functions.define(
                "octet_length",
                "text",
                "The number of bytes",
                arguments -> callOnStrings(ScalarFunction.OCTET_LENGTH, INTEGER, arguments));
        functions.define(
                "md5",
                "text",
                "The digest in hexadecimal",
                arguments -> callOnStrings(ScalarFunction.MD5, VARCHAR, arguments));
        functions.defineFixed("upper", "text", "In upper case", ScalarFunction.UPPER, VARCHAR);
        functions.defineFixed("lower", "text", "In lower case", ScalarFunction.LOWER, VARCHAR);
        functions.defineFixed(
                "initcap", "text", "With a capital at the start of each word", ScalarFunction.INITCAP, VARCHAR);
        functions.defineFixed("reverse", "text", "In reverse order", ScalarFunction.REVERSE, VARCHAR);
        functions.defineFixed(
                "left",
                "text, integer",
                "The first characters; a negative count omits the last",
                ScalarFunction.LEFT,
                VARCHAR);
        functions.defineFixed(
                "right",
                "text, integer",
                "The last characters; a negative count omits the first",
                ScalarFunction.RIGHT,
                VARCHAR);
        functions.defineFixed("repeat", "text, integer", "That many copies", ScalarFunction.REPEAT, VARCHAR);
        functions.defineFixed(
                "replace",
                "text, text, text",
                "With each occurrence of the second replaced by the third",
                ScalarFunction.REPLACE,
                VARCHAR);
        functions.defineFixed(
                "split_part", "text, text, integer", "A field between delimiters", ScalarFunction.SPLIT_PART, VARCHAR);
        functions.defineFixed(
                "strpos",
                "text, text",
                "The position of the second in the first, or 0",
                ScalarFunction.POSITION,
                INTEGER);
        functions.defineFixed(
                "starts_with", "text, text", "Whether it has the prefix", ScalarFunction.STARTS_WITH, BOOLEAN);
        functions.defineFixed(
                "ends_with", "text, text", "Whether it has the suffix", ScalarFunction.ENDS_WITH, BOOLEAN);
        functions.defineFixed("ascii", "text", "The first code point", ScalarFunction.ASCII, INTEGER);
        functions.defineFixed("chr", "integer", "The character of a code point", ScalarFunction.CHR, VARCHAR);
        defineParts(functions);
    }

    private static void defineParts(Functions functions) {
        functions.define("position", "text, text", "As `position(part IN text)`", arguments -> {
            Type type = chooseStringType(arguments);
            return call(ScalarFunction.POSITION, INTEGER, arguments.coerce(1, type), arguments.coerce(0, type));
        });
        functions.define(
                "substr",
                "text, integer [, integer]",
                "The part with a start and a length",
                StringFunctions::bindSlice);
        functions.define(
                "substring",
                "text, integer [, integer]",
                "As `substr`, also with `FROM` and `FOR`. With a pattern, the first group of its match, or else the match",
                StringFunctions::bindSubstring);
        functions.define(
                "lpad",
                "text, integer [, text]",
                "Padded on the left, or cut, to a length",
                arguments -> bindPadding(ScalarFunction.LEFT_PAD, arguments));
        functions.define(
                "rpad",
                "text, integer [, text]",
                "Padded on the right, or cut, to a length",
                arguments -> bindPadding(ScalarFunction.RIGHT_PAD, arguments));
        functions.define(
                "ltrim",
                "text [, text]",
                "Without leading spaces, or those characters",
                arguments -> bindTrim(ScalarFunction.LEFT_TRIM, arguments));
        functions.define(
                "rtrim",
                "text [, text]",
                "Without trailing spaces, or those characters",
                arguments -> bindTrim(ScalarFunction.RIGHT_TRIM, arguments));
        functions.define("btrim", "text [, text]", "Without either, as `trim`", arguments -> {
            Expression trimmed = bindTrim(ScalarFunction.LEFT_TRIM, arguments);
            return call(
                    ScalarFunction.RIGHT_TRIM,
                    trimmed.type(),
                    trimmed,
                    arguments.append(SPACE).coerce(1, trimmed.type()));
        });
        functions.define(
                "concat",
                "any...",
                "The texts of those that are not NULL",
                arguments -> joinStrings(EMPTY, formatValues(arguments)));
        functions.define(
                "concat_ws",
                "text, any...",
                "As `concat`, with a separator",
                StringFunctions::bindSeparatedConcatenation);
        definePatternFunctions(functions);
    }

    private static void definePatternFunctions(Functions functions) {
        functions.define(
                "regexp_extract",
                "text, 'a(.)' [, 0]",
                "The first match or one of its groups, as in Trino",
                arguments -> {
                    Arguments allArguments = bindPattern(arguments.append(toLiteral(0)));
                    allArguments.requireConstant(2, BIGINT, "group");
                    return allArguments.callCoerced(ScalarFunction.REGEXP_EXTRACT, VARCHAR, VARCHAR, VARCHAR, BIGINT);
                });
        functions.define(
                "regexp_replace",
                "text, 'a(.)', '\\1' [, 'gi']",
                "With the first match replaced, or with `g` all; `i` ignores case. The replacement takes `\\1` to `\\9` and `\\&`",
                arguments -> bindRegexReplacement(bindPattern(preferLongestMatch(arguments.append(EMPTY)))));
        functions.define(
                "regexp_like",
                "text, 'a.'",
                "Whether it has a match, as `~`",
                arguments -> callWithPattern(ScalarFunction.REGEXP_LIKE, BOOLEAN, arguments));
    }

    static Expression encodeRow(List<Expression> fields) {
        return joinStrings(
                toLiteral(","),
                fields.stream()
                        .map(field -> Types.isApproximate(field.type())
                                ? Arithmetic.add(field, toLiteral(0))
                                : ComparisonKeys.toKey(field))
                        .map(key -> cast(key, VARCHAR))
                        .map(text -> coalesce(
                                call(
                                        ScalarFunction.CONCAT,
                                        VARCHAR,
                                        cast(call(ScalarFunction.OCTET_LENGTH, INTEGER, text), VARCHAR),
                                        toLiteral(":"),
                                        text),
                                EMPTY))
                        .toList());
    }

    /** Text as the last of two arguments is a regular expression. */
    private static Expression bindSubstring(Arguments arguments) {
        boolean hasPattern =
                arguments.values().stream().map(Expression::type).toList().equals(List.of(VARCHAR, VARCHAR))
                        && !isNull(arguments.get(1));
        return hasPattern
                ? callWithPattern(ScalarFunction.REGEXP_EXTRACT, VARCHAR, preferLongestMatch(arguments))
                : bindSlice(arguments);
    }

    private static Expression bindSlice(Arguments arguments) {
        Type type = chooseStringType(arguments);
        return arguments.callCoerced(ScalarFunction.SUBSTRING, type, type, BIGINT, BIGINT);
    }

    private static Expression callWithPattern(ScalarFunction function, Type resultType, Arguments arguments) {
        return bindPattern(arguments).callCoerced(function, resultType, VARCHAR, VARCHAR);
    }

    /** Returns {@code arguments} with the second one, which must be a constant, as a pattern for {@link Regex}. */
    private static Arguments bindPattern(Arguments arguments) {
        return markPattern(arguments, Regex::markUnicodePunctuation);
    }

    private static Arguments preferLongestMatch(Arguments arguments) {
        return PlanningVersion.supportsVersion(ClusterVersions.THIRD)
                ? markPattern(arguments, Regex::markLongestMatch)
                : arguments;
    }

    private static Arguments markPattern(Arguments arguments, UnaryOperator<String> marker) {
        List<Expression> values = new ArrayList<>(arguments.values());
        values.set(1, arguments.bindWithText(1, "pattern", VARCHAR, text -> toLiteral(marker.apply(text))));
        return new Arguments(arguments.functionName(), values, arguments.coercions());
    }

    private static Expression callOnStrings(ScalarFunction function, Type resultType, Arguments arguments) {
        return arguments.callCoerced(function, resultType, chooseStringType(arguments));
    }

    /** Returns the type of the strings of a function that also takes bytes. */
    private static Type chooseStringType(Arguments arguments) {
        return arguments.values().stream().anyMatch(argument -> argument.type().kind() == Type.Kind.VARBINARY)
                ? Type.VARBINARY
                : VARCHAR;
    }

    private static Expression bindPadding(ScalarFunction function, Arguments arguments) {
        return arguments.append(SPACE).callCoerced(function, VARCHAR, VARCHAR, BIGINT, VARCHAR);
    }

    private static Expression bindTrim(ScalarFunction function, Arguments arguments) {
        Type type = arguments.size() == 1 ? VARCHAR : chooseStringType(arguments);
        return arguments.append(SPACE).callCoerced(function, type, type, type);
    }

    private static Expression bindRegexReplacement(Arguments arguments) {
        arguments.requireConstant(2, VARCHAR, "replacement");
        String flags = arguments.requireConstant(3, VARCHAR, "last argument").text();
        if (flags != null && !flags.matches("[gi]*")) {
            throw createUnsupportedError("The flags of regexp_replace are '" + flags + "', expected g or i");
        }
        return arguments.callCoerced(ScalarFunction.REGEXP_REPLACE, VARCHAR, VARCHAR, VARCHAR, VARCHAR, VARCHAR);
    }

    private static Expression bindSeparatedConcatenation(Arguments arguments) {
        Expression separator = arguments.coerce(0, VARCHAR);
        Expression start = Arithmetic.add(call(ScalarFunction.LENGTH, INTEGER, separator), toLiteral(1));
        return call(
                ScalarFunction.SUBSTRING,
                VARCHAR,
                joinStrings(separator, formatValues(arguments).subList(1, arguments.size())),
                start);
    }

    /** Concatenates the {@code texts} that are not NULL, each after {@code prefix}. */
    private static Expression joinStrings(Expression prefix, List<Expression> texts) {
        List<Expression> parts = texts.stream()
                .map(text -> prefix.equals(EMPTY) ? text : call(ScalarFunction.CONCAT, VARCHAR, prefix, text))
                .map(part -> coalesce(part, EMPTY))
                .toList();
        return parts.size() == 1 ? parts.getFirst() : call(ScalarFunction.CONCAT, VARCHAR, parts);
    }

    /** Returns PostgreSQL's output forms, which differ from casts only in being {@code t} or {@code f} for a BOOLEAN. */
    static List<Expression> formatValues(Arguments arguments) {
        return arguments.values().stream()
                .map(value -> {
                    Expression text = arguments.coercions().convert(value, VARCHAR);
                    return value.type().equals(BOOLEAN) ? call(ScalarFunction.LEFT, VARCHAR, text, toLiteral(1)) : text;
                })
                .toList();
    }
}
