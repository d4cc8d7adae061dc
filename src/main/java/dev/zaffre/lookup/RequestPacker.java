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
 * at once; a partial one when a task waits for it, or it is overdue.
 * Only a few small requests are in flight, so the slower a store answers, the more queries share each of them.
 */
final class RequestPacker {
    private static final long MAX_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int SMALL_REQUEST_DIVISOR = 8;

    /** The unsent keys of one priority for one shard. The packer's lock guards the fields. */
    private static final class OpenRequest {
        final KeyPriority priority;
        final int shardIndex;
        List<Part> parts = new ArrayList<>();
        int keyCount;
        long firstKeyNanos;
        int smallInFlightCount;

        /** Whether a task may be waiting for the keys. */
        boolean isFlushed;

        @Nullable
        StoreRequest lastRequest;

        OpenRequest(KeyPriority priority, int shardIndex) {
            this.priority = priority;
            this.shardIndex = shardIndex;
        }
    }

    private final StoreClient client;
    private final RowCache cache;
    private final int maxKeyCount;

    /** The requests of each shard, for each priority in turn. Keys must not pass the queue with those of another priority. */
    private final List<OpenRequest> openRequests;

    RequestPacker(StoreClient client, RowCache cache) {
        this.client = client;
        this.cache = cache;
        maxKeyCount = client.source().getMaxKeyCount();
        int shardCount = client.source().getShardCount();
        openRequests = Arrays.stream(KeyPriority.values())
                .flatMap(priority -> IntStream.range(0, shardCount).mapToObj(index -> new OpenRequest(priority, index)))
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
    }

    /**
     * Sends the partial requests that a task of {@code priority} can wait for, except small ones that have to wait, and those that would
     * only queue and can still fill.
     */
    void flushRequests(KeyPriority priority) {
        openRequests.forEach(open -> flushRequest(open, /* isAwaited= */ open.priority.compareTo(priority) <= 0));
    }

    /** Sends the requests that are overdue, and returns whether keys remain. */
    boolean flushOverdueRequests() {
        openRequests.forEach(open -> flushRequest(open, /* isAwaited= */ false));
        synchronized (this) {
            return openRequests.stream().anyMatch(open -> open.keyCount > 0);
        }
    }

    private void flushRequest(OpenRequest open, boolean isAwaited) {
        StoreRequest request;
        boolean isSmall;
        synchronized (this) {
            isSmall = open.keyCount < maxKeyCount / SMALL_REQUEST_DIVISOR;
            open.isFlushed = open.keyCount > 0
                    && (open.isFlushed
                            || isAwaited
                            || client.getClock().getNanos() - open.firstKeyNanos >= open.priority.getMaxDelayNanos());
            if (!open.isFlushed
                    || (open.lastRequest != null && !open.lastRequest.isStarted())
                    || (isSmall
                            && open.smallInFlightCount >= client.maxSmallRequestCount()
                            && client.getClock().getNanos() - open.firstKeyNanos < MAX_HOLD_NANOS)) {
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
            flushRequest(open, /* isAwaited= */ false);
        }
    }

    @GuardedBy("this")
    private void appendKeys(KeyGroup group, OpenRequest open, int[] keyIndexes, List<StoreRequest> fullRequests) {
        for (int start = 0; start < keyIndexes.length; ) {
            if (open.keyCount == 0) {
                open.firstKeyNanos = client.getClock().getNanos();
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
        open.isFlushed = false;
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
