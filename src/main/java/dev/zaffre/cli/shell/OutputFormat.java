package dev.zaffre.cli.shell;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Pattern;

/** The formats in which the shell prints results. */
public enum OutputFormat {
    TABLE,
    CSV,
    /** CSV in which no text is a formula. */
    SPREADSHEET,
    JSON,
    PARQUET;

    private static final Pattern UNSUPPORTED_FILE_NAME =
            Pattern.compile(".*\\.(arrow|feather|xlsx?|tsv|jsonl|ndjson|gz|zst|zip)");

    /** Returns the format of an export to {@code file}. Throws UNSUPPORTED if its extension is that of another format. */
    public static OutputFormat forFile(Path file) {
        String name = file.toString().toLowerCase(Locale.ROOT);
        if (UNSUPPORTED_FILE_NAME.matcher(name).matches()) {
            throw new ZaffreException(
                    ErrorCode.UNSUPPORTED,
                    "Cannot write the format of " + file + "; expected a .csv, .json or .parquet file");
        }
        return name.endsWith(".json") ? JSON : name.endsWith(".parquet") ? PARQUET : CSV;
    }

    ResultPrinter<?> createPrinter() {
        return switch (this) {
            case TABLE -> new TablePrinter();
            case CSV -> new CsvPrinter(/* escapesFormulas= */ false);
            case SPREADSHEET -> new CsvPrinter(/* escapesFormulas= */ true);
            case JSON -> new JsonPrinter();
            case PARQUET -> new ParquetPrinter();
        };
    }
}
