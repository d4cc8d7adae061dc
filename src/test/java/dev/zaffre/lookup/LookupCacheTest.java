package dev.zaffre.lookup;

import static dev.zaffre.lookup.LookupFixture.createExpectedRows;
import static dev.zaffre.lookup.LookupFixture.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.lookup.LookupFixture.Query;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.testing.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LookupCacheTest {
    private static final List<Long> KEYS = createKeys(0, 10);

    private final FakeStore store = new FakeStore(1, 1000);

    @Test
    void sharesFoundAndAbsentRowsBetweenQueries() {
        store.isPresent = key -> key.equals(1L);
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            for (int run = 0; run < 2; run++) {
                assertThat(fixture.runJoin(createKeys(0, 2)))
                        .containsExactly(Arrays.asList(0L, null), List.of(1L, "v1:1"));
            }
            assertThat(store.listRequestedKeys()).hasSize(2);
        }
    }

    @Test
    void queriesWithFewKeysShareRequestsWhileTheStoreIsSlow() {
        store.holdRequests();
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.max_small_requests", "1"))) {
            List<Query> queries =
                    Stream.generate(() -> fixture.startQuery(16)).limit(40).toList();
            for (int index = 0; index < queries.size(); index++) {
                queries.get(index).addKeys(createKeys(2L * index, 2L * index + 2));
                queries.get(index).operator.finishInput();
            }
            store.requestAction = FakeStore.Request::answer;
            Polling.waitUntil(
                    "every key is sent", () -> store.listRequestedKeys().size() == 80);
            store.listOpenRequests().forEach(FakeStore.Request::answer);

            for (int index = 0; index < queries.size(); index++) {
                try (Query query = queries.get(index)) {
                    assertThat(query.readRows())
                            .isEqualTo(createExpectedRows("v1", createKeys(2L * index, 2L * index + 2)));
                }
            }
            assertThat(store.requests).hasSizeLessThan(queries.size() / 2);
        }
    }

    @Test
    void requestsMissesButEmitsNothingBeforeItsBarrier() {
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            fixture.runJoin(KEYS);
            CompletableFuture<Boolean> gate = store.holdBarriers();
            try (Query query = fixture.startQuery(16)) {
                query.addKeys(createKeys(0, 12));
                query.operator.finishInput();
                assertThat(query.operator.getOutput()).isNull();
                gate.complete(true);
                assertThat(query.readRows()).isEqualTo(createExpectedRows("v1", createKeys(0, 12)));
                assertThat(store.listRequestedKeys()).hasSize(12);
            }
        }
    }

    @Test
    void discardsSpeculativeHitsAfterAGap() {
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            fixture.runJoin(KEYS);
            CompletableFuture<Boolean> gate = store.holdBarriers();
            store.version = "v2";
            try (Query query = fixture.startQuery(16)) {
                query.addKeys(KEYS);
                gate.complete(true);
                assertThat(query.readRows()).isEqualTo(createExpectedRows("v2", KEYS));
            }
            assertThat(fixture.runJoin(KEYS)).isEqualTo(createExpectedRows("v2", KEYS));
            assertThat(store.listRequestedKeys()).hasSize(2 * KEYS.size());
        }
    }

    @Test
    void laterQueryRejectsAResponseThatWasReadBeforeAnUpdate() {
        store.holdRequests();
        try (LookupFixture fixture = new LookupFixture(store, Map.of());
                Query earlier = fixture.startQuery(16)) {
            earlier.addKeys(KEYS);
            earlier.operator.finishInput();
            FakeStore.Request request = store.awaitOpenRequests(1).getFirst();
            LookupResult delayedResult = request.readRows(KEYS.size());
            store.version = "v2";
            store.requestAction = FakeStore.Request::answer;
            try (Query later = fixture.startQuery(16)) {
                later.addKeys(KEYS);
                request.result.complete(delayedResult);

                assertThat(later.readRows()).isEqualTo(createExpectedRows("v2", KEYS));
                assertThat(earlier.readRows()).isEqualTo(createExpectedRows("v1", KEYS));
            }
        }
    }

    /** A cache that is younger than a query serves it without a barrier. */
    @Test
    void aPushedRowThatWasReadBeforeACacheExistedDoesNotEnterIt() {
        List<Long> keys = List.of(Long.MAX_VALUE);
        List<Column> columns = List.of(new Column("name", Type.VARCHAR), new Column("other", Type.VARCHAR));
        CompletableFuture<Boolean> responseGate = new CompletableFuture<>();
        CountDownLatch rowRead = new CountDownLatch(1);
        store.pushesRows = true;
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            fixture.runJoin(LookupFixture.createJoin(JoinType.LEFT, Type.BIGINT, columns), keys, 16);
            store.valueFunction = (key, _) -> {
                store.holdBarriers();
                store.barrierResponseGate = () -> {
                    rowRead.countDown();
                    return responseGate;
                };
                return "v2:" + key;
            };
            Polling.waitUntil("a poll has read the row", () -> {
                store.changeLog.appendKey(Long.MAX_VALUE);
                return rowRead.getCount() == 0;
            });
            store.valueFunction = (key, _) -> "v3:" + key;
            store.changeLog.appendKey(Long.MAX_VALUE);

            try (Query query = fixture.startQuery(1)) {
                query.addKeys(keys);
                assertThat(query.readRows()).isEqualTo(createExpectedRows("v3", keys));
                long changeCount = fixture.readCounter("zaffre_lookup_changed_keys_total");
                responseGate.complete(true);
                Polling.waitUntil(
                        "the change is applied",
                        () -> fixture.readCounter("zaffre_lookup_changed_keys_total") > changeCount);

                query.addKeys(keys);
                assertThat(query.readRows()).isEqualTo(createExpectedRows("v3", keys));
            }
        }
    }

    @Test
    void sharesNothingWithoutAStream() {
        store.hasStream = false;
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            fixture.runJoin(KEYS);
            fixture.runJoin(KEYS);
            assertThat(store.listRequestedKeys()).hasSize(2 * KEYS.size());
        }
    }

    @Test
    void maxStalenessWaitsForNoBarrier() {
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.max_staleness", "other:0, Profiles:1h"))) {
            fixture.runJoin(KEYS);
            store.holdBarriers();
            store.version = "v2";
            assertThat(fixture.runJoin(KEYS)).isEqualTo(createExpectedRows("v1", KEYS));
        }
    }

    @Test
    void coalescedQuerySurvivesTheCancellationOfTheRequester() {
        store.holdRequests();
        try (LookupFixture fixture = new LookupFixture(store, Map.of());
                Query survivor = fixture.startQuery(16)) {
            try (Query cancelled = fixture.startQuery(16)) {
                cancelled.addKeys(KEYS);
                survivor.addKeys(KEYS);
            }
            store.awaitOpenRequests(1).forEach(FakeStore.Request::answer);
            assertThat(survivor.readRows()).isEqualTo(createExpectedRows("v1", KEYS));
            assertThat(store.listRequestedKeys()).hasSize(KEYS.size());
        }
    }

    @Test
    void keysOfACancelledQueryAreRequestedAgain() {
        store.holdRequests();
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            try (Query cancelled = fixture.startQuery(16)) {
                cancelled.addKeys(KEYS);
                store.awaitOpenRequests(1);
            }
            store.listOpenRequests().forEach(FakeStore.Request::answer);
            store.requestAction = FakeStore.Request::answer;
            assertThat(fixture.runJoin(KEYS)).isEqualTo(createExpectedRows("v1", KEYS));
        }
    }

    @Test
    void requestsTheKeysOfAPartitionThatIsBeingRebuiltInsteadOfWaiting() {
        List<Long> keys = createKeys(Long.MAX_VALUE - 1_000, Long.MAX_VALUE);
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            fixture.runJoin(keys);
            store.requests.clear();
            Projection projection = new Projection("profiles", Type.BIGINT, LookupFixture.NAME_COLUMN);
            RowCache cache =
                    fixture.service.getRegistry().acquireCache(projection, System.nanoTime(), /* mayTrack= */ true);
            CachePartition partition = cache.getPartition(0);
            synchronized (partition) {
                partition.setBypassed(true);
                assertThat(CompletableFuture.supplyAsync(() -> fixture.runJoin(keys)))
                        .succeedsWithin(Duration.ofSeconds(30))
                        .isEqualTo(createExpectedRows("v1", keys));
            }
            assertThat(store.listRequestedKeys()).hasSizeBetween(1, 100);
            cache.release();
        }
    }

    @Test
    void evictionKeepsTheKeysThatAreRead() {
        List<Long> hotKeys = createKeys(0, 2_000);
        PlanNode.LookupJoin join = LookupFixture.createJoin(JoinType.LEFT, Type.BIGINT, LookupFixture.NAME_COLUMN);
        store.valueFunction = (_, _) -> "same";
        try (LookupFixture fixture = new LookupFixture(store, Map.of(), 0)) {
            for (long start = 10_000; start < 710_000; start += 20_000) {
                fixture.runJoin(hotKeys);
                // Larger batches would bypass the full cache.
                fixture.runJoin(join, createKeys(start, start + 20_000), PackedProber.MIN_BYPASS_KEY_COUNT - 1);
            }
            store.requests.clear();
            fixture.runJoin(hotKeys);
            assertThat(store.listRequestedKeys()).isEmpty();
            fixture.runJoin(createKeys(10_000, 30_000));
            assertThat(store.listRequestedKeys()).hasSizeGreaterThan(10_000);
        }
    }

    @Test
    void batchesThatMissAFullCacheBypassItUntilItHasAdoptedTheirKeys() {
        int batchSize = 4096;
        PlanNode.LookupJoin join =
                LookupFixture.createJoin(JoinType.LEFT, Type.BIGINT, List.of(new Column("remainder", Type.BIGINT)));
        store.valueFunction = (key, _) -> (Long) key % 7;
        try (LookupFixture fixture = new LookupFixture(store, Map.of(), 0)) {
            fixture.runJoin(join, createKeys(0, 400_000), batchSize);
            assertThat(fixture.service.getMissPercentages().get("profiles")).isBetween(5, 15);
            // One row in eight repeats the key before it, and one has none.
            List<Long> keys = LongStream.range(0, PackedCache.BATCHES_PER_ADMISSION * batchSize)
                    .mapToObj(row -> row % 8 == 7 ? null : (Long) (1_000_000 + row - (row % 8 == 1 ? 1 : 0)))
                    .toList();
            List<Integer> requestedCounts = new ArrayList<>();
            for (int run = 0; run < 40; run++) {
                store.requests.clear();
                assertThat(fixture.runJoin(join, keys, batchSize))
                        .isEqualTo(keys.stream()
                                .map(key -> Arrays.asList(key, key == null ? null : key % 7))
                                .toList());
                requestedCounts.add(store.listRequestedKeys().size());
            }

            int distinctCount = keys.size() / 8 * 6;
            assertThat(requestedCounts.getFirst()).isEqualTo(distinctCount);
            assertThat(requestedCounts.get(1)).isBetween(distinctCount * 7 / 8, distinctCount - 1);
            assertThat(requestedCounts.getLast()).isLessThan(distinctCount / 100);
        }
    }
}
