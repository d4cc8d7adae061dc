package dev.zaffre.coordinator.stage;

import dev.zaffre.plan.QueryPlan;
import dev.zaffre.table.metadata.TableSnapshot;

/** What the parts of one {@link PlanExecution} share. */
record Stage(
        QueryPlan plan,
        StageKind kind,
        TableSnapshot tables,
        ExecutionServices services,
        QueryScope scope,
        RetryPolicy retries,
        PlanAdmission admission) {
    /** Creates the stage of a statement's own plan, which waits for outages unless its caller has assigned its workers. */
    static Stage createOutermost(
            QueryPlan plan, boolean isWrite, TableSnapshot tables, ExecutionServices services, QueryScope scope) {
        StageKind kind = StageKind.classifyPlan(plan, isWrite);
        RetryPolicy retries = new RetryPolicy(
                System::nanoTime,
                /* waitsForOutages= */ kind != StageKind.ASSIGNED_WRITE,
                new CrashHistory(),
                services.lookupTimeout(),
                services.membership()::hasAbsenceWithin,
                services.membership()::getDowntimeHistory);
        return createStage(plan, kind, tables, services, scope, retries);
    }

    static Stage createStage(
            QueryPlan plan,
            StageKind kind,
            TableSnapshot tables,
            ExecutionServices services,
            QueryScope scope,
            RetryPolicy retries) {
        int workerCount = services.views().getView(false).getMembers().size();
        PlanAdmission admission = services.admission().admitPlan(plan, kind, tables, scope.getOwner(), workerCount);
        return new Stage(plan, kind, tables, services, scope, retries, admission);
    }

    boolean requiresWorker(String workerId) {
        return plan.fragments().stream().anyMatch(fragment -> workerId.equals(fragment.requiredWorkerId()));
    }
}
