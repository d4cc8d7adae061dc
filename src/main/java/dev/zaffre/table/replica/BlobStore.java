package dev.zaffre.table.replica;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.storage.file.ChangeTracker;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.file.FileTransfer;
import dev.zaffre.storage.file.RotatingProbe;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The blobs of manifests and bulk entries on one node. Coordinators and voters store all of the current ones. Thread-safe. */
public final class BlobStore {
    /** Returns those of the blobs that the recipient has stored. */
    private static final RequestType<BlobIds, BlobIds> FIND_BLOBS =
            new RequestType<>("storage.find_blobs", BlobIds.class, BlobIds.class);

    /** Copies the blobs from the sender, and stores them durably. */
    private static final RequestType<BlobIds, Empty> STORE_BLOBS =
            new RequestType<>("storage.store_blobs", BlobIds.class, Empty.class);

    private static final Logger LOGGER = LoggerFactory.getLogger(BlobStore.class);
    private static final Duration FIND_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration STORE_TIMEOUT = Duration.ofSeconds(30);

    /** The timeout of a call covers this many blobs, so that a commit may have any number. */
    private static final int BLOBS_PER_CALL = 256;

    /** Concurrent writes share the disk's syncs. */
    private static final int THREAD_COUNT = 8;

    /** Each probe verifies about this much, counting at least {@link #MIN_VERIFIED_BYTES} for a blob. */
    private static final int VERIFIED_BYTES_PER_PROBE = 1 << 20;

    private static final int MIN_VERIFIED_BYTES = 4096;

    record BlobIds(Set<String> ids) {}

    private record Call<R>(Connection node, CompletableFuture<R> result) {}

    private interface Task<T> {
        void runTask(T input) throws IOException;
    }

    private final StorageDirectory directory;
    private final GarbageCollector<String> collector;
    private final Set<String> blobIds = ConcurrentHashMap.newKeySet();

    /** Copies that the disk has refused. With them, a coordinator whose disk is full still follows every change. */
    private final Map<String, byte[]> unwrittenBlobs = new ConcurrentHashMap<>();

    private final Set<String> readableIds = Sets.union(blobIds, unwrittenBlobs.keySet());

    private final ChangeTracker<Connection, String> changes = new ChangeTracker<>(readableIds, Connection::isOpen);
    private final RotatingProbe<String> probe = new RotatingProbe<>(blobIds);

    /** Only {@link #probeBlobs} uses it. */
    private Iterator<String> verificationCursor = Collections.emptyIterator();

    /** Verifies the stored blobs, and registers the handlers. */
    public BlobStore(StorageDirectory directory, BlockingHandlers handlers) throws IOException {
        this.directory = directory;
        collector = GarbageCollector.ofBlobs(directory);
        directory.listBlobIds().parallelStream()
                .filter(id -> directory.findBlob(id) != null)
                .forEach(blobIds::add);
        handlers.register(
                FIND_BLOBS, (_, request) -> new BlobIds(Set.copyOf(Sets.intersection(request.ids(), blobIds))));
        handlers.register(STORE_BLOBS, (sender, request) -> {
            pullBlobs(request.ids(), sender);
            flushBlobs();
            return Empty.INSTANCE;
        });
    }

    public Set<String> listBlobIds() {
        return readableIds.stream().collect(Collectors.toUnmodifiableSet());
    }

    /** Returns the changes of {@link #listBlobIds} since the last call for {@code coordinator}. */
    public ChangeTracker.Changes<String> drainChanges(Connection coordinator) {
        return changes.drainChanges(coordinator);
    }

    /** Returns those of {@code ids} that are not on this node's disk. */
    public Set<String> selectUnstoredIds(Set<String> ids) {
        return Set.copyOf(Sets.difference(ids, blobIds));
    }

    /** Checks the next batch of blobs. Deleted and damaged ones count as missing, so that they are copied again. Calls do not overlap. */
    public void probeBlobs() {
        probe.findFailures(id -> !Files.notExists(directory.resolve(StorageDirectory.getBlobName(id))))
                .forEach(this::withdrawBlob);
        if (!verificationCursor.hasNext()) {
            verificationCursor = blobIds.iterator();
        }
        // A damaged blob is free, so that one probe finds a series of them.
        for (long byteCount = 0; byteCount < VERIFIED_BYTES_PER_PROBE && verificationCursor.hasNext(); ) {
            byte[] bytes = verifyBlob(verificationCursor.next());
            byteCount += bytes == null ? 0 : Math.max(MIN_VERIFIED_BYTES, bytes.length);
        }
    }

    /** Verifies a blob that another node requests, because a receiver that finds damage cannot withdraw this copy. */
    public void verifyTransferRange(String name, long offset) {
        if (offset == 0) {
            StorageDirectory.parseBlobId(name).ifPresent(this::verifyBlob);
        }
    }

    /** Returns the stored blob, or withdraws it. */
    @CanIgnoreReturnValue
    private byte @Nullable [] verifyBlob(String blobId) {
        byte[] bytes;
        try {
            bytes = directory.findBlob(blobId);
        } catch (UncheckedIOException e) {
            LOGGER.debug("Cannot verify the blob {} now", blobId, e);
            return null;
        }
        if (bytes == null && blobIds.contains(blobId)) {
            LOGGER.warn(
                    "Withdrawing {}, which is missing or damaged",
                    directory.resolve(StorageDirectory.getBlobName(blobId)));
            withdrawBlob(blobId);
        }
        return bytes;
    }

    /** A blob that cannot be read counts as missing from then on. */
    public byte[] readBlob(String blobId) throws IOException {
        byte[] unwritten = unwrittenBlobs.get(blobId);
        try {
            return unwritten != null ? unwritten : directory.readBlob(blobId);
        } catch (IOException e) {
            withdrawBlob(blobId);
            throw e;
        }
    }

    public void writeBlob(byte[] bytes) throws IOException {
        collector.protectFile(ContentHash.compute(bytes));
        String blobId = directory.writeBlob(bytes);
        blobIds.add(blobId);
        changes.recordChange(blobId);
    }

    /** Gets each blob just before it writes it, so that few are on the heap at once. */
    public void writeBlobs(Collection<Supplier<byte[]>> blobs) throws IOException {
        runConcurrently(blobs, blob -> writeBlob(blob.get()), _ -> true);
    }

    /** Blocks until this node can read the blobs. One that {@code source} cannot supply fails the call, but does not hold up the others. */
    public void pullBlobs(Set<String> ids, Connection source) throws IOException {
        ids.forEach(collector::protectFile);
        runConcurrently(Sets.difference(ids, readableIds), id -> pullBlob(id, source), FileTransfer::isSourceFailure);
    }

    private void pullBlob(String blobId, Connection source) throws IOException {
        if (readableIds.contains(blobId)) {
            return;
        }
        byte[] bytes = FileTransfer.downloadBytes(source, StorageDirectory.getBlobName(blobId));
        if (!ContentHash.compute(bytes).equals(blobId)) {
            throw new IOException("the manifest blob " + blobId + " of " + source + " is damaged");
        }
        try {
            writeBlob(bytes);
        } catch (IOException | UncheckedIOException _) {
            unwrittenBlobs.put(blobId, bytes);
            changes.recordChange(blobId);
        }
    }

    /** Throws the first failure after all tasks have ended. No task starts after a failure that {@code isFatal}. */
    private static <T> void runConcurrently(Collection<T> inputs, Task<T> task, Predicate<IOException> isFatal)
            throws IOException {
        AtomicBoolean isStopped = new AtomicBoolean();
        List<Optional<IOException>> failures =
                BlockingTasks.mapConcurrently(List.copyOf(inputs), THREAD_COUNT, input -> {
                    try {
                        if (!isStopped.get()) {
                            task.runTask(input);
                        }
                        return Optional.empty();
                    } catch (IOException e) {
                        isStopped.compareAndSet(false, isFatal.test(e));
                        return Optional.of(e);
                    }
                });
        Optional<IOException> failure =
                failures.stream().flatMap(Optional::stream).findFirst();
        if (failure.isPresent()) {
            throw failure.get();
        }
    }

    /** Blocks until this node can read the blobs. It takes each missing one from the first of the sources to offer it. */
    public void fetchBlobs(Set<String> ids, Supplier<List<Connection>> listSources) throws IOException {
        Set<String> missingIds = Sets.difference(Set.copyOf(Sets.difference(ids, readableIds)), readableIds);
        Iterator<Call<BlobIds>> calls = callNodes(
                missingIds.isEmpty() ? List.of() : listSources.get(),
                node -> node.call(FIND_BLOBS, new BlobIds(Set.copyOf(missingIds)), FIND_TIMEOUT));
        List<String> failures = new ArrayList<>();
        while (!missingIds.isEmpty()) {
            if (!calls.hasNext()) {
                throw new IOException("no responsive node has " + missingIds.size() + " manifest blobs " + failures);
            }
            Call<BlobIds> call = calls.next();
            try {
                pullBlobs(call.result().join().ids(), call.node());
            } catch (IOException | CompletionException e) {
                failures.add(e.getMessage());
            }
        }
    }

    /**
     * Sends blobs of this node to {@code targets}, and blocks until {@code requiredCount} of them have stored all. Returns
     * a live view of the ids of those that have.
     */
    @CanIgnoreReturnValue
    public Set<String> replicateBlobs(Set<String> ids, List<Connection> targets, int requiredCount) {
        Set<String> holderIds = ConcurrentHashMap.newKeySet();
        Iterator<Call<Boolean>> calls = callNodes(
                targets,
                node -> storeBatches(Iterators.partition(ids.iterator(), BLOBS_PER_CALL), node)
                        .thenApply(_ -> holderIds.add(node.getPeer().nodeId())));
        List<String> failures = new ArrayList<>();
        int storedCount = 0;
        while (storedCount < requiredCount) {
            if (targets.size() - failures.size() < requiredCount) {
                throw new ZaffreException(
                        ErrorCode.BUSY,
                        "Fewer than " + requiredCount + " voters stored the manifest; no table was changed: "
                                + failures);
            }
            CompletableFuture<Boolean> call = calls.next().result();
            if (call.isCompletedExceptionally()) {
                failures.add(ZaffreException.from(call.exceptionNow()).getMessage());
            } else {
                storedCount++;
            }
        }
        return holderIds;
    }

    /** Makes at least one call, which also tests the node's disk. */
    private static CompletableFuture<Empty> storeBatches(Iterator<List<String>> batches, Connection node) {
        CompletableFuture<Empty> call =
                node.call(STORE_BLOBS, new BlobIds(Set.copyOf(Iterators.getNext(batches, List.of()))), STORE_TIMEOUT);
        return batches.hasNext() ? call.thenCompose(_ -> storeBatches(batches, node)) : call;
    }

    /** Returns how many of {@code nodes} have stored each of {@code ids} that one of them lacks. It ignores those that do not respond. */
    public static Map<String, Integer> countIncompleteBlobs(Set<String> ids, List<Connection> nodes) {
        List<Set<String>> holdings = Streams.stream(callNodes(
                        ids.isEmpty() ? List.of() : nodes,
                        node -> node.call(FIND_BLOBS, new BlobIds(ids), FIND_TIMEOUT)))
                .filter(call -> !call.result().isCompletedExceptionally())
                .map(call -> call.result().join().ids())
                .toList();
        return Map.copyOf(Maps.filterValues(
                Maps.asMap(ids, id -> (int)
                        holdings.stream().filter(held -> held.contains(id)).count()),
                count -> count < holdings.size()));
    }

    /** See {@link GarbageCollector#beginRound}. */
    public void beginCollection() {
        collector.beginRound();
    }

    public void deleteGarbage(List<GarbageCollector.Horizon> horizons, Set<String> unreferencedIds) throws IOException {
        collector.deleteGarbage(horizons, unreferencedIds, Set.of(), blobId -> {
            unwrittenBlobs.remove(blobId);
            withdrawBlob(blobId);
            Files.deleteIfExists(directory.resolve(StorageDirectory.getBlobName(blobId)));
        });
        flushBlobs();
    }

    private void withdrawBlob(String blobId) {
        blobIds.remove(blobId);
        changes.recordChange(blobId);
    }

    private void flushBlobs() throws IOException {
        for (Map.Entry<String, byte[]> blob : Map.copyOf(unwrittenBlobs).entrySet()) {
            blobIds.add(directory.writeBlob(blob.getValue()));
            unwrittenBlobs.remove(blob.getKey());
            changes.recordChange(blob.getKey());
        }
    }

    /** Calls all nodes at once. The iterator blocks, and returns the calls in the order of their completion. */
    private static <R> Iterator<Call<R>> callNodes(
            List<Connection> nodes, Function<Connection, CompletableFuture<R>> startCall) {
        BlockingQueue<Call<R>> completedCalls = new LinkedBlockingQueue<>();
        for (Connection node : nodes) {
            Call<R> call = new Call<>(node, startCall.apply(node));
            var _ = call.result().whenComplete((_, _) -> completedCalls.add(call));
        }
        return Iterators.transform(nodes.iterator(), _ -> Uninterruptibles.takeUninterruptibly(completedCalls));
    }
}
