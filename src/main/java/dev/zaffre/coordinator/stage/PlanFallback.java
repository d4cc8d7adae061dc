package dev.zaffre.coordinator.stage;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.RefusedLookupException;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.ScanScopes;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.SqlStatement;
import java.util.List;

/** The other plans of a statement whose plan does not fit on the workers, evaluates more than the statement reads, or has lost a view. */
enum PlanFallback {
    /** A key that the statistics suggested to be unique has duplicates. */
    VERIFIED_KEYS,
    /** An image may have been far larger than its estimate. */
    PARTITIONED,
    /** The snapshot of a WITH query may have failed on a row or column that its references exclude. */
    INLINED,
    INLINED_PARTITIONED,
    /** The states of a materialized view may have been lost since the planning, which now leaves them out. */
    REPLANNED,
    /** Each plan may discover further damaged states. */
    WITHOUT_VIEWS;

    /** The order in which the plans are tried. A sequence ends at the first plan that does not handle the latest error. */
    static final List<List<PlanFallback>> SEQUENCES = List.of(
            List.of(VERIFIED_KEYS),
            List.of(PARTITIONED),
            List.of(INLINED, INLINED_PARTITIONED),
            List.of(REPLANNED, WITHOUT_VIEWS));

    /** Returns whether this plan may succeed after {@code failedPlan} has ended with {@code failure}. */
    boolean handlesError(ZaffreException failure, QueryPlan failedPlan) {
        return switch (this) {
            case PARTITIONED, INLINED_PARTITIONED -> failure.getCode() == ErrorCode.MEMORY_LIMIT_EXCEEDED;
            case VERIFIED_KEYS -> failure instanceof DuplicateKeyFailure;
            case INLINED -> hasSnapshot(failedPlan) && dependsOnValue(failure);
            case REPLANNED ->
                readsView(failedPlan.getExecutedPlan())
                        && (failure.getCode() == ErrorCode.DATA_UNAVAILABLE
                                || failure.getCode() == ErrorCode.DATA_CORRUPT);
            case WITHOUT_VIEWS ->
                failure instanceof LostViewFailure
                        || (readsView(failedPlan.getExecutedPlan()) && failure.getCode() == ErrorCode.DATA_CORRUPT);
        };
    }

    private static boolean readsView(QueryPlan plan) {
        return plan.fragments().stream()
                        .anyMatch(fragment -> fragment.getSource() instanceof PlanNode.Scan scan
                                && ScanScopes.isScope(scan.tableVersion()))
                || plan.images().stream()
                        .anyMatch(image -> image instanceof ImageSpec.QueryImage query && readsView(query.plan()));
    }

    private static boolean hasSnapshot(QueryPlan plan) {
        return plan.getExecutedPlan().images().stream().anyMatch(PlanImages::isSnapshot);
    }

    private static boolean dependsOnValue(ZaffreException failure) {
        return switch (failure.getCode()) {
            case ARITHMETIC_ERROR, INVALID_VALUE, UNSUPPORTED -> true;
            default -> RefusedLookupException.isRefusal(failure);
        };
    }

    QueryPlan planStatement(QueryPlanner planner, SqlStatement statement) {
        return switch (this) {
            case PARTITIONED -> planner.planWithPartitionedJoins(statement);
            case INLINED -> planner.inlineWithQueries().plan(statement);
            case INLINED_PARTITIONED -> planner.inlineWithQueries().planWithPartitionedJoins(statement);
            case VERIFIED_KEYS, REPLANNED -> planner.assumeNoKeys().plan(statement);
            case WITHOUT_VIEWS -> planner.assumeNoKeys().plan(statement.withoutViews());
        };
    }
}
