package dev.zaffre.plan;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.List;

/**
 * The columns that identify a stored row for as long as its file exists. No schema lists them and no file stores them: a {@link
 * PlanNode.Scan} computes them.
 */
public final class RowIds {
    public static final Column FILE_ID = new Column("\u001ffile_id", Type.BIGINT);

    /** Counts the rows of a file from 0. */
    public static final Column ROW_INDEX = new Column("\u001frow_index", Type.BIGINT);

    public static final List<Column> COLUMNS = List.of(FILE_ID, ROW_INDEX);

    private RowIds() {}

    /** Throws if a scan could confuse a column of {@code table} with one of {@link #COLUMNS}. */
    public static void refuseReservedNames(TableSchema table) {
        for (Column reserved : COLUMNS) {
            if (table.columns().stream().anyMatch(column -> column.name().equalsIgnoreCase(reserved.name()))) {
                throw new ZaffreException(
                        ErrorCode.INVALID_REQUEST,
                        "The column name of U+001F followed by '%s' is reserved; rename the column"
                                .formatted(reserved.name().substring(1)));
            }
        }
    }

    /** Returns {@link #COLUMNS} with their estimates for {@code table}. */
    public static List<TableSchema.TableColumn> describeColumns(TableSchema table) {
        return List.of(
                new TableSchema.TableColumn(FILE_ID.name(), Type.BIGINT, 0, Long.BYTES, null, null),
                new TableSchema.TableColumn(ROW_INDEX.name(), Type.BIGINT, table.rowCount(), Long.BYTES, null, null));
    }
}
