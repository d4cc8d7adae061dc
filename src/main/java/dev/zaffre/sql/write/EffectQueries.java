package dev.zaffre.sql.write;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.createPredicate;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall.Function;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.RowIds;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Aggregation;
import dev.zaffre.sql.logical.Relation.Filter;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.write.InternalQuery.Rows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The queries that apply the rows of a {@link WritePlan.RowIdChange}, once those are stored as the table {@code effects}. */
public record EffectQueries(TableSchema effects, List<Column> assignedColumns) {
    static final List<Column> LEADING_COLUMNS = concatenate(
            RowIds.COLUMNS, List.of(new Column("removes_row", Type.BOOLEAN), new Column("writes_row", Type.BOOLEAN)));

    private static final int REMOVES_ROW_INDEX = 2;
    private static final int WRITES_ROW_INDEX = 3;

    /** Returns, for each file that loses rows: its id, the number of those rows, of their effects, and of those that write a row. */
    public InternalQuery countRemovedRows() {
        return columns -> {
            Rows rows = scanEffects(REMOVES_ROW_INDEX, columns);
            Expression writeMark = Scalars.createCase(rows.outputs().get(WRITES_ROW_INDEX), Scalars.TRUE);
            ColumnReference writeColumn = columns.create(writeMark);
            Map<ColumnReference, Aggregation> rowTotals = new LinkedHashMap<>();
            rowTotals.put(columns.create(Type.BIGINT), new Aggregation(Function.COUNT_ROWS, null));
            rowTotals.put(columns.create(Type.BIGINT), new Aggregation(Function.COUNT, writeColumn));
            Map<ColumnReference, Aggregation> fileTotals = new LinkedHashMap<>();
            fileTotals.put(columns.create(Type.BIGINT), new Aggregation(Function.COUNT_ROWS, null));
            rowTotals
                    .keySet()
                    .forEach(total ->
                            fileTotals.put(columns.create(Type.BIGINT), new Aggregation(Function.SUM_OR_ZERO, total)));
            Relation byRow = new Aggregate(
                    new Relation.Extend(rows.relation(), Map.of(writeColumn, writeMark)),
                    rows.outputs().subList(0, RowIds.COLUMNS.size()),
                    rowTotals);
            List<ColumnReference> fileId = rows.outputs().subList(0, 1);
            return new Rows(new Aggregate(byRow, fileId, fileTotals), concatenate(fileId, fileTotals.keySet()));
        };
    }

    /** Returns the rows that no effect removes from {@code file}, which is a scope with only the file {@code fileId}. */
    public InternalQuery selectRemainingRows(TableSchema file, long fileId) {
        return columns -> {
            Rows removed = scanEffects(REMOVES_ROW_INDEX, columns);
            Expression isInFile =
                    createPredicate(ScalarFunction.EQUAL, removed.outputs().getFirst(), Scalars.toLiteral(fileId));
            return joinOnRowId(
                    JoinKind.ANTI,
                    file,
                    new Rows(new Filter(removed.relation(), List.of(isInFile)), removed.outputs()),
                    columns);
        };
    }

    /** Returns the rows that the effects write. It reads the columns that are not assigned from the removed rows in {@code table}. */
    public InternalQuery selectNewRows(TableSchema table) {
        List<Column> storedColumns = TargetColumns.listStoredColumns(table.columns());
        return columns -> {
            Rows written = scanEffects(WRITES_ROW_INDEX, columns);
            Rows source = assignedColumns.size() == storedColumns.size()
                    ? written
                    : joinOnRowId(JoinKind.INNER, table, written, columns);
            List<ColumnReference> outputs = new ArrayList<>();
            for (Column column : storedColumns) {
                int index = assignedColumns.indexOf(column);
                outputs.add(
                        index < 0
                                ? source.outputs().get(outputs.size())
                                : written.outputs().get(LEADING_COLUMNS.size() + index));
            }
            return new Rows(source.relation(), outputs);
        };
    }

    private Rows scanEffects(int flagIndex, ColumnRegistry columns) {
        Rows all = Rows.scanTable(effects, /* hasRowId= */ false, columns);
        return new Rows(new Filter(all.relation(), List.of(all.outputs().get(flagIndex))), all.outputs());
    }

    /** The outputs are the columns of {@code table}. */
    private static Rows joinOnRowId(JoinKind kind, TableSchema table, Rows effectRows, ColumnRegistry columns) {
        Rows stored = Rows.scanTable(table, /* hasRowId= */ true, columns);
        int columnCount = stored.outputs().size() - RowIds.COLUMNS.size();
        List<Expression> conditions = new ArrayList<>();
        for (int index = 0; index < RowIds.COLUMNS.size(); index++) {
            conditions.add(createPredicate(
                    ScalarFunction.EQUAL,
                    stored.outputs().get(columnCount + index),
                    effectRows.outputs().get(index)));
        }
        return new Rows(
                new Join(kind, stored.relation(), effectRows.relation(), conditions),
                stored.outputs().subList(0, columnCount));
    }
}
