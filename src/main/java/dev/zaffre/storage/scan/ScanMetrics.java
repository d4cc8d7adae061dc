package dev.zaffre.storage.scan;

import dev.zaffre.common.Metrics;
import java.util.concurrent.atomic.LongAdder;

/** The counters of a worker's scans. */
public record ScanMetrics(LongAdder cacheHits, LongAdder cacheMisses, LongAdder scannedRows) {
    public static ScanMetrics register(Metrics metrics) {
        return new ScanMetrics(
                metrics.registerCounter(
                        "zaffre_column_cache_hits_total", "Column chunks that scans found decoded or loading."),
                metrics.registerCounter("zaffre_column_cache_misses_total", "Column chunks that scans read from disk."),
                metrics.registerCounter("zaffre_scanned_rows_total", "Rows of the splits that scans started."));
    }
}
