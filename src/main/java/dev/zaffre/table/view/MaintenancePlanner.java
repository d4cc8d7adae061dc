package dev.zaffre.table.view;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.sql.view.PatchRelations;
import dev.zaffre.sql.view.ViewRelations;
import dev.zaffre.table.catalog.TableSnapshot;
import java.util.List;
import java.util.function.Function;

/** Plans the maintenance of materialized views against {@code tables}. Thread-safe. */
public interface MaintenancePlanner {
    /** Returns the definition for the column types of {@code tables}, or throws if its query is no longer valid. {@code earlierTables} precede that change. */
    ViewDefinition rebindView(TableSnapshot tables, ViewDefinition definition, List<TableSchema> earlierTables);

    /** Returns the types that the columns of the plain view {@code key} have in {@code tables}, or throws. */
    List<Type> resolveColumnTypes(TableSnapshot tables, String key);

    /** Aggregates the rows of {@code factScope} into the stored columns. */
    QueryPlan planStates(TableSnapshot tables, ViewDefinition definition, TableSchema factScope);

    /** Merges the rows of each group in {@code stateScope}. */
    QueryPlan planMerge(TableSnapshot tables, ViewDefinition definition, TableSchema stateScope);

    /** Emits the result of {@code createRows}. */
    QueryPlan planPatch(
            TableSnapshot tables, ViewDefinition definition, Function<PatchRelations, ViewRelations.Rows> createRows);
}
