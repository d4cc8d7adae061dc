package dev.zaffre.coordinator.stage;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.RefusedLookupException;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.ScanScopes;
import dev.zaffre.sql.QueryPlanner;

/** A restriction of the planner that avoids one kind of failure. {@link PlanFallbacks} tries them in this order. */
enum PlanFallback {
    /** A key that the statistics suggested to be unique has duplicates. */
    VERIFIED_KEYS,

    /** An image may have been far larger than its estimate. */
    PARTITIONED,

    /** The snapshot of a WITH query may have failed on a row or column that its references exclude. */
    INLINED,

    /** The states of a materialized view may have been lost since the planning, which now leaves them out. */
    REPLANNED,

    /** Each plan may discover further damaged states. */
    WITHOUT_VIEWS;

    /** Returns whether a plan with this restriction may succeed after {@code failedPlan} has ended with {@code failure}. */
    boolean handlesError(ZaffreException failure, QueryPlan failedPlan) {
        return switch (this) {
            case VERIFIED_KEYS -> failure instanceof DuplicateKeyFailure;
            case PARTITIONED -> failure.getCode() == ErrorCode.MEMORY_LIMIT_EXCEEDED;
            case INLINED -> hasSnapshot(failedPlan) && dependsOnValue(failure);
            case REPLANNED ->
                readsView(failedPlan.getExecutedPlan())
                        && (failure.getCode() == ErrorCode.DATA_UNAVAILABLE
                                || failure.getCode() == ErrorCode.DATA_CORRUPT);
            case WITHOUT_VIEWS ->
                Iterables.any(Throwables.getCausalChain(failure), LostViewFailure.class::isInstance)
                        || (readsView(failedPlan.getExecutedPlan()) && failure.getCode() == ErrorCode.DATA_CORRUPT);
        };
    }

    QueryPlanner restrictPlanner(QueryPlanner planner) {
        return switch (this) {
            case PARTITIONED -> planner.avoidBroadcasts();
            case INLINED -> planner.inlineWithQueries();
            case VERIFIED_KEYS, REPLANNED, WITHOUT_VIEWS -> planner.assumeNoKeys();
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
}
