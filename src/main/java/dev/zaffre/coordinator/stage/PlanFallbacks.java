package dev.zaffre.coordinator.stage;

import com.google.common.collect.Sets;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.SqlStatement;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;

/**
 * The restrictions under which a query or a write is planned again after its earlier plans have failed. They accumulate, so a
 * statement survives any order of the failures, and has at most one further plan for each {@link PlanFallback}. Immutable.
 */
public final class PlanFallbacks {
    public static final PlanFallbacks NONE = new PlanFallbacks(Set.of());

    private final Set<PlanFallback> restrictions;

    private PlanFallbacks(Set<PlanFallback> restrictions) {
        this.restrictions = restrictions;
    }

    /** Returns these restrictions and the first further one that may avoid {@code failure} of {@code failedPlan}, if one exists. */
    public Optional<PlanFallbacks> findNext(ZaffreException failure, QueryPlan failedPlan) {
        return Arrays.stream(PlanFallback.values())
                .filter(fallback -> !restrictions.contains(fallback) && fallback.handlesError(failure, failedPlan))
                .findFirst()
                .map(fallback -> new PlanFallbacks(Sets.immutableEnumSet(Sets.union(restrictions, Set.of(fallback)))));
    }

    public QueryPlanner restrictPlanner(QueryPlanner planner) {
        QueryPlanner restricted = planner;
        for (PlanFallback fallback : restrictions) {
            restricted = fallback.restrictPlanner(restricted);
        }
        return restricted;
    }

    public SqlStatement restrictStatement(SqlStatement statement) {
        return restrictions.contains(PlanFallback.WITHOUT_VIEWS) ? statement.withoutViews() : statement;
    }
}
