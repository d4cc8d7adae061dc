package dev.zaffre.sql.write;

import com.google.common.collect.Lists;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.RowIds;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.LogicalQuery;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Repeatability;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A query with which a write moves rows that it has already decided. It has no text, so it resolves no name and needs no privilege. */
public interface InternalQuery {
    /** The {@code outputs} of {@code relation}. */
    record Rows(Relation relation, List<ColumnReference> outputs) {
        /** Returns all columns of {@code table} that have a SQL type, followed by its {@link RowIds} if {@code hasRowId}. */
        static Rows scanTable(TableSchema table, boolean hasRowId, ColumnRegistry columns) {
            Map<ColumnReference, TableColumn> scanColumns = new LinkedHashMap<>();
            Relations.concatenate(table.columns(), hasRowId ? RowIds.describeColumns(table) : List.of()).stream()
                    .filter(column -> column.type() != null)
                    .forEach(column -> scanColumns.put(columns.create(table, column), column));
            return new Rows(new Relation.Scan(table, scanColumns, List.of()), List.copyOf(scanColumns.keySet()));
        }
    }

    Rows createRows(ColumnRegistry columns);

    /** An output that is a column of a table has its name. */
    default QueryPlan createPlan(QueryPlanner planner) {
        return planner.runPlanning(
                new SqlStatement("").withoutViews(),
                /* isDescribed= */ false,
                inputs -> {
                    Rows rows = createRows(inputs.columns());
                    List<String> names = Lists.transform(rows.outputs(), output -> {
                        ColumnRegistry.Origin origin = inputs.columns().findOrigin(output);
                        return origin == null ? "" : origin.column().name();
                    });
                    return planner.planLogicalQuery(
                            new LogicalQuery(
                                    rows.relation(),
                                    rows.outputs(),
                                    names,
                                    /* isVolatile= */ false,
                                    new Repeatability(inputs.columns(), inputs.uniqueKeys())),
                            inputs);
                });
    }
}
