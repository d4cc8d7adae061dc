package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.lookup.StoreRequest.Part;
import dev.zaffre.lookup.table.PartitionedKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Packs the missing keys of one cache, from any tasks, into requests of the store's maximum size. A full request leaves
 * at once; a partial one when a task starts to wait, or after a short delay, so no task depends on another's progress.
 */
final class RequestPacker {
    private static final long MAX_DELAY_MILLIS = 2;

    private final StoreClient client;
    private final RowCache cache;
    private final int maxKeyCount;

    @GuardedBy("this")
    private final List<List<Part>> openParts = new ArrayList<>();

    @GuardedBy("this")
    private final int[] openKeyCounts;

    @GuardedBy("this")
    private boolean isTimerScheduled;

    RequestPacker(StoreClient client, RowCache cache) {
        this.client = client;
        this.cache = cache;
        maxKeyCount = client.source().getMaxKeyCount();
        openKeyCounts = new int[client.source().getShardCount()];
        for (int shardIndex = 0; shardIndex < openKeyCounts.length; shardIndex++) {
            openParts.add(new ArrayList<>());
        }
    }

    /** Requests the keys of {@code group}, whose hashes are the first {@code keyCount} of {@code hashes}. */
    void addGroup(KeyGroup group, long[] hashes, int keyCount) {
        int[][] indexesByShard =
                splitByShard(hashes, keyCount, client.shardQueues().size());
        List<StoreRequest> fullRequests = new ArrayList<>();
        boolean needsTimer;
        synchronized (this) {
            for (int shardIndex = 0; shardIndex < indexesByShard.length; shardIndex++) {
                addKeys(group, shardIndex, indexesByShard[shardIndex], fullRequests);
            }
            needsTimer = !isTimerScheduled;
            isTimerScheduled = true;
        }
        fullRequests.forEach(StoreRequest::submit);
        if (needsTimer) {
            var _ = client.retryPolicy()
                    .scheduler()
                    .schedule(this::handleTimer, MAX_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Sends the partial requests. */
    void flushRequests() {
        List<StoreRequest> requests = new ArrayList<>();
        synchronized (this) {
            for (int shardIndex = 0; shardIndex < openKeyCounts.length; shardIndex++) {
                if (openKeyCounts[shardIndex] > 0) {
                    requests.add(closeRequest(shardIndex));
                }
            }
        }
        requests.forEach(StoreRequest::submit);
    }

    private void handleTimer() {
        synchronized (this) {
            isTimerScheduled = false;
        }
        flushRequests();
    }

    @GuardedBy("this")
    private void addKeys(KeyGroup group, int shardIndex, int[] keyIndexes, List<StoreRequest> fullRequests) {
        for (int start = 0; start < keyIndexes.length; ) {
            int end = Math.min(keyIndexes.length, start + maxKeyCount - openKeyCounts[shardIndex]);
            openParts.get(shardIndex).add(new Part(group, Arrays.copyOfRange(keyIndexes, start, end)));
            openKeyCounts[shardIndex] += end - start;
            if (openKeyCounts[shardIndex] == maxKeyCount) {
                fullRequests.add(closeRequest(shardIndex));
            }
            start = end;
        }
    }

    @GuardedBy("this")
    private StoreRequest closeRequest(int shardIndex) {
        openKeyCounts[shardIndex] = 0;
        return new StoreRequest(client, cache, shardIndex, openParts.set(shardIndex, new ArrayList<>()));
    }

    private static int[][] splitByShard(long[] hashes, int keyCount, int shardCount) {
        int[] counts = new int[shardCount];
        for (int index = 0; index < keyCount; index++) {
            counts[PartitionedKeys.getShardIndex(hashes[index], shardCount)]++;
        }
        int[][] indexesByShard = new int[shardCount][];
        Arrays.setAll(indexesByShard, shardIndex -> new int[counts[shardIndex]]);
        for (int index = keyCount - 1; index >= 0; index--) {
            int shardIndex = PartitionedKeys.getShardIndex(hashes[index], shardCount);
            indexesByShard[shardIndex][--counts[shardIndex]] = index;
        }
        return indexesByShard;
    }
}
