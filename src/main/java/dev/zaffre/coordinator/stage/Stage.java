package dev.zaffre.coordinator.stage;

import dev.zaffre.coordinator.attempt.QueryScope;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.table.catalog.TableSnapshot;

/** What the parts of one {@link PlanExecution} share. */
record Stage(
        QueryPlan plan,
        StageKind kind,
        TableSnapshot tables,
        ExecutionServices services,
        QueryScope scope,
        PlanAdmission admission) {
    static Stage createStage(
            QueryPlan plan, boolean isWrite, TableSnapshot tables, ExecutionServices services, QueryScope scope) {
        StageKind kind = StageKind.classifyPlan(plan, isWrite);
        int workerCount = services.views().getView(false).getMembers().size();
        PlanAdmission admission = services.admission().admitPlan(plan, kind, tables, scope.getOwner(), workerCount);
        return new Stage(plan, kind, tables, services, scope, admission);
    }

    boolean requiresWorker(String workerId) {
        return plan.fragments().stream().anyMatch(fragment -> workerId.equals(fragment.requiredWorkerId()));
    }
}
