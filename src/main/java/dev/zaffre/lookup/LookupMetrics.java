package dev.zaffre.lookup;

import dev.zaffre.common.Metrics;
import java.util.concurrent.atomic.LongAdder;

/** A worker's lookup counters. Each probed row with a key is a hit, a miss or coalesced. */
record LookupMetrics(
        LongAdder hits,
        LongAdder misses,
        LongAdder coalesced,
        LongAdder sentRequests,
        LongAdder sentKeys,
        LongAdder retries) {
    static LookupMetrics register(Metrics metrics) {
        return new LookupMetrics(
                metrics.registerCounter("zaffre_lookup_cache_hits_total", "Probe rows answered from the cache."),
                metrics.registerCounter("zaffre_lookup_cache_misses_total", "Probe rows whose key was requested."),
                metrics.registerCounter("zaffre_lookup_coalesced_total", "Probe rows whose key was already requested."),
                metrics.registerCounter("zaffre_lookup_sent_requests_total", "Requests for rows, retries included."),
                metrics.registerCounter("zaffre_lookup_sent_keys_total", "Keys requested, retries included."),
                metrics.registerCounter("zaffre_lookup_retries_total", "Requests repeated after an error or a delay."));
    }
}
