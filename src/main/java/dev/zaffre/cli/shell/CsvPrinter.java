package dev.zaffre.cli.shell;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.client.ResultColumn;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints CSV with a header. NULL is an empty field, and an empty string is {@code ""}. */
record CsvPrinter(List<ResultColumn> columns, Writer output) implements ResultPrinter {
    @Override
    public void printPage(JsonNode rows, long offset) throws IOException {
        StringBuilder text = new StringBuilder();
        if (offset == 0) {
            for (int index = 0; index < columns.size(); index++) {
                appendField(text, index, columns.get(index).name());
            }
        }
        for (JsonNode row : rows) {
            for (int index = 0; index < columns.size(); index++) {
                appendField(text, index, row.get(index).asText(null));
            }
        }
        output.append(text);
    }

    @Override
    public void printFooter(long rowCount) {}

    private void appendField(StringBuilder text, int columnIndex, @Nullable String value) {
        if (value != null && needsQuotes(value)) {
            text.append('"').append(value.replace("\"", "\"\"")).append('"');
        } else if (value != null) {
            text.append(value);
        }
        text.append(columnIndex == columns.size() - 1 ? '\n' : ',');
    }

    private static boolean needsQuotes(String value) {
        return value.isEmpty()
                || value.contains(",")
                || value.contains("\"")
                || value.contains("\n")
                || value.contains("\r");
    }
}
