package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.lookup.StoreRequest.Part;
import dev.zaffre.lookup.table.PartitionedKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Packs the missing keys of one cache, from any tasks, into requests of the store's maximum size. A full request leaves
 * at once; a partial one when a task starts to wait, or after a short delay, so no task depends on another's progress.
 * Only a few small requests are in flight, so the slower a store answers, the more queries share each of them.
 */
final class RequestPacker {
    private static final long MAX_DELAY_MILLIS = 2;
    private static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int SMALL_REQUEST_DIVISOR = 8;

    /** The unsent keys of one priority for one shard. The packer's lock guards the fields. */
    private static final class OpenRequest {
        final int shardIndex;
        List<Part> parts = new ArrayList<>();
        int keyCount;
        long firstKeyNanos;
        int smallInFlightCount;

        @Nullable
        StoreRequest lastRequest;

        OpenRequest(int shardIndex) {
            this.shardIndex = shardIndex;
        }
    }

    private final StoreClient client;
    private final RowCache cache;
    private final int maxKeyCount;

    /** The requests of each shard, for each priority in turn. Keys must not pass the queue with those of another priority. */
    private final List<OpenRequest> openRequests;

    @GuardedBy("this")
    private boolean isTimerScheduled;

    RequestPacker(StoreClient client, RowCache cache) {
        this.client = client;
        this.cache = cache;
        maxKeyCount = client.source().getMaxKeyCount();
        int shardCount = client.source().getShardCount();
        openRequests = IntStream.range(0, KeyPriority.values().length * shardCount)
                .mapToObj(index -> new OpenRequest(index % shardCount))
                .toList();
    }

    /** Requests some keys of {@code group}, to which the caller has a reference. */
    @SuppressWarnings("EnumOrdinal") // An index that is never stored.
    void addKeys(KeyGroup group, int[] keyIndexes) {
        int shardCount = client.source().getShardCount();
        int firstIndex = group.getPriority().ordinal() * shardCount;
        int[][] indexesByShard = splitByShard(group, keyIndexes, shardCount);
        List<StoreRequest> fullRequests = new ArrayList<>();
        synchronized (this) {
            for (OpenRequest open : openRequests.subList(firstIndex, firstIndex + shardCount)) {
                appendKeys(group, open, indexesByShard[open.shardIndex], fullRequests);
            }
        }
        fullRequests.forEach(StoreRequest::submit);
        scheduleTimer();
    }

    /** Sends the partial requests, except small ones that have to wait, and those that would only queue and can still fill. */
    void flushRequests() {
        openRequests.forEach(this::flushRequest);
    }

    private void flushRequest(OpenRequest open) {
        StoreRequest request;
        boolean isSmall;
        synchronized (this) {
            isSmall = open.keyCount < maxKeyCount / SMALL_REQUEST_DIVISOR;
            if (open.keyCount == 0
                    || (open.lastRequest != null && !open.lastRequest.isStarted())
                    || (isSmall
                            && open.smallInFlightCount >= client.maxSmallRequestCount()
                            && System.nanoTime() - open.firstKeyNanos < MAX_HOLD_NANOS)) {
                return;
            }
            open.smallInFlightCount += isSmall ? 1 : 0;
            request = closeRequest(open);
        }
        if (isSmall) {
            var _ = request.getCompletion().thenRun(() -> finishSmallRequest(open));
        }
        request.submit();
    }

    private void finishSmallRequest(OpenRequest open) {
        boolean wasAtLimit;
        synchronized (this) {
            wasAtLimit = open.smallInFlightCount-- == client.maxSmallRequestCount();
        }
        if (wasAtLimit) {
            flushRequest(open);
        }
    }

    private void scheduleTimer() {
        synchronized (this) {
            if (isTimerScheduled || openRequests.stream().allMatch(open -> open.keyCount == 0)) {
                return;
            }
            isTimerScheduled = true;
        }
        var _ = client.retryPolicy().scheduler().schedule(this::handleTimer, MAX_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void handleTimer() {
        synchronized (this) {
            isTimerScheduled = false;
        }
        flushRequests();
        scheduleTimer();
    }

    @GuardedBy("this")
    private void appendKeys(KeyGroup group, OpenRequest open, int[] keyIndexes, List<StoreRequest> fullRequests) {
        for (int start = 0; start < keyIndexes.length; ) {
            if (open.keyCount == 0) {
                open.firstKeyNanos = System.nanoTime();
            }
            int end = Math.min(keyIndexes.length, start + maxKeyCount - open.keyCount);
            open.parts.add(new Part(group, Arrays.copyOfRange(keyIndexes, start, end)));
            open.keyCount += end - start;
            if (open.keyCount == maxKeyCount) {
                fullRequests.add(closeRequest(open));
            }
            start = end;
        }
    }

    @GuardedBy("this")
    private StoreRequest closeRequest(OpenRequest open) {
        StoreRequest request = new StoreRequest(client, cache, open.shardIndex, open.parts);
        open.lastRequest = request;
        open.parts = new ArrayList<>();
        open.keyCount = 0;
        return request;
    }

    /** Returns the numbers below {@code count}. */
    static int[] listIndexes(int count) {
        int[] indexes = new int[count];
        Arrays.setAll(indexes, index -> index);
        return indexes;
    }

    /** Divides {@code indexes} by their destination, which is below {@code destinationCount}. */
    static int[][] groupIndexes(int[] indexes, IntUnaryOperator getDestination, int destinationCount) {
        int[] counts = new int[destinationCount];
        for (int index : indexes) {
            counts[getDestination.applyAsInt(index)]++;
        }
        int[][] indexesByDestination = new int[destinationCount][];
        Arrays.setAll(indexesByDestination, destination -> new int[counts[destination]]);
        for (int position = indexes.length - 1; position >= 0; position--) {
            int destination = getDestination.applyAsInt(indexes[position]);
            indexesByDestination[destination][--counts[destination]] = indexes[position];
        }
        return indexesByDestination;
    }

    private static int[][] splitByShard(KeyGroup group, int[] keyIndexes, int shardCount) {
        if (shardCount == 1) {
            return new int[][] {keyIndexes};
        }
        long[] hashes = new long[group.getRows().getRowCount()];
        PartitionedKeys.hashKeys(group.getKeys(), hashes.length, hashes);
        return groupIndexes(keyIndexes, index -> PartitionedKeys.getShardIndex(hashes[index], shardCount), shardCount);
    }
}
