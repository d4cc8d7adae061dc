package dev.zaffre.coordinator.scheduling;

import dev.zaffre.plan.QueryPlan;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.metadata.Split;
import java.util.List;
import java.util.Map;

/**
 * What one attempt has to run.
 *
 * @param splitsByFragment the splits of those SOURCE fragments that are not to scan all that their filter may match
 * @param keepsFilesWhole whether one holder reads all splits of a file, so that a scan of few files needs few workers
 */
public record LayoutRequest(
        QueryPlan plan, TableSnapshot tables, Map<Integer, List<Split>> splitsByFragment, boolean keepsFilesWhole) {
    public LayoutRequest(QueryPlan plan, TableSnapshot tables, Map<Integer, List<Split>> splitsByFragment) {
        this(plan, tables, splitsByFragment, false);
    }
}
