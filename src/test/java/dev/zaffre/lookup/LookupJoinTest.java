package dev.zaffre.lookup;

import static dev.zaffre.lookup.LookupFixture.NAME_COLUMN;
import static dev.zaffre.lookup.LookupFixture.createExpectedRows;
import static dev.zaffre.lookup.LookupFixture.createJoin;
import static dev.zaffre.lookup.LookupFixture.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.lookup.LookupFixture.Query;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.testing.RandomRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LookupJoinTest {
    @Property(tries = 120, seed = "4")
    void matchesAMapJoinForEveryType(@ForAll long seed) {
        Random random = new Random(seed);
        List<Type> types = new ArrayList<>(RandomRows.ALL_TYPES);
        Collections.shuffle(types, random);
        Type keyType = types.get(random.nextInt(types.size()));
        List<Column> columns = IntStream.range(0, random.nextInt(types.size() + 1))
                .mapToObj(index -> new Column("column_" + index, types.get(index)))
                .toList();
        List<Object> keyPool = new ArrayList<>();
        RandomRows.generateRows(random, List.of(keyType), 300).forEach(row -> keyPool.add(row.getFirst()));
        List<List<Object>> valuePool = RandomRows.generateRows(random, types.subList(0, columns.size()), 300);
        Map<Object, List<Object>> table = new HashMap<>();
        IntStream.range(0, 200).forEach(index -> table.put(toMapKey(keyPool.get(index)), valuePool.get(index)));
        FakeStore store = new FakeStore(1 + random.nextInt(3), 1 + random.nextInt(100));
        store.isPresent = key -> table.containsKey(toMapKey(key));
        store.valueFunction = (key, column) -> table.get(toMapKey(key)).get(columns.indexOf(column));
        store.requestAction = request -> CompletableFuture.runAsync(request::answer);

        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            for (JoinType joinType : List.of(JoinType.LEFT, JoinType.INNER)) {
                List<Object> keys = random.ints(random.nextInt(500), 0, 300)
                        .mapToObj(keyPool::get)
                        .toList();
                int batchSize = List.of(1, 7, 64, 4096).get(random.nextInt(4));
                List<List<Object>> actual = fixture.runJoin(createJoin(joinType, keyType, columns), keys, batchSize);
                assertThat(RandomRows.toComparable(actual))
                        .isEqualTo(RandomRows.toComparable(joinWithMap(keys, table, joinType, columns.size())));
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"INNER", "LEFT"})
    void residualSeesOnlyFoundRowsAndDecidesTheMatch(JoinType joinType) {
        FakeStore store = new FakeStore(1, 1000);
        store.isPresent = key -> !key.equals(0L);
        store.valueFunction = (_, _) -> 4L;
        Expression key = new ColumnReference(0, Type.BIGINT);
        Expression quotient =
                new Call(ScalarFunction.DIVIDE, List.of(new ColumnReference(1, Type.BIGINT), key), Type.BIGINT);
        Expression residual = new Call(ScalarFunction.EQUAL, List.of(quotient, key), Type.BOOLEAN);
        PlanNode.LookupJoin plain = createJoin(joinType, Type.BIGINT, List.of(new Column("score", Type.BIGINT)));
        PlanNode.LookupJoin join = new PlanNode.LookupJoin(
                plain.input(), joinType, "profiles", 0, plain.lookupColumns(), residual, List.of(0), List.of(0), false);

        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            List<List<Object>> expected = joinType == JoinType.INNER
                    ? List.of(List.of(2L, 4L))
                    : List.of(
                            Arrays.asList(0L, null), Arrays.asList(1L, null), List.of(2L, 4L), Arrays.asList(3L, null));
            assertThat(fixture.runJoin(join, createKeys(0, 4), 16)).isEqualTo(expected);
            assertThat(fixture.runJoin(join, createKeys(0, 4), 16)).isEqualTo(expected);
        }
    }

    @Test
    void sendsEveryKeyOnceBeforeTheFirstResponse() {
        FakeStore store = new FakeStore(1, 1000);
        store.holdRequests();
        try (LookupFixture fixture = new LookupFixture(store, Map.of());
                Query query = fixture.startQuery(4096)) {
            List<Long> keys = IntStream.range(0, 50_000)
                    .mapToObj(index -> index % 45_000L)
                    .toList();
            for (int start = 0; start < keys.size(); start += 2_500) {
                query.addKeys(keys.subList(start, start + 2_500));
                assertThat(query.operator.getOutput()).isNull();
            }
            query.operator.finishInput();

            assertThat(store.listRequestedKeys()).hasSize(45_000).doesNotHaveDuplicates();
            assertThat(store.requests)
                    .allMatch(request -> request.keys.size() <= 1000)
                    .hasSizeLessThan(45 + 20);
            store.listOpenRequests().reversed().forEach(FakeStore.Request::answer);
            assertThat(query.readRows()).isEqualTo(createExpectedRows("v1", keys));
        }
    }

    @Test
    void packsSmallBatchesIntoOneRequestAndFlushesWhenInputPauses() {
        FakeStore store = new FakeStore(1, 1000);
        try (LookupFixture fixture = new LookupFixture(store, Map.of());
                Query query = fixture.startQuery(4096)) {
            createKeys(0, 100).forEach(key -> query.addKeys(List.of(key)));
            assertThat(query.readRows()).isEqualTo(createExpectedRows("v1", createKeys(0, 100)));
            assertThat(store.requests).hasSize(1);
        }
    }

    @Test
    void neverMixesSourcesInOneBatch() {
        try (LookupFixture fixture = new LookupFixture(new FakeStore(1, 1000), Map.of());
                Query query = fixture.startQuery(4096)) {
            query.addKeys(createKeys(0, 2), 7);
            query.addKeys(createKeys(2, 5), 7);
            query.addKeys(createKeys(5, 6), 8);

            assertThat(query.readBatch())
                    .extracting(Batch::sourceId, Batch::rowCount)
                    .containsExactly(7, 5);
            assertThat(query.readBatch())
                    .extracting(Batch::sourceId, Batch::rowCount)
                    .containsExactly(8, 1);
        }
    }

    @Test
    void neverSendsNullKeys() {
        FakeStore store = new FakeStore(2, 1000);
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            List<Long> keys = Arrays.asList(null, 0L, null, 5L);
            assertThat(fixture.runJoin(keys)).isEqualTo(createExpectedRows("v1", keys));
            assertThat(store.listRequestedKeys()).containsExactlyInAnyOrder(0L, 5L);
        }
    }

    @Test
    void emitsADictionaryUntilAColumnHasTooManyValues() {
        try (LookupFixture fixture = new LookupFixture(new FakeStore(1, 1000), Map.of());
                Query query = fixture.startQuery(20_000)) {
            query.addKeys(createKeys(0, 100));
            assertThat(query.readBatch().getColumn(1).dictionary()).isNotNull();
            query.addKeys(createKeys(0, 20_000));
            assertThat(query.readBatch().getColumn(1).dictionary()).isNull();
            query.addKeys(createKeys(0, 20_000));
            assertThat(query.readRows()).isEqualTo(createExpectedRows("v1", createKeys(0, 20_000)));
        }
    }

    @Test
    void concurrentQueriesAreExactWhileTheCacheEvicts() {
        FakeStore store = new FakeStore(3, 1000);
        store.requestAction = request -> CompletableFuture.runAsync(request::answer);
        try (LookupFixture fixture = new LookupFixture(store, Map.of(), 5 << 20)) {
            List<CompletableFuture<Void>> queries = new ArrayList<>();
            for (int seed = 0; seed < 4; seed++) {
                List<Long> keys =
                        new Random(seed).longs(100_000, 0, 200_000).boxed().toList();
                List<Column> columns = seed < 3 ? NAME_COLUMN : List.of(new Column("alias", Type.VARCHAR));
                Runnable query =
                        () -> assertThat(fixture.runJoin(createJoin(JoinType.LEFT, Type.BIGINT, columns), keys, 512))
                                .isEqualTo(createExpectedRows("v1", keys));
                queries.add(CompletableFuture.runAsync(query, Thread.ofPlatform()::start));
            }
            queries.forEach(CompletableFuture::join);
            assertThat(fixture.cachePool.getUsedBytes()).isBetween(1L << 20, 5L << 20);
            assertThat(fixture.service.getCachedBytes())
                    .as("the rows and their dictionaries")
                    .isGreaterThan(fixture.cachePool.getUsedBytes());
        }
    }

    private static List<List<Object>> joinWithMap(
            List<Object> keys, Map<Object, List<Object>> table, JoinType joinType, int columnCount) {
        List<List<Object>> rows = new ArrayList<>();
        for (Object key : keys) {
            List<Object> match = key == null ? null : table.get(toMapKey(key));
            if (match != null || joinType == JoinType.LEFT) {
                List<Object> row = new ArrayList<>(match != null ? match : Collections.nCopies(columnCount, null));
                row.addFirst(key);
                rows.add(row);
            }
        }
        return rows;
    }

    private static Object toMapKey(Object key) {
        return key instanceof byte[] bytes ? Arrays.toString(bytes) : key;
    }
}
