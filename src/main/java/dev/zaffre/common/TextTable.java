package dev.zaffre.common;

import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntPredicate;

/** Formats rows as aligned text. The header precedes the first rows, and later rows can widen a column. */
public final class TextTable {
    private final List<String> header;
    private final IntPredicate isRightAligned;
    private final int[] widths;
    private boolean isHeaderFormatted;

    public TextTable(List<String> header, IntPredicate isRightAligned) {
        this.header = header;
        this.isRightAligned = isRightAligned;
        this.widths = header.stream().mapToInt(TextTable::countCodePoints).toArray();
    }

    public String formatRows(List<List<String>> rows) {
        for (List<String> row : rows) {
            for (int index = 0; index < widths.length; index++) {
                widths[index] = Math.max(widths[index], countCodePoints(row.get(index)));
            }
        }
        StringBuilder text = new StringBuilder();
        if (!isHeaderFormatted) {
            isHeaderFormatted = true;
            StringJoiner rule = new StringJoiner("-+-", "", "\n");
            for (int width : widths) {
                rule.add("-".repeat(width));
            }
            text.append(formatRow(header)).append(rule);
        }
        rows.forEach(row -> text.append(formatRow(row)));
        return text.toString();
    }

    private String formatRow(List<String> row) {
        StringJoiner line = new StringJoiner(" | ");
        for (int index = 0; index < widths.length; index++) {
            String cell = row.get(index);
            String padding = " ".repeat(widths[index] - countCodePoints(cell));
            line.add(isRightAligned.test(index) ? padding + cell : cell + padding);
        }
        return line.toString().stripTrailing() + "\n";
    }

    private static int countCodePoints(String text) {
        return text.codePointCount(0, text.length());
    }
}
