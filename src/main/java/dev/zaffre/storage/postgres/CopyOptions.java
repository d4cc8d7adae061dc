package dev.zaffre.storage.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.SqlState;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The options of COPY. Only its input may have another {@code quote}, {@code escape} or {@code charset}. */
public record CopyOptions(
        Format format, char delimiter, String nullText, Header header, char quote, char escape, Charset charset) {
    public enum Format {
        TEXT,
        CSV,
        BINARY,
        PARQUET
    }

    /** MATCH requires the names of the target columns. */
    public enum Header {
        ABSENT,
        PRESENT,
        MATCH
    }

    private static final Map<String, String> OUTPUT_PATTERNS_BY_OPTION = Map.of(
            "format", "(?i)text|csv|binary",
            "delimiter", "[\\x01-\\x7f&&[^\\p{Alnum}\\r\\n\\\\\".]]",
            "null", "[ -~&&[^\"]]{0,32}",
            "header", "(?i)true|false|on|off|0|1",
            "encoding", "(?i)utf-?8");

    private static final Map<String, String> INPUT_PATTERNS_BY_OPTION = ImmutableMap.<String, String>builder()
            .putAll(OUTPUT_PATTERNS_BY_OPTION)
            .put("format", "(?i)text|csv|binary|parquet")
            .put("header", "(?i)true|false|on|off|0|1|match")
            .put("encoding", "(?i)utf-?8|latin1|iso-?8859-?1|win(dows-)?125[0-8]")
            .put("quote", "[\\x01-\\x7f&&[^\\r\\n]]")
            .put("escape", "[\\x01-\\x7f&&[^\\r\\n]]")
            .put("freeze", "(?i)true|false|on|off|0|1")
            .buildKeepingLast();

    public static CopyOptions from(Map<String, String> options, boolean isInput) {
        options.forEach((name, value) -> {
            String pattern = (isInput ? INPUT_PATTERNS_BY_OPTION : OUTPUT_PATTERNS_BY_OPTION).get(name);
            if (pattern == null || !value.matches(pattern)) {
                throw new PostgresException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "COPY does not support the option %s '%s'".formatted(name, value));
            }
        });
        Format format = Format.valueOf(options.getOrDefault("format", "text").toUpperCase(Locale.ROOT));
        for (String name : listInapplicableOptions(format)) {
            if (options.containsKey(name)) {
                throw new PostgresException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "The option %s does not apply to the format %s".formatted(name, format));
            }
        }
        String delimiter = options.getOrDefault("delimiter", format == Format.CSV ? "," : "\t");
        String nullText = options.getOrDefault("null", format == Format.CSV ? "" : "\\N");
        String quote = options.getOrDefault("quote", "\"");
        if (nullText.contains(delimiter) || quote.equals(delimiter)) {
            throw new PostgresException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "The NULL text '" + nullText + "' or the quote contains the delimiter");
        }
        String header = options.getOrDefault("header", "off").toLowerCase(Locale.ROOT);
        return new CopyOptions(
                format,
                delimiter.charAt(0),
                nullText,
                switch (header) {
                    case "match" -> Header.MATCH;
                    case "true", "on", "1" -> Header.PRESENT;
                    default -> Header.ABSENT;
                },
                quote.charAt(0),
                options.getOrDefault("escape", quote).charAt(0),
                parseCharset(options.getOrDefault("encoding", "utf8").toLowerCase(Locale.ROOT)));
    }

    /** Returns null for Parquet. */
    public @Nullable CopyDecoder createDecoder(List<Column> targets) {
        return switch (format) {
            case TEXT, CSV -> new TextCopyDecoder(this, targets);
            case BINARY -> new BinaryCopyDecoder(targets);
            case PARQUET -> null;
        };
    }

    public boolean isCsv() {
        return format == Format.CSV;
    }

    public boolean isBinary() {
        return format == Format.BINARY || format == Format.PARQUET;
    }

    private static List<String> listInapplicableOptions(Format format) {
        return switch (format) {
            case CSV -> List.of();
            case TEXT -> List.of("quote", "escape");
            case BINARY, PARQUET -> List.of("quote", "escape", "delimiter", "null", "header");
        };
    }

    private static Charset parseCharset(String name) {
        if (name.startsWith("win")) {
            return Charset.forName("windows-" + name.substring(name.indexOf('1')));
        }
        return name.startsWith("utf") ? UTF_8 : StandardCharsets.ISO_8859_1;
    }
}
