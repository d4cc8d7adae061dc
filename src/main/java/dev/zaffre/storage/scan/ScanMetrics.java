package dev.zaffre.storage.scan;

import dev.zaffre.common.Metrics;
import java.util.concurrent.atomic.LongAdder;

/** The counters of a worker's scans. */
record ScanMetrics(
        LongAdder cacheHits,
        LongAdder cacheMisses,
        LongAdder aggregateHits,
        LongAdder aggregateMisses,
        LongAdder derivedChunks,
        LongAdder scannedRows,
        LongAdder skippedBlocks,
        LongAdder summarizedSplits) {
    static ScanMetrics register(Metrics metrics) {
        return new ScanMetrics(
                metrics.registerCounter(
                        "zaffre_column_cache_hits_total", "Column chunks that scans found in the cache."),
                metrics.registerCounter(
                        "zaffre_column_cache_misses_total", "Column chunks that scans read from files."),
                metrics.registerCounter(
                        "zaffre_aggregate_cache_hits_total", "Splits whose partial aggregates were cached."),
                metrics.registerCounter(
                        "zaffre_aggregate_cache_misses_total", "Other splits of aggregations that could be cached."),
                metrics.registerCounter(
                        "zaffre_derived_chunks_total", "Join indexes and joined columns computed for a whole split."),
                metrics.registerCounter("zaffre_scanned_rows_total", "Rows of the splits that scans started."),
                metrics.registerCounter(
                        "zaffre_skipped_blocks_total", "Blocks that scans skipped by the summary of a joined column."),
                metrics.registerCounter(
                        "zaffre_summarized_splits_total", "Splits whose summaries were computed in the background."));
    }
}
