package dev.zaffre.plan.external;

import static java.util.Objects.requireNonNullElse;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.transport.codec.Ignorable;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a user has declared about CSV files. Each absent option is inferred.
 *
 * @param isStrict whether the rules of PostgreSQL's COPY apply, which skip no line and no space
 * @param infersEmptyRows whether the option {@code empty_rows} is absent
 */
public record CsvOptions(
        @Nullable String encoding,
        @Nullable String delimiter,
        char quote,
        @Nullable Boolean hasHeader,
        @Nullable Integer skippedLineCount,
        @Nullable Integer footerLineCount,
        String nullText,
        @Nullable CsvNotation numberNotation,
        @Nullable CsvNotation dateNotation,
        boolean keepsEmptyRows,
        boolean isStrict,
        @Ignorable boolean infersEmptyRows) {
    private static final List<String> KEYS = List.of(
            "date_order",
            "decimal_separator",
            "delimiter",
            "empty_rows",
            "encoding",
            "format",
            "header",
            "null",
            "quote",
            "skip_footer",
            "skip_lines");

    /** Throws INVALID_REQUEST for an unknown key or an invalid value. */
    public static CsvOptions parseOptions(Map<String, String> values, boolean isStrict) {
        for (String key : values.keySet()) {
            if (!KEYS.contains(key)) {
                throw new ZaffreException(
                        ErrorCode.INVALID_REQUEST, "Unknown option '" + key + "'; expected one of " + KEYS);
            }
        }
        String encoding = values.get("encoding");
        if (encoding != null && !(encoding.matches("\\w[\\w.:-]*") && Charset.isSupported(encoding))) {
            throw createError("encoding", encoding, "a charset, such as windows-1252");
        }

        String delimiter = parseCharacter(values, "delimiter");
        String quote = requireNonNullElse(parseCharacter(values, "quote"), "\"");
        if (quote.equals(delimiter)) {
            throw createError("delimiter", quote, "another character than the quote");
        }
        return new CsvOptions(
                encoding,
                delimiter,
                quote.charAt(0),
                parseChoice(values, "header", Map.of("true", true, "false", false)),
                parseLineCount(values, "skip_lines"),
                parseLineCount(values, "skip_footer"),
                values.getOrDefault("null", ""),
                parseChoice(
                        values,
                        "decimal_separator",
                        Map.of(".", CsvNotation.DECIMAL_POINT, ",", CsvNotation.DECIMAL_COMMA)),
                parseChoice(values, "date_order", Map.of("dmy", CsvNotation.DAY_FIRST, "mdy", CsvNotation.MONTH_FIRST)),
                requireNonNullElse(parseChoice(values, "empty_rows", Map.of("keep", true, "skip", false)), isStrict),
                isStrict,
                !isStrict && !values.containsKey("empty_rows"));
    }

    private static @Nullable String parseCharacter(Map<String, String> values, String key) {
        String text = values.get(key);
        if ("tab".equalsIgnoreCase(text) || "\\t".equals(text)) {
            return "\t";
        }
        if (text != null && !text.matches("[\\p{ASCII}&&[^\r\n]]")) {
            throw createError(key, text, "one ASCII character, or tab");
        }
        return text;
    }

    private static @Nullable Integer parseLineCount(Map<String, String> values, String key) {
        String text = values.get(key);
        if (text != null && !text.matches("\\d{1,3}")) {
            throw createError(key, text, "a number from 0 to 999");
        }
        return text == null ? null : Integer.valueOf(text);
    }

    private static <T> @Nullable T parseChoice(Map<String, String> values, String key, Map<String, T> choices) {
        String text = values.get(key);
        T choice = text == null ? null : choices.get(text.toLowerCase(Locale.ROOT));
        if (text != null && choice == null) {
            throw createError(key, text, "'" + String.join("' or '", new TreeSet<>(choices.keySet())) + "'");
        }
        return choice;
    }

    private static ZaffreException createError(String key, String value, String expectation) {
        return new ZaffreException(
                ErrorCode.INVALID_REQUEST,
                "Invalid value '" + value + "' for the option " + key + ": expected " + expectation);
    }
}
