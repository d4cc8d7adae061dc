package dev.zaffre.lookup;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.EventClock;
import dev.zaffre.lookup.source.LookupSource;
import dev.zaffre.memory.MemoryContext;
import java.util.List;
import java.util.stream.Stream;

/**
 * What all lookups of a worker share.
 *
 * @param shardQueues one for each shard of {@code source}
 * @param maxSmallRequestCount see {@link LookupSettings#MAX_SMALL_REQUESTS}
 * @param bufferMemory for keys in flight and their responses, which belong to no query
 */
record StoreClient(
        LookupSource source,
        List<ShardQueue> shardQueues,
        RetryingCall.Policy retryPolicy,
        int maxSmallRequestCount,
        MemoryContext bufferMemory,
        LookupMetrics metrics) {

    EventClock getClock() {
        return retryPolicy.clock();
    }

    /** Returns whether a shard is down, which fails nearly every batch. A cluster's failed primary may have few of the keys. */
    boolean isStoreDown() {
        return !source.isClustered()
                && retryPolicy.outageTimers().asMap().values().stream().anyMatch(OutageTimer::isFailing);
    }

    static StoreClient create(
            LookupSource source,
            LookupThreads threads,
            Configuration configuration,
            MemoryContext bufferMemory,
            LookupMetrics metrics) {
        int shardCount = source.getShardCount();
        int maxRequestCount = configuration.get(LookupSettings.MAX_IN_FLIGHT_REQUESTS);
        long maxByteCount = configuration.get(LookupSettings.MAX_IN_FLIGHT_BYTES);
        RetryingCall.Policy retryPolicy =
                RetryingCall.Policy.create(threads.timer(), threads.random(), configuration, metrics.retries());
        List<ShardQueue> shardQueues = Stream.generate(
                        () -> new ShardQueue(maxRequestCount, maxByteCount / shardCount, source, retryPolicy))
                .limit(shardCount)
                .toList();
        return new StoreClient(
                source,
                shardQueues,
                retryPolicy,
                configuration.get(LookupSettings.MAX_SMALL_REQUESTS),
                bufferMemory,
                metrics);
    }
}
