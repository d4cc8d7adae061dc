package dev.zaffre.cli.shell;

import dev.zaffre.client.BytesDecoder;
import dev.zaffre.client.PageDecoder;
import dev.zaffre.client.PageFormat;
import dev.zaffre.client.ResultColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Copies the server's CSV pages, of which the first has the column names. */
record CsvPrinter(boolean escapesFormulas) implements ResultPrinter<byte[]> {
    @Override
    public PageDecoder<byte[]> getDecoder() {
        return new BytesDecoder(PageFormat.CSV);
    }

    @Override
    public void printPage(List<ResultColumn> columns, byte[] page, long offset, OutputStream output)
            throws IOException {
        output.write(escapesFormulas ? SpreadsheetCsv.escapeFormulas(page, columns, offset == 0) : page);
    }

    @Override
    public String formatFooter(long rowCount) {
        return "";
    }
}
