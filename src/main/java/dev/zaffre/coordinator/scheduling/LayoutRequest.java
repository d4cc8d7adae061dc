package dev.zaffre.coordinator.scheduling;

import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.storage.Split;
import java.util.List;
import java.util.Map;

/**
 * What one attempt has to run.
 *
 * @param splitsByFragment the splits of each SOURCE fragment
 * @param samplesByFragment sorted sample keys of each fragment with a range output
 */
public record LayoutRequest(
        QueryPlan plan,
        Map<Integer, List<Split>> splitsByFragment,
        Map<Integer, List<List<Literal>>> samplesByFragment) {}
