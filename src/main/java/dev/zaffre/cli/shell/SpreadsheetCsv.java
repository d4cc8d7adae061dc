package dev.zaffre.cli.shell;

import dev.zaffre.client.ResultColumn;
import java.io.ByteArrayOutputStream;
import java.util.List;

/** Keeps a spreadsheet from evaluating the text in a CSV page, by putting an apostrophe before what looks like a formula. */
final class SpreadsheetCsv {
    private static final String FORMULA_PREFIXES = "=+-@";

    /** A spreadsheet may ignore these before a formula. */
    private static final String WHITESPACE = " \t\r\n";

    private SpreadsheetCsv() {}

    /** Returns {@code page}, whose lines end with LF, with its column names and strings escaped. Numbers keep their signs. */
    static byte[] escapeFormulas(byte[] page, List<ResultColumn> columns, boolean hasHeader) {
        List<Boolean> isTextColumn = columns.stream()
                .map(column -> column.type().equals("VARCHAR") || column.type().equals("VARBINARY"))
                .toList();
        ByteArrayOutputStream output = new ByteArrayOutputStream(page.length);
        int copiedLength = 0;
        int columnIndex = 0;
        boolean isHeader = hasHeader;
        int start = 0;
        while (start < page.length) {
            int end = findFieldEnd(page, start);
            int textStart = page[start] == '"' ? start + 1 : start;
            if ((isHeader || isTextColumn.get(columnIndex)) && isFormula(page, textStart, end)) {
                output.write(page, copiedLength, textStart - copiedLength);
                output.write('\'');
                copiedLength = textStart;
            }
            if (++columnIndex == columns.size()) {
                columnIndex = 0;
                isHeader = false;
            }
            start = end + 1;
        }
        output.write(page, copiedLength, page.length - copiedLength);
        return output.toByteArray();
    }

    private static int findFieldEnd(byte[] page, int start) {
        boolean isQuoted = false;
        int index = start;
        while (isQuoted || (page[index] != ',' && page[index] != '\n')) {
            isQuoted ^= page[index++] == '"';
        }
        return index;
    }

    private static boolean isFormula(byte[] page, int start, int end) {
        int index = start;
        while (index < end && WHITESPACE.indexOf(page[index]) >= 0) {
            index++;
        }
        return FORMULA_PREFIXES.indexOf(page[index]) >= 0;
    }
}
