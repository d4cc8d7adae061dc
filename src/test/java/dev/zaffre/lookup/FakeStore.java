package dev.zaffre.lookup;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.lookup.source.ChangeLog;
import dev.zaffre.lookup.source.ChangeRequest;
import dev.zaffre.lookup.source.Changes;
import dev.zaffre.lookup.source.LookupRequest;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.source.LookupSource;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.source.StreamPosition;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.testing.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A store whose rows are computed, and whose requests a test answers when and how it likes. */
final class FakeStore implements LookupSource {
    private final int shardCount;
    private final int maxKeyCount;
    final ConcurrentLinkedQueue<Request> requests = new ConcurrentLinkedQueue<>();
    final Set<Long> subscriberIds = ConcurrentHashMap.newKeySet();
    final ChangeLog<Object> changeLog = new ChangeLog<>();

    /** If set, negative keys are on a server of their own. */
    volatile boolean isClustered;

    /** Changing it replaces all rows, which is a gap in the change stream. */
    volatile String version = "v1";

    volatile boolean hasStream = true;
    volatile boolean pushesRows;
    volatile Function<Object, Duration> ttlFunction = _ -> null;
    volatile Function<Object, Boolean> isPresent = _ -> true;
    volatile BiFunction<Object, Column, Object> valueFunction = (key, _) -> version + ":" + key;
    volatile Consumer<Request> requestAction = Request::answer;
    /** A barrier takes effect when its first future completes, and is answered when its second does. */
    volatile Supplier<CompletableFuture<?>> barrierGate = () -> CompletableFuture.completedFuture(true);

    volatile Supplier<CompletableFuture<?>> barrierResponseGate = barrierGate;

    FakeStore(int shardCount, int maxKeyCount) {
        this.shardCount = shardCount;
        this.maxKeyCount = maxKeyCount;
    }

    /** Leaves the following requests unanswered. */
    void holdRequests() {
        requestAction = _ -> {};
    }

    /** Delays the following barriers until the result completes. */
    CompletableFuture<Boolean> holdBarriers() {
        CompletableFuture<Boolean> gate = new CompletableFuture<>();
        barrierGate = () -> gate;
        return gate;
    }

    List<Request> listOpenRequests() {
        return requests.stream().filter(request -> !request.result.isDone()).toList();
    }

    List<Request> awaitOpenRequests(int requestCount) {
        Polling.waitUntil(
                requestCount + " requests are open", () -> listOpenRequests().size() >= requestCount);
        return listOpenRequests();
    }

    List<Object> listRequestedKeys() {
        return requests.stream().flatMap(request -> request.keys.stream()).toList();
    }

    @Override
    public int getShardCount() {
        return shardCount;
    }

    @Override
    public boolean isClustered() {
        return isClustered;
    }

    @Override
    public Set<String> findServerIds(Projection projection, Batch keys) {
        return IntStream.range(0, keys.rowCount())
                .mapToObj(row -> keys.getColumn(0).getLong(row) < 0 ? "negative" : "positive")
                .collect(Collectors.toSet());
    }

    @Override
    public int getMaxKeyCount() {
        return maxKeyCount;
    }

    @Override
    public CompletableFuture<List<TableSchema>> describeTables(int shardIndex, Duration timeout) {
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public CompletableFuture<Changes> fetchChanges(ChangeRequest request, MemoryContext memory, Duration timeout) {
        subscriberIds.add(request.subscriberId());
        return barrierGate
                .get()
                .thenApply(_ -> hasStream ? readChanges(request, memory) : Changes.UNAVAILABLE)
                .thenCompose(changes -> barrierResponseGate.get().thenApply(_ -> changes));
    }

    private Changes readChanges(ChangeRequest request, MemoryContext memory) {
        String prefix = version + "/";
        StreamPosition start = request.start();
        ChangeLog.Suffix<Object> suffix = changeLog.readSuffix(
                start != null && start.epoch().startsWith(prefix)
                        ? new StreamPosition(start.epoch().substring(prefix.length()), start.changeCount())
                        : null);
        StreamPosition barrier =
                new StreamPosition(prefix + suffix.end().epoch(), suffix.end().changeCount());
        if (suffix.keys() == null) {
            return new Changes(barrier, null, null, "servers");
        }
        VectorBuilder keys = new VectorBuilder(request.keyType(), memory);
        suffix.keys().forEach(key -> JavaValues.append(keys, key));
        int keyCount = suffix.keys().size();
        return new Changes(
                barrier,
                new Batch(keyCount, List.of(keys.build())),
                pushesRows ? readRows(suffix.keys(), keyCount, request.columns(), memory) : null,
                "servers");
    }

    private Batch readRows(List<Object> keys, int processedCount, List<Column> columns, MemoryContext memory) {
        List<Type> types = new ArrayList<>(columns.stream().map(Column::type).toList());
        types.add(Type.INTEGER);
        BatchBuilder rows = new BatchBuilder(types, memory);
        for (int index = 0; index < keys.size(); index++) {
            boolean isFound = index < processedCount && isPresent.apply(keys.get(index));
            List<Object> row = new ArrayList<>();
            for (Column column : columns) {
                row.add(isFound ? valueFunction.apply(keys.get(index), column) : null);
            }
            int missStatus = index < processedCount ? LookupResult.ABSENT : LookupResult.UNPROCESSED;
            row.add(isFound ? LookupResult.FOUND : missStatus);
            rows.appendJavaRow(row);
        }
        return rows.build(Batch.NO_SOURCE);
    }

    @Override
    public CompletableFuture<LookupResult> fetchRows(
            LookupRequest header, Batch keys, MemoryContext memory, Duration timeout) {
        Request request = new Request(header, memory);
        for (int row = 0; row < keys.rowCount(); row++) {
            request.keys.add(JavaValues.get(keys.getColumn(0), row));
        }
        // A test that has seen the request may replace the action and answer the request itself.
        Consumer<Request> action = requestAction;
        requests.add(request);
        action.accept(request);
        return request.result;
    }

    final class Request {
        final LookupRequest header;
        final List<Object> keys = new ArrayList<>();
        final CompletableFuture<LookupResult> result = new CompletableFuture<>();
        private final MemoryContext memory;
        private final AtomicBoolean isAnswered = new AtomicBoolean();

        Request(LookupRequest header, MemoryContext memory) {
            this.header = header;
            this.memory = memory;
        }

        /** Only the first call has an effect, because a test and {@code requestAction} may both answer a new request. */
        void answer() {
            if (isAnswered.compareAndSet(false, true)) {
                result.complete(readRows(keys.size()));
            }
        }

        /** Reads the first {@code processedCount} keys, and leaves the others unprocessed. */
        LookupResult readRows(int processedCount) {
            long nowNanos = System.nanoTime();
            List<Duration> ttls = keys.stream().map(ttlFunction).toList();
            long[] expiryNanos = ttls.stream()
                    .mapToLong(ttl -> nowNanos + (ttl == null ? LookupResult.UNLIMITED_NANOS : ttl.toNanos()))
                    .toArray();
            return new LookupResult(
                    FakeStore.this.readRows(
                            keys, processedCount, header.projection().columns(), memory),
                    ttls.stream().allMatch(Objects::isNull) ? null : expiryNanos);
        }
    }
}
