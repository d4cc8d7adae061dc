package dev.zaffre.plan.external;

import java.util.List;

/**
 * The syntax of one CSV file.
 *
 * @param encoding the name of its charset
 * @param nullText an unquoted field that is NULL in any column
 * @param skipsInitialSpace whether a space follows each delimiter
 * @param skipsRepeatedHeaders whether a record that has the names of the columns is not a row
 */
public record CsvLayout(
        String encoding,
        char delimiter,
        char quote,
        String nullText,
        boolean skipsInitialSpace,
        boolean keepsEmptyRows,
        List<String> columnNames,
        boolean skipsRepeatedHeaders) {
    public CsvLayout withHeader(List<String> newColumnNames, boolean newSkipsRepeatedHeaders) {
        return new CsvLayout(
                encoding,
                delimiter,
                quote,
                nullText,
                skipsInitialSpace,
                keepsEmptyRows,
                newColumnNames,
                newSkipsRepeatedHeaders);
    }
}
