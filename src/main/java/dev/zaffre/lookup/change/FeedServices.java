package dev.zaffre.lookup.change;

import dev.zaffre.common.EventClock;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.lookup.source.LookupSource;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.transport.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What the feeds of a worker share.
 *
 * @param executor has the time, and one thread, to which the state of the feeds is confined
 * @param parents gives the workers to follow, in order of preference; an empty address stands for the store
 * @param timeout see {@code lookup.timeout}
 */
public record FeedServices(
        LookupSource source,
        Function<NodeAddress, Connection> connections,
        Supplier<List<Optional<NodeAddress>>> parents,
        EventClock executor,
        MemoryContext memory,
        Duration timeout,
        Counters counters) {

    public record Counters(LongAdder barriers, LongAdder changedKeys, LongAdder gaps) {
        public static Counters register(Metrics metrics) {
            return new Counters(
                    metrics.registerCounter("zaffre_lookup_barriers_total", "Requests for changed keys sent."),
                    metrics.registerCounter("zaffre_lookup_changed_keys_total", "Changed keys applied to the cache."),
                    metrics.registerCounter("zaffre_lookup_gaps_total", "Gaps that emptied the cache of a table."));
        }
    }
}
