package dev.zaffre.sql.function;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.coalesce;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;
import static java.util.Objects.requireNonNullElse;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.execution.expression.text.TextFunction;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The functions that quote, format and hash text. */
final class FormatFunctions {
    private static final Pattern FORMAT_PART =
            Pattern.compile("(?s)%(?:(?<position>[1-9]\\d{0,3})\\$)?(?<kind>.?)|[^%]+");

    private FormatFunctions() {}

    static void defineAll(Functions functions) {
        functions.define(
                "quote_ident",
                "text",
                "As an SQL name",
                arguments -> callText(TextFunction.QUOTE_IDENTIFIER, Type.VARCHAR, arguments.coerce(0, Type.VARCHAR)));
        functions.define(
                "quote_literal",
                "any",
                "As an SQL string",
                arguments -> callText(
                        TextFunction.QUOTE_LITERAL,
                        Type.VARCHAR,
                        arguments.coercions().convert(arguments.get(0), Type.VARCHAR)));
        functions.define(
                "quote_nullable",
                "any",
                "As an SQL string, or `NULL`",
                arguments -> formatValue("L", arguments.coercions().convert(arguments.get(0), Type.VARCHAR)));
        functions.define(
                "parse_ident",
                "text",
                "The parts of a qualified name",
                arguments -> callText(
                        TextFunction.PARSE_IDENTIFIER, Type.VARCHAR.toArrayType(), arguments.coerce(0, Type.VARCHAR)));
        functions.define(
                "hashtext",
                "text",
                "PostgreSQL's hash",
                arguments -> callText(TextFunction.HASH_TEXT, Type.INTEGER, arguments.coerce(0, Type.VARCHAR)));
        functions.define(
                "format",
                "'%I' [, any...]",
                "The format with its `%s`, `%I` and `%L` replaced",
                arguments ->
                        arguments.bindWithText(0, "format", Type.VARCHAR, format -> bindFormat(format, arguments)));
    }

    /** {@code type} is INTEGER, BOOLEAN or of the kind VARCHAR, and each argument an integer or of that kind. */
    static Expression callText(TextFunction function, Type type, Expression... arguments) {
        return call(
                ScalarFunction.TEXT_FUNCTION,
                type,
                concatenate(List.of(arguments), List.of(toLiteral(function.name()))));
    }

    private static Expression bindFormat(String format, Arguments arguments) {
        List<Expression> texts = StringFunctions.formatValues(arguments);
        List<Expression> parts = new ArrayList<>(List.of(toLiteral(""), toLiteral("")));
        int index = 0;
        for (Matcher part = FORMAT_PART.matcher(format); part.find(); ) {
            String kind = part.group("kind");
            if (kind == null || kind.equals("%")) {
                parts.add(toLiteral(requireNonNullElse(kind, part.group())));
                continue;
            }
            index = part.group("position") == null ? index + 1 : Integer.parseInt(part.group("position"));
            if (index >= texts.size()) {
                throw createInvalidError(
                        "The format '" + format + "' needs more than " + (texts.size() - 1) + " arguments");
            }
            parts.add(formatValue(kind, texts.get(index)));
        }
        return call(ScalarFunction.CONCAT, Type.VARCHAR, parts);
    }

    private static Expression formatValue(String kind, Expression text) {
        return switch (kind) {
            case "s" -> coalesce(text, toLiteral(""));
            case "L" -> coalesce(callText(TextFunction.QUOTE_LITERAL, Type.VARCHAR, text), toLiteral("NULL"));
            case "I" ->
                coalesce(
                        callText(TextFunction.QUOTE_IDENTIFIER, Type.VARCHAR, text),
                        Scalars.raise(
                                Type.VARCHAR, ErrorCode.INVALID_VALUE, "The specifier %I of format cannot take NULL"));
            default ->
                throw createUnsupportedError(
                        "The specifier '%" + kind + "' of format is not supported; expected %s, %I or %L");
        };
    }
}
