package dev.zaffre.lookup;

import static dev.zaffre.lookup.LookupFixture.createJoin;
import static dev.zaffre.lookup.LookupFixture.createKeys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.JoinType;
import dev.zaffre.testing.OperatorHarness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PackedCacheTest {
    private static final Column SEGMENT = new Column("segment", Type.VARCHAR);
    private static final Column AGE = new Column("age", Type.INTEGER);
    private static final Column SCORE = new Column("score", Type.BIGINT);

    private final FakeStore store = new FakeStore(2, 1000);
    private LongUnaryOperator scoreFunction = key -> key * 0x9E3779B97F4A7C15L;

    PackedCacheTest() {
        store.isPresent = key -> (Long) key % 11 != 0;
        store.valueFunction = (key, column) -> computeValue((Long) key, column);
    }

    @Property(tries = 60, seed = "7")
    void rowsStayExactWhileKeysAndValuesGrowWider(@ForAll long seed) {
        Random random = new Random(seed);
        int scoreShift = random.nextInt(Long.SIZE);
        scoreFunction = key -> key >> scoreShift;
        List<Long> keys = new ArrayList<>(Arrays.asList(null, 0L, -1L));
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            for (int keyShift = 60; keyShift >= 0; keyShift -= 1 + random.nextInt(12)) {
                for (int index = 0; index < 30; index++) {
                    keys.add(random.nextLong() >> keyShift);
                }
                keys.add(Long.MIN_VALUE >> keyShift);
                List<Column> columns = Stream.of(SEGMENT, AGE, SCORE)
                        .filter(_ -> random.nextBoolean())
                        .toList();
                assertJoinIsExact(fixture, keys, columns);
                assertJoinIsExact(fixture, keys, columns);
            }
        }
    }

    @Test
    void lookupProbesSmallRangesIfTheHeapIsScarce() {
        store.isPresent = _ -> true;
        store.valueFunction = (key, _) -> "v1:" + key;
        try (MemoryContext _ = OperatorHarness.occupyJoinHeap();
                LookupFixture fixture = new LookupFixture(store, Map.of());
                LookupFixture.Query query = fixture.startQuery(200)) {
            query.addKeys(createKeys(0, 200));

            assertThat(query.readBatch().rowCount()).isEqualTo(64);
            assertThat(query.readRows()).isEqualTo(LookupFixture.createExpectedRows("v1", createKeys(64, 200)));
        }
    }

    @Test
    void aGrowingTableLosesNoRow() {
        List<Long> keys =
                new Random(1).longs(330_000, -1L << 35, 1L << 35).boxed().toList();
        try (LookupFixture fixture = new LookupFixture(store, Map.of(), 13 << 20)) {
            assertJoinIsExact(fixture, keys, List.of(AGE));
            store.requests.clear();

            assertJoinIsExact(fixture, keys, List.of(AGE));

            assertThat(store.requests).isEmpty();
            assertThat(fixture.cachePool.getUsedBytes()).isLessThan(9 << 20);
        }
    }

    @Test
    void concurrentQueriesAreExactWhileTheirCachesCompeteForPages() {
        store.requestAction = request -> CompletableFuture.runAsync(request::answer);
        try (LookupFixture fixture = new LookupFixture(store, Map.of(), 10 << 20)) {
            assertJoinIsExact(fixture, createKeys(0, 330_000), List.of(AGE));
            List<CompletableFuture<Void>> queries = new ArrayList<>();
            for (Column column : List.of(AGE, AGE, AGE, SCORE)) {
                List<Long> keys = new Random(queries.size())
                        .longs(150_000, 0, 1_000_000)
                        .boxed()
                        .toList();
                queries.add(CompletableFuture.runAsync(
                        () -> assertJoinIsExact(fixture, keys, List.of(column)), Thread.ofPlatform()::start));
            }
            queries.forEach(CompletableFuture::join);

            assertThat(fixture.cachePool.getUsedBytes()).isBetween(6L << 20, 10L << 20);
        }
    }

    @Test
    void narrowColumnsShareOneCacheThatAWideColumnOrKeyDoesNotDiscard() {
        List<Long> keys = createKeys(0, 100);
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            for (Column column : List.of(SEGMENT, AGE, SCORE, SCORE)) {
                assertJoinIsExact(fixture, keys, List.of(column));
            }
            assertJoinIsExact(fixture, List.of(Long.MAX_VALUE), List.of(AGE));
            assertJoinIsExact(fixture, createKeys(100, 200), List.of(AGE));
            store.requests.clear();

            assertJoinIsExact(fixture, createKeys(0, 200), List.of(SEGMENT));
            assertJoinIsExact(fixture, keys, List.of(SCORE));

            assertThat(store.requests).isEmpty();
        }
    }

    @Test
    void aColumnThatTheStoreRefusesFailsOnlyTheJoinsThatReadIt() {
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            assertJoinIsExact(fixture, createKeys(0, 10), List.of(AGE, SEGMENT));
            store.requestAction = request -> {
                if (request.header.projection().columns().contains(AGE)) {
                    request.result.completeExceptionally(new ZaffreException(ErrorCode.INVALID_VALUE, "bad age"));
                } else {
                    request.answer();
                }
            };

            assertJoinIsExact(fixture, createKeys(0, 20), List.of(SEGMENT));
            assertThatThrownBy(() -> assertJoinIsExact(fixture, createKeys(0, 20), List.of(AGE)))
                    .hasMessageContaining("bad age");
        }
    }

    @Test
    void anAbandonedPendingEntryIsNotTakenForOneOfALaterGroup() {
        store.holdRequests();
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.max_small_requests", "100"))) {
            try (LookupFixture.Query cancelled = fixture.startQuery(1)) {
                cancelled.addKeys(List.of(1L));
            }
            RowCache cache = fixture.service
                    .getRegistry()
                    .acquireCache(
                            new Projection("profiles", Type.BIGINT, LookupFixture.NAME_COLUMN),
                            System.nanoTime(),
                            /* mayTrack= */ true);
            while (cache.getLastGroupId() < 4096) {
                cache.createGroup(
                                new ProbeOptions(0, KeyPriority.INTERACTIVE, ProbeOptions.Route.STORE),
                                /* isPacked= */ true)
                        .release();
            }
            cache.release();
            store.requestAction = FakeStore.Request::answer;
            store.valueFunction = (key, _) -> "v1:" + key;

            assertThat(fixture.runJoin(List.of(2L, 1L)))
                    .isEqualTo(LookupFixture.createExpectedRows("v1", List.of(2L, 1L)));
        }
    }

    private Object computeValue(long key, Column column) {
        if (key % 13 == column.name().length()) {
            return null;
        }
        if (column.equals(SEGMENT)) {
            return "segment_" + key % 300;
        }
        return column.equals(AGE) ? key % 101 : scoreFunction.applyAsLong(key);
    }

    private void assertJoinIsExact(LookupFixture fixture, List<Long> keys, List<Column> columns) {
        List<List<Object>> rows = fixture.runJoin(createJoin(JoinType.LEFT, Type.BIGINT, columns), keys, 4096);
        assertThat(rows).hasSameSizeAs(keys);
        for (int index = 0; index < keys.size(); index++) {
            Long key = keys.get(index);
            List<Object> expectedRow = new ArrayList<>(Collections.singletonList(key));
            columns.forEach(column ->
                    expectedRow.add(key != null && store.isPresent.apply(key) ? computeValue(key, column) : null));
            assertEquals(expectedRow, rows.get(index));
        }
    }
}
