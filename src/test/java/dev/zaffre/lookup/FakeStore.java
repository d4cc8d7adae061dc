package dev.zaffre.lookup;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.lookup.source.LookupRequest;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.source.LookupSource;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.testing.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A store whose rows are computed, and whose requests a test answers when and how it likes. */
final class FakeStore implements LookupSource {
    private final int shardCount;
    private final int maxKeyCount;
    final ConcurrentLinkedQueue<Request> requests = new ConcurrentLinkedQueue<>();
    final AtomicInteger versionCheckCount = new AtomicInteger();

    /** If set, negative keys are on a server of their own. */
    volatile boolean isClustered;

    volatile String version = "v1";
    volatile Function<Object, Boolean> isPresent = _ -> true;
    volatile BiFunction<Object, Column, Object> valueFunction = (key, _) -> version + ":" + key;
    volatile Consumer<Request> requestAction = Request::answer;
    /** Version checks are answered once this completes. */
    volatile CompletableFuture<?> versionGate = CompletableFuture.completedFuture(true);

    FakeStore(int shardCount, int maxKeyCount) {
        this.shardCount = shardCount;
        this.maxKeyCount = maxKeyCount;
    }

    /** Leaves the following requests unanswered. */
    void holdRequests() {
        requestAction = _ -> {};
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
    public CompletableFuture<String> fetchVersion(String tableName, int shardIndex, Duration timeout) {
        versionCheckCount.incrementAndGet();
        return versionGate.thenApply(_ -> version);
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
            List<Type> types = new ArrayList<>(header.projection().getColumnTypes());
            types.add(Type.INTEGER);
            BatchBuilder rows = new BatchBuilder(types, memory);
            for (int index = 0; index < keys.size(); index++) {
                boolean isFound = index < processedCount && isPresent.apply(keys.get(index));
                List<Object> row = new ArrayList<>();
                for (Column column : header.projection().columns()) {
                    row.add(isFound ? valueFunction.apply(keys.get(index), column) : null);
                }
                int missStatus = index < processedCount ? LookupResult.ABSENT : LookupResult.UNPROCESSED;
                row.add(isFound ? LookupResult.FOUND : missStatus);
                rows.appendJavaRow(row);
            }
            return new LookupResult(version, rows.build(Batch.NO_SOURCE));
        }
    }
}
