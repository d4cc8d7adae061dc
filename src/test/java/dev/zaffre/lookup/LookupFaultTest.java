package dev.zaffre.lookup;

import static dev.zaffre.lookup.LookupFixture.createExpectedRows;
import static dev.zaffre.lookup.LookupFixture.createKeys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.CpuAccounts;
import dev.zaffre.lookup.FakeStore.Request;
import dev.zaffre.lookup.LookupFixture.Query;
import dev.zaffre.testing.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class LookupFaultTest {
    private static final List<Long> KEYS = createKeys(0, 200);
    private static final ZaffreException BUSY = new ZaffreException(ErrorCode.BUSY, "throttled");

    private final FakeStore store = new FakeStore(1, 10);

    @Test
    void retriesCompleteWhileTheQueueIsFull() {
        Set<List<Object>> failedRequests = ConcurrentHashMap.newKeySet();
        store.requestAction = request -> {
            assertThat(store.listOpenRequests()).hasSizeLessThanOrEqualTo(2);
            if (failedRequests.add(request.keys)) {
                request.result.completeExceptionally(BUSY);
            } else {
                CompletableFuture.runAsync(request::answer);
            }
        };
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.max_in_flight_requests", "2"))) {
            assertThat(fixture.runJoin(KEYS)).isEqualTo(createExpectedRows("v1", KEYS));
            assertThat(store.listRequestedKeys()).hasSize(2 * KEYS.size());
        }
    }

    @Test
    void waitsForEveryShardWhenEmptyResponsesArriveFirst() {
        FakeStore shardedStore = new FakeStore(4, 1000);
        shardedStore.holdRequests();
        try (LookupFixture fixture = new LookupFixture(shardedStore, Map.of());
                Query query = fixture.startQuery(256)) {
            query.addKeys(KEYS);
            List<Request> requests = shardedStore.awaitOpenRequests(4).stream()
                    .sorted(Comparator.comparingInt(request -> request.header.shardIndex()))
                    .toList();
            List<Object> presentKeys = requests.getLast().keys;
            shardedStore.isPresent = presentKeys::contains;
            for (Request request : requests) {
                assertThat(query.operator.getOutput()).isNull();
                request.answer();
            }
            assertThat(query.readRows())
                    .hasSize(KEYS.size())
                    .allMatch(row -> (row.get(1) != null) == presentKeys.contains(row.get(0)));
        }
    }

    @Test
    void queriesThatTogetherExceedTheBufferLimitWaitInsteadOfFailing() {
        store.holdRequests();
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.buffer_limit", "4MB"));
                Query first = fixture.startQuery(1000);
                Query second = fixture.startQuery(1000)) {
            long keyCount = 0;
            for (; first.operator.needsInput(); keyCount += 1000) {
                first.addKeys(createKeys(keyCount, keyCount + 1000));
            }

            second.addKeys(createKeys(-1000, 0));

            assertThat(keyCount).isGreaterThan(1000);
            assertThat(second.operator.needsInput()).isFalse();
            store.requestAction = Request::answer;
            store.listOpenRequests().forEach(Request::answer);
            assertThat(second.readRows()).isEqualTo(createExpectedRows("v1", createKeys(-1000, 0)));
        }
    }

    @Test
    void stopsAcceptingInputAtTheByteLimitWhileTheFirstResponseIsDelayed() {
        int valueLength = 10_000;
        store.valueFunction = (key, _) -> "x".repeat(valueLength) + key;
        store.requestAction = request -> {
            if (!request.keys.contains(0L)) {
                request.answer();
            }
        };
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.task_window", "2MB"));
                Query query = fixture.startQuery(10)) {
            int rowCount = 0;
            for (; query.operator.needsInput(); rowCount += 10) {
                query.addKeys(createKeys(rowCount, rowCount + 10));
                assertThat(query.operator.getOutput()).isNull();
            }
            assertThat(rowCount * valueLength).isBetween(500 << 10, 2 << 20);
            store.listOpenRequests().forEach(Request::answer);
            assertThat(query.readRows()).hasSize(rowCount);
            assertThat(query.operator.needsInput()).isTrue();
        }
    }

    @Test
    void boundsTheBytesInFlight() {
        store.holdRequests();
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.max_in_flight_bytes", "500B"));
                Query query = fixture.startQuery(256)) {
            query.addKeys(KEYS);
            assertThat(store.listOpenRequests()).hasSize(3);
        }
    }

    @Test
    void shortQueryGoesAheadOfQueuedBulkRequests() {
        store.holdRequests();
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.max_in_flight_requests", "4"));
                Query bulk = fixture.startQuery(256);
                Query dashboard = fixture.startQuery(16)) {
            CpuAccounts.addCpuTime(bulk.harness.getFragment().cpuAccount(), Duration.ofSeconds(5));
            bulk.addKeys(KEYS);
            assertThat(store.listOpenRequests()).hasSize(3);

            store.requestAction = Request::answer;
            dashboard.addKeys(createKeys(190, 200));
            assertThat(dashboard.readRows()).isEqualTo(createExpectedRows("v1", createKeys(190, 200)));
            assertThat(store.listOpenRequests()).hasSize(3);
        }
    }

    @Test
    void aQueryThatHasRequestedManyKeysLeavesTheReservedPermitsToOthers() {
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.max_in_flight_requests", "4"));
                Query large = fixture.startQuery(256);
                Query dashboard = fixture.startQuery(16)) {
            for (long key = 1000; key < 1000 + KeyPriority.MAX_INTERACTIVE_KEY_COUNT; key += 256) {
                large.addKeys(createKeys(key, key + 256));
                assertThat(large.readRows()).hasSize(256);
            }
            store.holdRequests();
            large.addKeys(KEYS);
            assertThat(store.listOpenRequests()).hasSize(3);

            store.requestAction = Request::answer;
            dashboard.addKeys(createKeys(190, 200));
            assertThat(dashboard.readRows()).isEqualTo(createExpectedRows("v1", createKeys(190, 200)));
        }
    }

    @Test
    void unprocessedKeysAreRequestedAgain() {
        store.requestAction = request -> request.result.complete(request.readRows(store.requests.size() % 4));
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.max_in_flight_requests", "1"))) {
            assertThat(fixture.runJoin(KEYS)).isEqualTo(createExpectedRows("v1", KEYS));
        }
    }

    @Test
    void keysThatStayUnprocessedFailTheQueryAndAreNotCachedAsAbsent() {
        store.requestAction = request -> request.result.complete(request.readRows(request.keys.size() - 1));
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.timeout", "500ms"))) {
            assertLookupFails(() -> fixture.runJoin(createKeys(0, 10)), "processed none");
            store.requestAction = Request::answer;
            assertThat(fixture.runJoin(KEYS)).isEqualTo(createExpectedRows("v1", KEYS));
        }
    }

    @Test
    void deadStoreFailsQueuedRequestsWithoutATimeoutEach() {
        store.requestAction = request -> request.result.completeExceptionally(BUSY);
        Map<String, String> settings = Map.of("lookup.timeout", "300ms", "lookup.max_in_flight_requests", "1");
        try (LookupFixture fixture = new LookupFixture(store, settings);
                Query first = fixture.startQuery(10_000);
                Query last = fixture.startQuery(16)) {
            for (long start = 0; start < 2_000; start += 10) {
                first.addKeys(createKeys(start, start + 10), (int) start);
            }
            last.addKeys(createKeys(-10, 0));
            assertLookupFails(last::readRows, "lookup.timeout");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLookupThatFailedUnderBackpressureIsRepeatedOnce(boolean hasStoreRecovered) {
        store.holdRequests();
        try (LookupFixture fixture = new LookupFixture(store, Map.of());
                Query query = fixture.startQuery(10)) {
            query.addKeys(createKeys(0, 10));
            query.addKeys(createKeys(10, 20));
            List<Request> requests = store.awaitOpenRequests(2);
            requests.getFirst().answer();
            assertThat(query.readBatch().rowCount()).isEqualTo(10);

            store.requestAction = request ->
                    request.result.completeExceptionally(new ZaffreException(ErrorCode.INVALID_REQUEST, "down"));
            store.requestAction.accept(requests.getLast());
            query.operator.releaseMemory();

            if (hasStoreRecovered) {
                store.requestAction = Request::answer;
                assertThat(query.readRows()).isEqualTo(createExpectedRows("v1", createKeys(10, 20)));
            } else {
                assertLookupFails(query::readRows, "down");
            }
            assertThat(store.requests).hasSize(3);
        }
    }

    @Test
    void theTimeoutOfARequestInFlightRestartsWhenTheStoreAnswersAgain() throws InterruptedException {
        store.holdRequests();
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.timeout", "1s"));
                Query query = fixture.startQuery(32)) {
            query.addKeys(createKeys(0, 20));
            List<Request> requests = store.awaitOpenRequests(2);
            Thread.sleep(1_000);

            store.requestAction = Request::answer;
            requests.getFirst().answer();
            requests.getLast().result.completeExceptionally(BUSY);

            assertThat(query.readRows()).isEqualTo(createExpectedRows("v1", createKeys(0, 20)));
        }
    }

    @Test
    void anOutageFailsTheQueryInsteadOfServingTheCache() {
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.timeout", "500ms"))) {
            fixture.runJoin(KEYS);
            store.barrierGate = () -> CompletableFuture.failedFuture(BUSY);
            store.requestAction = request -> request.result.completeExceptionally(BUSY);
            assertLookupFails(() -> fixture.runJoin(KEYS), "throttled");
        }
    }

    @Test
    void aTaskClaimsNoFurtherKeysWhileTheStoreIsDown() {
        store.requestAction = request ->
                request.result.completeExceptionally(new ZaffreException(ErrorCode.WORKER_LOST, "connection refused"));
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.timeout", "10m"));
                Query query = fixture.startQuery(1000)) {
            List<Long> keys = createKeys(0, 1000);
            query.addKeys(keys);

            Polling.waitUntil("the task takes no input", () -> !query.operator.needsInput());

            store.requestAction = Request::answer;
            assertThat(query.readRows()).isEqualTo(createExpectedRows("v1", keys));
            assertThat(query.operator.needsInput()).isTrue();
        }
    }

    @Test
    void permanentErrorIsNotRetried() {
        store.requestAction = request ->
                request.result.completeExceptionally(new ZaffreException(ErrorCode.INVALID_REQUEST, "no such column"));
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            assertLookupFails(() -> fixture.runJoin(List.of(1L)), "no such column");
            assertThat(store.requests).hasSize(1);
        }
    }

    @Test
    void slowRequestIsDuplicatedAndItsLateAnswersCountOnce() {
        store.holdRequests();
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.hedge_delay", "20ms"));
                Query query = fixture.startQuery(32)) {
            query.addKeys(createKeys(0, 20));
            List<Request> requests = store.awaitOpenRequests(4);
            requests.stream().filter(request -> request.keys.contains(0L)).forEach(Request::answer);
            assertThat(query.operator.getOutput()).isNull();
            store.listOpenRequests().getFirst().answer();
            assertThat(query.readRows()).isEqualTo(createExpectedRows("v1", createKeys(0, 20)));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void anInvalidRowFailsNoQueryThatSharesItsRequestOrAnotherOfItsKeys(long validKey) {
        FakeStore sharedStore = new FakeStore(1, 1000);
        sharedStore.holdRequests();
        try (LookupFixture fixture = new LookupFixture(sharedStore, Map.of("lookup.max_small_requests", "1"));
                Query earlier = fixture.startQuery(4);
                Query invalid = fixture.startQuery(4);
                Query valid = fixture.startQuery(4)) {
            earlier.addKeys(List.of(100L));
            sharedStore.awaitOpenRequests(1);
            invalid.addKeys(List.of(-1L, 1L));
            valid.addKeys(List.of(validKey));
            Polling.waitUntil(
                    "the keys are sent", () -> sharedStore.listRequestedKeys().containsAll(List.of(-1L, validKey)));

            sharedStore.requestAction = request -> {
                if (request.keys.contains(-1L)) {
                    request.result.completeExceptionally(new ZaffreException(ErrorCode.INVALID_VALUE, "not a number"));
                } else {
                    request.answer();
                }
            };
            sharedStore.listOpenRequests().forEach(sharedStore.requestAction);

            assertThat(valid.readRows()).isEqualTo(createExpectedRows("v1", List.of(validKey)));
            assertLookupFails(invalid::readRows, "not a number");
        }
    }

    @Test
    void aLongOutageFailsNewQueriesWithoutATimeoutEachAndEndsWithTheFirstResponse() {
        CompletableFuture<Boolean> gate = store.holdBarriers();
        store.holdRequests();
        try (LookupFixture fixture =
                        new LookupFixture(store, Map.of("lookup.timeout", "1s", "lookup.hedge_delay", "1h"));
                Query first = fixture.startQuery(10)) {
            first.addKeys(createKeys(-10, 0));
            Request unanswered = store.awaitOpenRequests(1).getFirst();
            Stopwatch outage = Stopwatch.createStarted();
            Polling.waitUntil("the outage is long", () -> outage.elapsed().toMillis() > 1_600);

            // The store never completes a held request, so only the outage timer can fail this query.
            try (Query second = fixture.startQuery(10)) {
                second.addKeys(createKeys(0, 10));
                assertLookupFails(second::readRows, "no response");
            }

            store.requestAction = Request::answer;
            gate.complete(true);
            unanswered.answer();
            assertThat(fixture.runJoin(KEYS)).isEqualTo(createExpectedRows("v1", KEYS));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "2"})
    void aSilentServerLeavesAPermitForTheKeysOfAnother(String maxRequestCount) {
        store.isClustered = true;
        store.holdRequests();
        Map<String, String> settings = Map.of(
                "lookup.max_in_flight_requests", maxRequestCount, "lookup.timeout", "1h", "lookup.hedge_delay", "1h");
        try (LookupFixture fixture = new LookupFixture(store, settings);
                Query blocked = fixture.startQuery(30);
                Query healthy = fixture.startQuery(10)) {
            blocked.addKeys(createKeys(-30, 0));
            store.awaitOpenRequests(1);

            healthy.addKeys(createKeys(0, 10));
            assertThat(store.awaitOpenRequests(2)).hasSize(2);
            store.listOpenRequests().getLast().answer();

            assertThat(healthy.readRows()).isEqualTo(createExpectedRows("v1", createKeys(0, 10)));
            assertThat(store.listOpenRequests()).hasSize(1);
        }
    }

    @Test
    void aLongOutageOfOneServerDoesNotFailTheKeysOfAnother() {
        store.isClustered = true;
        store.holdRequests();
        Map<String, String> settings = Map.of("lookup.timeout", "2s", "lookup.hedge_delay", "1h");
        try (LookupFixture fixture = new LookupFixture(store, settings);
                Query failing = fixture.startQuery(10);
                Query healthy = fixture.startQuery(10)) {
            failing.addKeys(createKeys(-10, 0));
            store.awaitOpenRequests(1);
            Stopwatch stopwatch = Stopwatch.createStarted();
            Polling.waitUntil("the outage is long", () -> stopwatch.elapsed().toMillis() > 3_100);

            healthy.addKeys(createKeys(0, 10));
            store.awaitOpenRequests(2);
            stopwatch.reset().start();
            Polling.waitUntil(
                    "a probe would have failed", () -> stopwatch.elapsed().toMillis() > 1_200);
            store.listOpenRequests().forEach(Request::answer);

            assertThat(healthy.readRows()).isEqualTo(createExpectedRows("v1", createKeys(0, 10)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 3000})
    void largeRowsAreJoinedInRangesThatFitTheMemory(int distinctKeyCount) {
        String padding = "x".repeat(100_000);
        store.valueFunction = (key, _) -> padding + key;
        store.holdRequests();
        List<Long> keys =
                createKeys(0, 3000).stream().map(key -> key % distinctKeyCount).toList();
        Map<String, String> settings =
                Map.of("lookup.buffer_limit", "64MB", "lookup.timeout", "1m", "lookup.hedge_delay", "1m");
        try (LookupFixture fixture = new LookupFixture(store, settings, 5 << 20);
                Query query = fixture.startQuery(1000)) {
            Lists.partition(keys, 1000).forEach(query::addKeys);
            store.awaitOpenRequests(1);
            store.requestAction = Request::answer;
            store.listOpenRequests().forEach(Request::answer);

            List<Long> joinedKeys = new ArrayList<>();
            for (Batch batch = query.readBatch(); batch != null; batch = query.readBatch()) {
                assertThat(batch.computeByteCount()).isLessThan(20 << 20);
                for (int row = 0; row < batch.rowCount(); row++) {
                    joinedKeys.add(batch.getColumn(0).getLong(row));
                    assertThat(JavaValues.get(batch.getColumn(1), row)).isEqualTo(padding + joinedKeys.getLast());
                }
            }
            assertThat(joinedKeys).isEqualTo(keys);
        }
    }

    private static void assertLookupFails(ThrowingCallable query, String cause) {
        assertThatThrownBy(query)
                .hasMessageContaining(cause)
                .isInstanceOfSatisfying(
                        ZaffreException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.LOOKUP_FAILED));
    }
}
