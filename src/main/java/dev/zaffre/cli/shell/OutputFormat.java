package dev.zaffre.cli.shell;

import dev.zaffre.client.ResultColumn;
import java.io.Writer;
import java.util.List;

/** The formats in which the shell prints results. */
public enum OutputFormat {
    TABLE,
    CSV,
    JSON;

    ResultPrinter createPrinter(List<ResultColumn> columns, Writer output) {
        return switch (this) {
            case TABLE -> new TablePrinter(columns, output);
            case CSV -> new CsvPrinter(columns, output);
            case JSON -> new JsonPrinter(columns, output);
        };
    }
}
