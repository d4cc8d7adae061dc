package dev.zaffre.storage.scan;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.zaffre.common.Metrics;
import java.time.Duration;

/** What all the scans of a worker share. */
public final class ScanResources implements AutoCloseable {
    /** The history of reads covers a few times as many chunks as the cache holds. */
    private static final int CACHE_BYTES_PER_SLOT = 16 << 10;

    private static final int DERIVATION_SLOT_COUNT = 1 << 19;
    private static final int MAX_FINGERPRINT_COUNT = 10_000;

    final ColumnCache cache;
    final DerivedStore derivedStore;
    final ScanMetrics metrics;

    /** Decides when a chunk enters the cache. */
    final DemandTable readDemand;

    /** By the fingerprint of {@link SplitAggregates}: whether the last result of a split was small enough to cache. */
    final Cache<String, Boolean> hasSmallAggregates = CacheBuilder.newBuilder()
            .maximumSize(MAX_FINGERPRINT_COUNT)
            .expireAfterWrite(Duration.ofMinutes(1))
            .build();

    /** Decides when a derived column or a partial aggregate is computed for a whole split. */
    final DemandTable derivationDemand = new DemandTable(DERIVATION_SLOT_COUNT);

    /** Takes over {@code cache} and {@code derivedStore}. */
    public ScanResources(ColumnCache cache, DerivedStore derivedStore, Metrics nodeMetrics) {
        this.cache = cache;
        this.derivedStore = derivedStore;
        metrics = ScanMetrics.register(nodeMetrics);
        readDemand = new DemandTable(cache.getLimit() / CACHE_BYTES_PER_SLOT);
        nodeMetrics.registerGauge(
                "zaffre_derived_disk_bytes",
                "Disk space of join indexes and joined columns.",
                derivedStore::getUsedBytes);
    }

    public ColumnCache getCache() {
        return cache;
    }

    @Override
    public void close() {
        derivedStore.close();
        cache.close();
    }
}
