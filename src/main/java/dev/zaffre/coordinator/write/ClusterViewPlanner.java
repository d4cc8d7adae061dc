package dev.zaffre.coordinator.write;

import dev.zaffre.columnar.Type;
import dev.zaffre.coordinator.stage.DistributedEngine;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.sql.ViewPlanner;
import dev.zaffre.sql.view.PatchRelations;
import dev.zaffre.sql.view.ViewRelations;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.view.MaintenancePlanner;
import java.util.List;
import java.util.function.Function;

/** Plans the maintenance of materialized views with the planner of {@code engine}. */
public record ClusterViewPlanner(DistributedEngine engine) implements MaintenancePlanner {
    @Override
    public ViewDefinition rebindView(TableSnapshot tables, ViewDefinition definition, List<TableSchema> earlierTables) {
        return runPlanner(tables, planner -> planner.rebindView(definition, earlierTables));
    }

    @Override
    public List<Type> resolveColumnTypes(TableSnapshot tables, String key) {
        return runPlanner(tables, planner -> planner.resolveColumnTypes(key));
    }

    @Override
    public QueryPlan planStates(TableSnapshot tables, ViewDefinition definition, TableSchema factScope) {
        return runPlanner(tables, planner -> planner.planViewStates(definition, factScope));
    }

    @Override
    public QueryPlan planMerge(TableSnapshot tables, ViewDefinition definition, TableSchema stateScope) {
        return runPlanner(tables, planner -> planner.planViewMerge(definition, stateScope));
    }

    @Override
    public QueryPlan planPatch(
            TableSnapshot tables, ViewDefinition definition, Function<PatchRelations, ViewRelations.Rows> createRows) {
        return runPlanner(tables, planner -> planner.planViewPatch(definition, createRows));
    }

    private <T> T runPlanner(TableSnapshot tables, Function<ViewPlanner, T> planning) {
        return engine.planWith(
                ClusterWriteExecutor.COMMAND_USER, tables, (planner, _) -> planning.apply(new ViewPlanner(planner)));
    }
}
