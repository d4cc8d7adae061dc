package dev.zaffre.sql.write;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.ViewDefinition;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a write statement does, with its query planned. Its result is one row with {@link #RESULT_COLUMNS}. */
public interface WritePlan {
    List<Column> RESULT_COLUMNS = List.of(new Column("row_count", Type.BIGINT));

    /** Returns the rows that the statement stores, if any. */
    default @Nullable NewRows rows() {
        return null;
    }

    /** {@code values} computes each column of the table from a row of {@code query}. */
    record NewRows(QueryPlan query, List<Expression> values) {}

    /** {@code maxLength} is in characters, and 0 for no limit. */
    record NewColumn(Column column, boolean isNotNull, int maxLength) {}

    record TableCreation(
            String tableName,
            boolean ifNotExists,
            List<NewColumn> columns,
            Map<String, String> propertyValues,
            @Nullable NewRows rows)
            implements WritePlan {}

    /** {@code columns} are those of a supported type that the table had when the statement was planned. */
    record Insertion(String tableName, List<Column> columns, NewRows rows) implements WritePlan {}

    record LayoutChange(String tableName, Map<String, String> propertyValues) implements WritePlan {}

    /** Drops tables, or else materialized views. With {@code isCascade}, it also drops the views that read them. */
    record TableRemoval(List<String> tableNames, boolean dropsViews, boolean ifExists, boolean isCascade)
            implements WritePlan {}

    record ViewCreation(
            String viewName, boolean ifNotExists, ViewDefinition definition, Map<String, String> propertyValues)
            implements WritePlan {}

    /** REFRESH MATERIALIZED VIEW, because a view is always current, or ALTER TABLE IF EXISTS without the table. */
    record NoChange() implements WritePlan {}
}
