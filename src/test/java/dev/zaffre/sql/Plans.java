package dev.zaffre.sql;

import dev.zaffre.common.Configuration;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanPrinter;
import dev.zaffre.plan.QueryPlan;
import java.util.List;
import java.util.stream.Collectors;

/** Plans queries over the {@link RetailCatalog}, and summarizes plans for assertions. */
final class Plans {
    private static final QueryPlanner PLANNER = new QueryPlanner(new RetailCatalog(), Configuration.DEFAULTS);

    private Plans() {}

    static QueryPlan plan(String sql) {
        return PLANNER.plan(sql);
    }

    /** Returns one line for each fragment, with its placement, the kinds of its steps and its output. */
    static List<String> describeShape(QueryPlan plan) {
        return plan.fragments().stream()
                .map(fragment -> fragment.placement() + ": "
                        + fragment.listSteps().stream().map(Plans::describeStep).collect(Collectors.joining(", "))
                        + (fragment.placement() == Placement.ROOT
                                ? ""
                                : " -> " + fragment.output().getClass().getSimpleName()))
                .toList();
    }

    static List<String> describeShape(String sql) {
        return describeShape(plan(sql));
    }

    /** Returns the filter of the first scan as text; empty if it has none. */
    static String describeScanFilter(String sql) {
        String scan = PlanPrinter.print(plan(sql))
                .lines()
                .filter(line -> line.startsWith("  Scan"))
                .findFirst()
                .orElseThrow();
        return scan.contains("filter=") ? scan.substring(scan.indexOf("filter=") + "filter=".length()) : "";
    }

    private static String describeStep(PlanNode step) {
        return switch (step) {
            case PlanNode.Scan scan -> scan.tableName();
            case PlanNode.BroadcastJoin join -> join.joinType().name();
            case PlanNode.LookupJoin join -> join.joinType() + " lookup";
            case PlanNode.Aggregate aggregate -> aggregate.partial() ? "Partial" : "Aggregate";
            default -> step.getClass().getSimpleName();
        };
    }
}
