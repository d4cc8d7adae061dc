package dev.zaffre.lookup;

import static dev.zaffre.lookup.LookupFixture.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.lookup.LookupFixture.Query;
import dev.zaffre.lookup.change.ChangeFeed;
import dev.zaffre.lookup.change.FeedId;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.table.PartitionedKeys;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.testing.Polling;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test runs on keys that fit a packed entry, and on keys that do not. */
@ParameterizedClass
@ValueSource(longs = {0, Long.MAX_VALUE - 100_000})
class InvalidationTest {
    private final FakeStore store = new FakeStore(1, 1000);
    private final Map<Object, String> valuesByKey = new ConcurrentHashMap<>();
    private final LookupFixture fixture = new LookupFixture(store, Map.of());
    private final long firstKey;
    private final List<Long> keys;

    InvalidationTest(long firstKey) {
        this.firstKey = firstKey;
        keys = createKeys(firstKey, firstKey + 10);
        keys.subList(0, 9).forEach(key -> valuesByKey.put(key, "old"));
        store.isPresent = valuesByKey::containsKey;
        store.valueFunction = (key, _) -> valuesByKey.get(key);
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refreshesOnlyUpdatedInsertedAndDeletedKeys(boolean pushesRows) {
        store.pushesRows = pushesRows;
        fixture.runJoin(keys);
        fixture.runJoin(keys);
        store.requests.clear();

        changeRow(0, "new");
        changeRow(1, null);
        changeRow(9, "inserted");

        assertThat(fixture.runJoin(keys)).isEqualTo(listCurrentRows());
        assertThat(store.listRequestedKeys()).isSubsetOf(firstKey, firstKey + 1, firstKey + 9);
        assertThat(fixture.readCounter("zaffre_lookup_gaps_total")).isZero();
    }

    @Test
    void pushedRowsReplaceSpeculativeHitsWithoutAMiss() {
        store.pushesRows = true;
        fixture.runJoin(keys);
        fixture.runJoin(keys);
        CompletableFuture<Boolean> gate = store.holdBarriers();
        changeRow(3, "new");

        try (Query query = fixture.startQuery(16)) {
            query.addKeys(keys);
            assertThat(query.operator.getOutput()).isNull();
            gate.complete(true);

            assertThat(query.readRows()).isEqualTo(listCurrentRows());
        }
        assertThat(store.listRequestedKeys()).hasSameSizeAs(keys);
    }

    @Test
    void neitherCachesNorSharesAResponseThatAnInvalidationOvertook() {
        fixture.runJoin(List.of(firstKey + 50));
        store.holdRequests();
        try (Query earlier = fixture.startQuery(16)) {
            earlier.addKeys(keys);
            earlier.operator.finishInput();
            FakeStore.Request request = store.awaitOpenRequests(1).getFirst();
            LookupResult delayedResult = request.readRows(keys.size());
            changeRow(2, "new");
            changeRow(3, "new");
            store.requestAction = FakeStore.Request::answer;

            assertThat(fixture.runJoin(List.of(firstKey + 50))).hasSize(1);
            try (Query later = fixture.startQuery(16)) {
                later.addKeys(List.of(firstKey + 2));
                request.result.complete(delayedResult);
                earlier.readRows();

                assertThat(later.readRows()).containsExactly(List.of(firstKey + 2, "new"));
            }
        }
        assertThat(fixture.runJoin(keys)).isEqualTo(listCurrentRows());
    }

    @Test
    void readsTheStoreWhileBarriersFailAndThenKeepsItsRows() {
        fixture.runJoin(keys);
        store.hasStream = false;
        changeRow(0, "new");
        assertThat(fixture.runJoin(keys)).isEqualTo(listCurrentRows());

        store.hasStream = true;
        ChangeFeed feed = fixture.service.getRegistry().openFeed(new FeedId("profiles", Type.BIGINT));
        Polling.waitUntil("the feed has barriers", feed::isAvailable);
        store.requests.clear();

        assertThat(fixture.runJoin(keys)).isEqualTo(listCurrentRows());
        assertThat(store.listRequestedKeys()).isSubsetOf(firstKey);
    }

    @Test
    void queriesShareBarriers() {
        fixture.runJoin(keys);
        long startNanos = System.nanoTime();
        ChangeFeed feed = fixture.service.getRegistry().openFeed(new FeedId("profiles", Type.BIGINT));
        CompletableFuture<Boolean> gate = store.holdBarriers();

        Set<CompletableFuture<Boolean>> barriers = IntStream.range(0, 100)
                .mapToObj(_ -> feed.requestBarrier(startNanos, null))
                .collect(Collectors.toSet());
        gate.complete(true);

        assertThat(barriers).hasSize(1).allMatch(CompletableFuture::join);
    }

    @Test
    void readsARowThatExpiresSoonForEachQueryAndCachesTheOthers() {
        store.ttlFunction = key -> key.equals(firstKey) ? Duration.ofMinutes(1) : Duration.ofDays(30);
        fixture.runJoin(keys);
        store.requests.clear();
        valuesByKey.remove(firstKey);

        assertThat(fixture.runJoin(keys)).isEqualTo(listCurrentRows());
        assertThat(store.listRequestedKeys()).containsExactly(firstKey);
    }

    @Test
    void sharesNoRowIfMostHaveExpired() {
        store.ttlFunction = _ -> Duration.ZERO;
        fixture.runJoin(createKeys(firstKey + 100, firstKey + 3_000));
        valuesByKey.remove(firstKey);
        store.requests.clear();

        try (Query query = fixture.startQuery(16)) {
            query.addKeys(createKeys(firstKey + 100, firstKey + 110));
            query.readRows();
        }

        assertThat(store.listRequestedKeys()).hasSize(10);
        assertThat(fixture.runJoin(keys)).isEqualTo(listCurrentRows());
    }

    @Test
    void hashesOneKeyAsItHashesAVector() {
        try (OperatorHarness harness = new OperatorHarness(16)) {
            long[] hashes = new long[1];
            PartitionedKeys.hashKeys(
                    harness.createBatch(List.of(Type.BIGINT), List.of(List.of(firstKey + 7)))
                            .getColumn(0),
                    1,
                    hashes);

            assertThat(PartitionedKeys.hashKey(firstKey + 7)).isEqualTo(hashes[0]);
        }
    }

    private void changeRow(int keyIndex, String value) {
        valuesByKey.compute(firstKey + keyIndex, (_, _) -> value);
        store.changeLog.appendKey(firstKey + keyIndex);
    }

    private List<List<Object>> listCurrentRows() {
        return keys.stream()
                .map(key -> Arrays.<Object>asList(key, valuesByKey.get(key)))
                .toList();
    }
}
