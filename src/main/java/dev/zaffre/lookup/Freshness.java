package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.lookup.source.LookupSource;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides which queries may read one cache. Every row was read after the cache was created, which is enough for a query
 * that began earlier. A later query needs a version check that was sent after it began, and that agrees with the
 * version of every response. The first disagreement retires the cache, before the rows of that response are visible.
 * Times are values of System.nanoTime.
 */
final class Freshness {
    private final StoreClient client;
    private final String tableName;
    private final long creationNanos = System.nanoTime();

    @GuardedBy("this")
    private final @Nullable String[] versionsByShard;

    @GuardedBy("this")
    private CompletableFuture<?> lastCheck = CompletableFuture.completedFuture(true);

    @GuardedBy("this")
    private long lastCheckNanos = creationNanos;

    private volatile long confirmedNanos = creationNanos;
    private volatile boolean isRetired;

    Freshness(StoreClient client, String tableName) {
        this.client = client;
        this.tableName = tableName;
        this.versionsByShard = new String[client.source().getShardCount()];
    }

    /** Returns whether every row that has arrived so far was current at {@code nanos} or later. */
    boolean isFreshAt(long nanos) {
        return creationNanos - nanos >= 0 || (confirmedNanos - nanos >= 0 && !isRetired);
    }

    /** Returns whether {@link #isFreshAt} is true, or the store has shown that it has versions which can make it so. */
    synchronized boolean mayBeFreshAt(long nanos) {
        return isFreshAt(nanos) || (!isRetired && Arrays.stream(versionsByShard).anyMatch(Objects::nonNull));
    }

    /** Returns whether {@link #isFreshAt} will never be true. */
    boolean isStaleAt(long nanos) {
        return isRetired && creationNanos - nanos < 0;
    }

    /** Returns whether every row that has arrived so far has the version that {@code versions} lists for its shard. */
    synchronized boolean hasOnlyVersions(List<String> versions) {
        if (isRetired || versions.size() != versionsByShard.length) {
            return false;
        }
        for (int shardIndex = 0; shardIndex < versionsByShard.length; shardIndex++) {
            if (versionsByShard[shardIndex] != null && !versions.get(shardIndex).equals(versionsByShard[shardIndex])) {
                return false;
            }
        }
        return true;
    }

    long getCreationNanos() {
        return creationNanos;
    }

    boolean isRetired() {
        return isRetired;
    }

    synchronized void observeVersion(int shardIndex, String version) {
        String previousVersion = versionsByShard[shardIndex];
        versionsByShard[shardIndex] = version;
        if (version.equals(LookupSource.UNKNOWN_VERSION)
                || (previousVersion != null && !previousVersion.equals(version))) {
            isRetired = true;
        }
    }

    /** Returns a future after which the cache is fresh or stale at {@code nanos}. It joins a recent enough check. */
    CompletableFuture<?> checkVersions(long nanos) {
        CompletableFuture<Boolean> check = new CompletableFuture<>();
        long checkNanos = System.nanoTime();
        synchronized (this) {
            if (isFreshAt(nanos) || isRetired) {
                return CompletableFuture.completedFuture(true);
            }
            if (lastCheckNanos - nanos >= 0 && !lastCheck.isDone()) {
                return lastCheck;
            }
            lastCheck = check;
            lastCheckNanos = checkNanos;
        }
        var _ = VersionChecker.fetchShardVersions(client.source(), client.retryPolicy(), tableName)
                .whenComplete((versions, failure) -> {
                    if (failure == null) {
                        confirmVersions(versions, checkNanos);
                        check.complete(true);
                    } else {
                        check.completeExceptionally(failure);
                    }
                });
        return check;
    }

    private synchronized void confirmVersions(List<String> versions, long checkNanos) {
        for (int shardIndex = 0; shardIndex < versions.size(); shardIndex++) {
            observeVersion(shardIndex, versions.get(shardIndex));
        }
        if (checkNanos - confirmedNanos > 0) {
            confirmedNanos = checkNanos;
        }
    }
}
