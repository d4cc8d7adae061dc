package dev.zaffre.broadcast;

import dev.zaffre.common.Metrics;
import java.util.concurrent.atomic.LongAdder;

/** The broadcast counters of one node. Builds and loads count indexes, so columns that are added later do not count. */
record BroadcastMetrics(LongAdder builds, LongAdder loads, LongAdder sentBytes, LongAdder receivedBytes) {
    static BroadcastMetrics register(Metrics metrics) {
        return new BroadcastMetrics(
                metrics.registerCounter("zaffre_broadcast_builds_total", "Hash tables built here."),
                metrics.registerCounter("zaffre_broadcast_loads_total", "Hash tables opened here for probing."),
                metrics.registerCounter(
                        "zaffre_broadcast_sent_bytes_total", "Bytes of images sent, before compression."),
                metrics.registerCounter(
                        "zaffre_broadcast_received_bytes_total", "Bytes of images received, after decompression."));
    }
}
