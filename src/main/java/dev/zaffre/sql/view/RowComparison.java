package dev.zaffre.sql.view;

import static dev.zaffre.sql.logical.Relations.concatenate;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.view.ViewRelations.Rows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Compares the rows of two versions of a table that pass {@code filters}, by their {@code key} and their {@code comparedValues}. All
 * expressions read {@code readColumns}.
 */
record RowComparison(
        List<Column> readColumns, List<Expression> filters, Expression key, List<Expression> comparedValues) {
    /** Returns at most {@code maxKeyCount} distinct keys of the rows that {@code before} and {@code after} do not have equally often. */
    Rows listChangedKeys(TableSchema before, TableSchema after, int maxKeyCount, ColumnRegistry columns) {
        Rows changed = new SignedRows(1 + comparedValues.size(), columns)
                .subtractRows(countRows(after, columns), countRows(before, columns));
        List<ColumnReference> keys = changed.outputs().subList(0, 1);
        return ListedRows.limitRows(
                new Rows(new Relation.Aggregate(changed.relation(), keys, Map.of()), keys), maxKeyCount, columns);
    }

    /** Returns the key, the compared values and a count of 1 for each row. */
    private Rows countRows(TableSchema table, ColumnRegistry columns) {
        Map<ColumnReference, TableColumn> scanColumns = new LinkedHashMap<>();
        for (Column column : readColumns) {
            TableColumn source = ViewRelations.getColumn(table, column);
            scanColumns.put(columns.create(table, source), source);
        }
        List<ColumnReference> inputs = List.copyOf(scanColumns.keySet());
        Map<ColumnReference, Expression> assignments = new LinkedHashMap<>();
        List<ColumnReference> outputs =
                concatenate(concatenate(List.of(key), comparedValues), List.of(Scalars.toLiteral(1))).stream()
                        .map(value -> columns.assign(ViewRelations.instantiate(value, inputs), assignments))
                        .toList();
        Relation rows = Relations.filter(
                new Relation.Scan(table, scanColumns, List.of()), ViewRelations.instantiateAll(filters, inputs));
        return new Rows(Relations.extend(rows, assignments), outputs);
    }
}
