package dev.zaffre.sql.view;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.TableSchema;
import java.util.List;

/**
 * The rows of a view's join that pass {@code conditions}, which read the columns of all its sources, and then {@code extraColumns}.
 *
 * @param tables the table of each source
 * @param extraColumns further columns of the fact table
 * @param finerViews other views of exactly the rows of the first table; the first one that determines the view's groups replaces them
 */
public record SourceRows(
        List<TableSchema> tables,
        List<Column> extraColumns,
        List<Expression> conditions,
        List<MaterializedView> finerViews) {
    /** Returns all rows of the join of {@code tables}. */
    public static SourceRows of(List<TableSchema> tables) {
        return new SourceRows(tables, List.of(), List.of(), List.of());
    }

    public SourceRows withConditions(List<Expression> newConditions) {
        return new SourceRows(tables, extraColumns, newConditions, finerViews);
    }
}
