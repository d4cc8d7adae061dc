package dev.zaffre.sql.optimizer;

import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.UniqueKeys;
import java.util.Set;

/** What the phases that plan one statement share. */
public record PlanningContext(
        ColumnRegistry columns,
        Estimator estimator,
        UniqueKeys uniqueKeys,
        JoinPolicy joinPolicy,
        Set<OptimizerRule> disabledRules) {
    public static PlanningContext create(Catalog catalog, JoinPolicy.Limits limits, Set<OptimizerRule> disabledRules) {
        ColumnRegistry columns = new ColumnRegistry();
        Estimator estimator = new Estimator(catalog, columns);
        return new PlanningContext(
                columns, estimator, new UniqueKeys(catalog), new JoinPolicy(catalog, estimator, limits), disabledRules);
    }

    public boolean isEnabled(OptimizerRule rule) {
        return !disabledRules.contains(rule);
    }

    /** See {@link Catalog#getLookupMissRate}. */
    double getLookupMissRate(Scan table) {
        return uniqueKeys.catalog().getLookupMissRate(table.table().name());
    }

    /** See {@link Catalog#supportsVersion}. */
    public boolean supportsVersion(int clusterVersion) {
        return uniqueKeys.catalog().supportsVersion(clusterVersion);
    }
}
