package dev.zaffre.table.view;

import dev.zaffre.common.Metrics;
import java.util.concurrent.atomic.LongAdder;

/** Counts how one coordinator has maintained materialized views. */
public record ViewCounters(LongAdder aggregatedRows, LongAdder patchedUnits, LongAdder failedPatches) {
    public ViewCounters() {
        this(new LongAdder(), new LongAdder(), new LongAdder());
    }

    public void registerMetrics(Metrics metrics) {
        metrics.registerCounter(
                "zaffre_view_aggregated_rows_total",
                "Fact rows that were aggregated into new units of materialized views.",
                aggregatedRows::sum);
        metrics.registerCounter(
                "zaffre_view_patched_units_total",
                "Units of materialized views that followed a change without aggregating all their fact rows.",
                patchedUnits::sum);
        metrics.registerCounter(
                "zaffre_view_failed_patches_total",
                "Such updates that failed, so that the unit was aggregated again.",
                failedPatches::sum);
    }
}
