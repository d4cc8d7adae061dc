package dev.zaffre.sql.write;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.external.CsvOptions;
import dev.zaffre.sql.ast.Option;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.postgres.CopyOptions;
import dev.zaffre.storage.postgres.PostgresException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The URL and the options of a {@code COPY}.
 *
 * @param values as {@link CsvOptions} or, for the formats text and binary, {@link CopyOptions} parses them, with {@code format}
 */
public record UrlOptions(String location, Map<String, String> values) {
    private static final List<String> CSV_OPTIONS = List.of("delimiter", "encoding", "header", "null", "quote");

    /** Without the option {@code format}, it is {@code csv} for a URL with that extension, and otherwise {@code parquet}. */
    static UrlOptions parseOptions(String url, List<Option> options, boolean isInput) {
        if (!Locations.isUrl(url) || !Locations.isS3(Locations.parseLocation(url))) {
            throw new ZaffreException(
                    ErrorCode.UNSUPPORTED,
                    "COPY needs STDIN, STDOUT or s3://BUCKET/PREFIX. For a file of the client, use \\copy of psql");
        }
        Map<String, String> values = new HashMap<>();
        for (Option option : options) {
            if (!option.name().equals("format") && !CSV_OPTIONS.contains(option.name())) {
                throw option.position()
                        .createError(
                                ErrorCode.UNSUPPORTED, "The option " + option.name() + " is not supported with a URL");
            }
            if (values.put(option.name(), option.value()) != null) {
                throw option.position()
                        .createError(
                                ErrorCode.INVALID_SQL, "The option " + option.name() + " is specified more than once");
            }
        }
        String format = values.getOrDefault("format", url.matches("(?is).*\\.csv(\\.gz)?") ? "csv" : "parquet")
                .toLowerCase(Locale.ROOT);
        values.put("format", format);
        if (format.equals("csv")) {
            values.putIfAbsent("delimiter", ",");
            values.put(
                    "header",
                    values.getOrDefault("header", "false")
                            .replaceAll("(?i)^(on|1)$", "true")
                            .replaceAll("(?i)^(off|0)$", "false"));
            var _ = CsvOptions.parseOptions(values, /* isStrict= */ true);
        } else if (!format.equals("parquet")) {
            try {
                var _ = CopyOptions.from(values, isInput);
            } catch (PostgresException e) {
                throw e.toZaffreException();
            }
        } else if (values.size() > 1) {
            throw new ZaffreException(ErrorCode.INVALID_SQL, "The options " + CSV_OPTIONS + " need FORMAT csv or text");
        }
        return new UrlOptions(Locations.parseLocation(url), values);
    }

    public boolean isParquet() {
        return "parquet".equals(values.get("format"));
    }

    boolean isBinary() {
        return "binary".equals(values.get("format"));
    }

    public boolean isCsv() {
        return "csv".equals(values.get("format"));
    }
}
