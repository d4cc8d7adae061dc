package dev.zaffre.lookup;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.Workload;
import dev.zaffre.lookup.source.Projection;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The keys that one join requests on one worker, which decide their priority. A query that waits for the store uses no CPU
 * time, so its work class does not tell that it is large. A join starts with the mean of its application's earlier ones,
 * because the first keys of many large joins would fill the interactive queue. Thread-safe.
 */
final class KeyDemand implements AutoCloseable {
    /** A join's count has this fraction of the weight in the moving mean. */
    private static final int MEAN_DIVISOR = 4;

    private final AtomicLong meanKeyCount;
    private final long expectedKeyCount;

    @GuardedBy("this")
    private long keyCount;

    private volatile KeyPriority priority;

    private KeyDemand(AtomicLong meanKeyCount) {
        this.meanKeyCount = meanKeyCount;
        expectedKeyCount = meanKeyCount.get();
        priority = KeyPriority.forKeyCount(expectedKeyCount);
    }

    KeyPriority getPriority() {
        return priority;
    }

    /** A large join may wait for minutes, so it enters the mean whenever its count doubles, and not only at its end. */
    synchronized void addKeys(int addedCount) {
        long previousCount = keyCount;
        keyCount += addedCount;
        priority = KeyPriority.forKeyCount(Math.max(keyCount, expectedKeyCount));
        if (Long.highestOneBit(keyCount) > previousCount
                && keyCount >= Math.max(KeyPriority.MAX_INTERACTIVE_KEY_COUNT, meanKeyCount.get())) {
            updateMean();
        }
    }

    @Override
    public void close() {
        updateMean();
    }

    private synchronized void updateMean() {
        long sample = Math.min(keyCount, (long) MEAN_DIVISOR * KeyPriority.MAX_INTERACTIVE_KEY_COUNT);
        meanKeyCount.updateAndGet(mean -> mean + (sample - mean) / MEAN_DIVISOR);
    }

    /** The means of a worker's recent applications. Thread-safe. */
    static final class History {
        private static final int MAX_JOIN_COUNT = 10_000;

        private record JoinId(String user, int application, boolean isInteractive, Projection projection) {}

        private final LoadingCache<JoinId, AtomicLong> meansByJoin =
                CacheBuilder.newBuilder().maximumSize(MAX_JOIN_COUNT).build(CacheLoader.from(() -> new AtomicLong()));

        /** Returns the demand of a new join, which the caller closes. Ad hoc statements say nothing about each other. */
        KeyDemand openDemand(Workload workload, Projection projection) {
            return new KeyDemand(
                    workload.application() == 0
                            ? new AtomicLong()
                            : meansByJoin.getUnchecked(new JoinId(
                                    workload.user(), workload.application(), workload.interactive(), projection)));
        }
    }
}
