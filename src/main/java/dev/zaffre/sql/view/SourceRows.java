package dev.zaffre.sql.view;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.MaterializedView;
import dev.zaffre.plan.TableSchema;
import java.util.List;

/**
 * The rows of a view's join that pass {@code conditions}, which read the columns of all its sources.
 *
 * @param tables the table of each source
 * @param finerViews other views of exactly the rows of the first table; the first one that determines the view's groups replaces them
 */
public record SourceRows(List<TableSchema> tables, List<Expression> conditions, List<MaterializedView> finerViews) {
    SourceRows withConditions(List<Expression> newConditions) {
        return new SourceRows(tables, newConditions, finerViews);
    }
}
