package dev.zaffre.sql.function;

import static dev.zaffre.sql.logical.Scalars.call;
import static dev.zaffre.sql.logical.Scalars.cast;
import static dev.zaffre.sql.logical.Scalars.createCase;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.toLiteral;
import static dev.zaffre.sql.logical.SqlErrors.createUnsupportedError;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.Scalars;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Binds {@code to_timestamp(text, format)}: a regular expression extracts the fields, and a cast checks their ranges. */
final class TimeParser {
    private static final String MONTH_NAMES = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec";

    private final Expression text;
    private final String format;

    /** The pattern of each field of the format, in upper case, or the empty string for other text. */
    private final List<String> patterns = new ArrayList<>();

    private final List<String> regexParts = new ArrayList<>();

    private TimeParser(Expression text, String format) {
        this.text = text;
        this.format = format;
        for (Matcher part = TimeFormats.matchParts(format); part.find(); ) {
            patterns.add(Objects.toString(part.group("pattern"), "")
                    .toUpperCase(Locale.ROOT)
                    .replace("MONTH", "MON"));
            regexParts.add(
                    switch (patterns.getLast()) {
                        case "" ->
                            part.group().matches("[\\p{Punct}\\s]")
                                    ? "\\s*[[:punct:]]?\\s*"
                                    : Pattern.quote(part.group().replace("\"", ""));
                        case "YYYY" -> "\\d{4}";
                        case "MM", "DD", "HH24", "MI", "SS" -> "\\d\\d?";
                        case "MS" -> "\\d{1,3}";
                        case "US" -> "\\d{1,6}";
                        case "MON" -> "(?:" + MONTH_NAMES + ")[a-z]*";
                        default ->
                            throw createUnsupportedError(
                                    "The pattern '" + part.group() + "' of to_date or to_timestamp is not supported");
                    });
        }
        // A number takes all adjacent digits unless another number follows it directly.
        for (int index = 0; index < regexParts.size(); index++) {
            if (isNumber(index) && !isNumber(index + 1)) {
                regexParts.set(index, regexParts.get(index) + "\\d*");
            }
        }
    }

    private boolean isNumber(int index) {
        return index < regexParts.size() && regexParts.get(index).startsWith("\\d");
    }

    static Expression bind(Arguments arguments) {
        Expression text = arguments.coerce(0, Type.VARCHAR);
        return arguments.bindWithText(
                1, "format", Type.TIMESTAMP, format -> new TimeParser(text, format).bindTimestamp());
    }

    private Expression bindTimestamp() {
        Expression standardText = call(
                ScalarFunction.CONCAT,
                Type.VARCHAR,
                extractField("YYYY", "0001"),
                toLiteral("-"),
                extractMonth(),
                toLiteral("-"),
                extractField("DD", "01"),
                toLiteral(" "),
                extractField("HH24", "00"),
                toLiteral(":"),
                extractField("MI", "00"),
                toLiteral(":"),
                extractField("SS", "00"),
                toLiteral("."),
                extractField(patterns.contains("MS") ? "MS" : "US", "0"),
                createCase(
                        createPredicate(ScalarFunction.EQUAL, extractField("YYYY", ""), toLiteral("")),
                        toLiteral(" BC"),
                        toLiteral("")));
        Expression matches =
                createPredicate(ScalarFunction.EQUAL, extractGroup(createRegex(regexParts) + "(.*)"), toLiteral(""));
        Expression error = Scalars.raise(
                Type.TIMESTAMP, ErrorCode.INVALID_VALUE, "A text does not match the format '" + format + "'");
        return createCase(
                matches,
                cast(standardText, Type.TIMESTAMP),
                createCase(createPredicate(ScalarFunction.IS_NOT_NULL, text), error));
    }

    private Expression extractMonth() {
        if (!patterns.contains("MON")) {
            return extractField("MM", "01");
        }
        Expression name = call(
                ScalarFunction.LOWER,
                Type.VARCHAR,
                call(ScalarFunction.LEFT, Type.VARCHAR, extractField("MON", "jan"), toLiteral(3)));
        Expression position = call(ScalarFunction.POSITION, Type.INTEGER, toLiteral("---|" + MONTH_NAMES), name);
        return cast(Arithmetic.divide(position, toLiteral("jan|".length())), Type.VARCHAR);
    }

    private Expression extractField(String pattern, String defaultText) {
        int index = patterns.indexOf(pattern);
        if (index < 0) {
            return toLiteral(defaultText);
        }
        List<String> parts = new ArrayList<>(regexParts);
        parts.set(index, "(" + parts.get(index) + ")");
        Expression field = extractGroup(createRegex(parts));
        return createCase(
                createPredicate(ScalarFunction.NOT_EQUAL, field, toLiteral("")), field, toLiteral(defaultText));
    }

    private Expression extractGroup(String regex) {
        return call(ScalarFunction.REGEXP_EXTRACT, Type.VARCHAR, text, toLiteral(regex));
    }

    /**
     * Returns an expression that matches as many of {@code parts} as the text has, and any text after the last. It never fails, so
     * it never backtracks to give the digits of one field to the next.
     */
    private static String createRegex(List<String> parts) {
        return "(?is)^(?:\\s*" + String.join("(?:", parts) + ".*" + ")?".repeat(Math.max(0, parts.size() - 1))
                + "\\s*)?";
    }
}
