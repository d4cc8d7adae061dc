package dev.zaffre.cli.shell;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.client.ResultColumn;
import dev.zaffre.common.Json;
import java.io.IOException;
import java.io.Writer;
import java.util.List;

/** Prints one JSON document with the columns and the rows, one row on each line. */
record JsonPrinter(List<ResultColumn> columns, Writer output) implements ResultPrinter {
    @Override
    public void printPage(JsonNode rows, long offset) throws IOException {
        if (offset == 0) {
            output.write("{\"columns\":" + Json.TEXT.writeValueAsString(columns) + ",\"rows\":[");
        }
        for (int index = 0; index < rows.size(); index++) {
            output.write(offset + index == 0 ? "\n" : ",\n");
            output.write(Json.TEXT.writeValueAsString(rows.get(index)));
        }
    }

    @Override
    public void printFooter(long rowCount) throws IOException {
        output.write("\n]}\n");
    }
}
