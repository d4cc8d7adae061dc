package dev.zaffre.cli.shell;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.client.ResultColumn;
import dev.zaffre.common.TextTable;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.regex.Pattern;

/** Prints aligned columns, with numbers to the right. A later page can widen a column. */
final class TablePrinter implements ResultPrinter {
    private static final Pattern NUMERIC_TYPE =
            Pattern.compile("TINYINT|SMALLINT|INT|INTEGER|BIGINT|REAL|DOUBLE|DECIMAL.*");

    private final TextTable table;
    private final Writer output;

    TablePrinter(List<ResultColumn> columns, Writer output) {
        this.table = new TextTable(
                columns.stream().map(ResultColumn::name).toList(),
                index -> NUMERIC_TYPE.matcher(columns.get(index).type()).matches());
        this.output = output;
    }

    @Override
    public void printPage(JsonNode rows, long offset) throws IOException {
        output.write(table.formatRows(rows.valueStream()
                .map(row -> row.valueStream().map(value -> value.asText("NULL")).toList())
                .toList()));
    }

    @Override
    public void printFooter(long rowCount) throws IOException {
        output.write("(" + rowCount + (rowCount == 1 ? " row)\n" : " rows)\n"));
    }
}
