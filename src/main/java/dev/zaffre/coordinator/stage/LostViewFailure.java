package dev.zaffre.coordinator.stage;

import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.catalog.ViewCoverage;

/** Ends a plan that reads lost states of a materialized view, because another plan need not wait for them. */
final class LostViewFailure extends ZaffreException {
    private static final long serialVersionUID = 1;

    LostViewFailure(ZaffreException cause) {
        super(cause.getCode(), cause.getMessage(), cause);
    }

    /** Returns whether a view of {@code plan} now has other usable states than when it was planned. */
    static boolean hasOutdatedStates(QueryPlan plan, TableSnapshot tables, ReplicaLocations locations) {
        return plan.fragments().stream()
                        .anyMatch(fragment -> fragment.getSource() instanceof PlanNode.Scan scan
                                && isOutdated(scan, tables, locations))
                || plan.images().stream()
                        .anyMatch(image -> image instanceof ImageSpec.QueryImage query
                                && hasOutdatedStates(query.plan(), tables, locations));
    }

    private static boolean isOutdated(PlanNode.Scan scan, TableSnapshot tables, ReplicaLocations locations) {
        ViewCoverage view = tables.getTables().findView(scan.tableName());
        return view != null
                && !view.describeView(locations::findLostFiles)
                        .states()
                        .version()
                        .equals(scan.tableVersion());
    }
}
