package dev.zaffre.coordinator.execution;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.SqlStatement;

/** The other plans of a statement whose plan does not fit on the workers, in the order in which they are tried. */
enum PlanFallback {
    UNSORTED,
    PARTITIONED,
    PARTITIONED_UNSORTED;

    /** Returns whether this plan may succeed after the previous one has failed with {@code code}. */
    boolean handlesError(ErrorCode code) {
        return code == ErrorCode.MEMORY_LIMIT_EXCEEDED || (code == ErrorCode.DISK_FULL && this != PARTITIONED);
    }

    QueryPlan planStatement(QueryPlanner planner, SqlStatement statement) {
        return switch (this) {
            case UNSORTED -> planner.omitAddedSorts().plan(statement);
            case PARTITIONED -> planner.planWithPartitionedJoins(statement);
            case PARTITIONED_UNSORTED -> planner.omitAddedSorts().planWithPartitionedJoins(statement);
        };
    }
}
