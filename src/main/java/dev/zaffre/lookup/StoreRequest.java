package dev.zaffre.lookup;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.source.LookupRequest;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.memory.MemoryContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Keys of one or more {@link KeyGroup}s that travel to one shard together. */
final class StoreRequest {
    /** Some keys of a group, by their index in it. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Part(KeyGroup group, int[] keyIndexes) {}

    private final StoreClient client;
    private final RowCache cache;
    private final int shardIndex;
    private final List<Part> parts;
    private final KeyPriority priority;
    private final int keyCount;
    /** Of an attempt and its duplicate, only one delivers rows. */
    private final AtomicBoolean isAnswered = new AtomicBoolean();

    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

    private volatile boolean isStarted;

    StoreRequest(StoreClient client, RowCache cache, int shardIndex, List<Part> parts) {
        this.client = client;
        this.cache = cache;
        this.shardIndex = shardIndex;
        this.parts = parts;
        this.priority = parts.getFirst().group().getPriority();
        this.keyCount =
                parts.stream().mapToInt(part -> part.keyIndexes().length).sum();
    }

    KeyPriority getPriority() {
        return priority;
    }

    boolean isInteractive() {
        return priority.isInteractive();
    }

    long estimateResponseBytes() {
        return keyCount * cache.estimateRowBytes();
    }

    /** Returns a future that completes when each key is resolved, or its group has failed or has no waiter left. */
    CompletableFuture<?> getCompletion() {
        return completion;
    }

    void submit() {
        client.shardQueues().get(shardIndex).submitRequest(this);
    }

    /** Returns whether the request has left its queue. */
    boolean isStarted() {
        return isStarted;
    }

    void execute(long startNanos) {
        isStarted = true;
        if (parts.stream().noneMatch(part -> part.group().isAwaited())) {
            completion.complete(false);
            return;
        }
        OutageTimer outageTimer = client.retryPolicy().getOutageTimer(shardIndex, findServerIds());
        var _ = client.shardQueues()
                .get(shardIndex)
                .startCall(isInteractive(), outageTimer, startNanos, timeout -> sendAttempt(outageTimer, timeout))
                .whenComplete((unprocessedParts, failure) -> {
                    if (failure instanceof RefusedLookupException && parts.size() > 1) {
                        // The cause may be a key of one group, which must not fail the others.
                        int middleIndex = parts.size() / 2;
                        var _ = executeParts(parts.subList(0, middleIndex))
                                .thenCompose(_ -> executeParts(parts.subList(middleIndex, parts.size())))
                                .thenAccept(completion::complete);
                    } else if (failure != null) {
                        parts.forEach(part -> part.group().fail(failure));
                        completion.complete(false);
                    } else if (unprocessedParts.isEmpty()) {
                        completion.complete(true);
                    } else {
                        var _ = executeParts(unprocessedParts).thenAccept(completion::complete);
                    }
                });
    }

    Set<String> findServerIds() {
        if (!client.source().isClustered()) {
            return Set.of();
        }
        try (MemoryContext memory = client.bufferMemory().createChild()) {
            VectorBuilder keys = new VectorBuilder(cache.getProjection().keyType(), memory);
            parts.forEach(part -> part.group().appendKeys(part.keyIndexes(), keys));
            return client.source()
                    .findServerIds(cache.getProjection(), new Batch(keys.getRowCount(), List.of(keys.build())));
        } catch (RuntimeException _) {
            // sendAttempt takes the same steps, and reports their failure to the groups.
            return Set.of();
        }
    }

    /** Sends some of this request's keys again, under its permit. */
    private CompletableFuture<Boolean> executeParts(List<Part> remainingParts) {
        StoreRequest remainder = new StoreRequest(client, cache, shardIndex, remainingParts);
        remainder.execute(client.getClock().getNanos());
        return remainder.completion;
    }

    /** Returns the keys that the store left unprocessed. */
    private CompletableFuture<List<Part>> sendAttempt(OutageTimer outageTimer, Duration timeout) {
        if (isAnswered.get()) {
            throw createDuplicateError();
        }
        MemoryContext memory = client.bufferMemory().createChild();
        try {
            VectorBuilder keys = new VectorBuilder(cache.getProjection().keyType(), memory);
            List<Part> sentParts = new ArrayList<>();
            for (Part part : parts) {
                if (part.group().appendKeys(part.keyIndexes(), keys)) {
                    sentParts.add(part);
                }
            }
            int sentKeyCount = keys.getRowCount();
            if (sentKeyCount == 0) {
                memory.close();
                return CompletableFuture.completedFuture(List.of());
            }
            client.metrics().sentRequests().increment();
            client.metrics().sentKeys().add(sentKeyCount);
            LookupRequest request = new LookupRequest(
                    cache.getProjection(),
                    shardIndex,
                    isInteractive(),
                    cache.getFreshness().getCreationNanos(),
                    cache.getServerSetId());
            long sendNanos = client.getClock().getNanos();
            return outageTimer
                    .trackAttempt(client.source()
                            .fetchRows(request, new Batch(sentKeyCount, List.of(keys.build())), memory, timeout))
                    .thenApply(result -> deliverResult(result, sentParts, sentKeyCount, sendNanos))
                    .whenComplete((_, failure) -> {
                        memory.close();
                        if (failure != null
                                && RetryingCall.isPermanent(
                                        ZaffreException.from(failure).getCode())) {
                            cache.recordRefusedRequest();
                        }
                    });
        } catch (RuntimeException e) {
            memory.close();
            throw e;
        }
    }

    private List<Part> deliverResult(LookupResult result, List<Part> sentParts, int sentKeyCount, long sendNanos) {
        validateResult(result, sentKeyCount);
        if (!isAnswered.compareAndSet(false, true)) {
            throw createDuplicateError();
        }
        client.shardQueues().get(shardIndex).recordResponse(sendNanos);

        List<Part> unprocessedParts = new ArrayList<>();
        int firstRow = 0;
        for (Part part : sentParts) {
            int[] unprocessedIndexes = part.group().storeRows(part.keyIndexes(), result, firstRow);
            if (unprocessedIndexes.length > 0) {
                unprocessedParts.add(new Part(part.group(), unprocessedIndexes));
            }
            firstRow += part.keyIndexes().length;
        }
        return unprocessedParts;
    }

    private static ZaffreException createDuplicateError() {
        return new ZaffreException(ErrorCode.LOOKUP_FAILED, "Another attempt has answered the request");
    }

    private static void validateResult(LookupResult result, int sentKeyCount) {
        if (result.rows().rowCount() != sentKeyCount) {
            throw new ZaffreException(
                    ErrorCode.DATA_CORRUPT,
                    "The store returned " + result.rows().rowCount() + " rows for " + sentKeyCount + " keys");
        }
        for (int row = 0; row < sentKeyCount; row++) {
            if (result.getStatus(row) == LookupResult.FOUND || result.getStatus(row) == LookupResult.ABSENT) {
                return;
            }
        }
        throw new ZaffreException(ErrorCode.BUSY, "The store processed none of " + sentKeyCount + " keys");
    }
}
