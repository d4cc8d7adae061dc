package dev.zaffre.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.change.Submission;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs queries on several workers while rows change, messages are delayed and reordered, barriers fail, the stream has gaps
 * workers restart and coordinators pause. A row's value is the number of its changes, and it is absent while that is a multiple of 5.
 */
@Tag("slow")
class FreshnessStressTest {
    private static final int KEY_COUNT = 400;
    private static final int WORKER_COUNT = 5;
    private static final int QUERY_COUNT = Integer.getInteger("stressQueryCount", 150);
    private static final List<Column> COLUMNS =
            List.of(new Column("first", Type.BIGINT), new Column("second", Type.INTEGER));

    private final FakeStore store = new FakeStore(1, 100);
    private final AtomicIntegerArray changeCounts = new AtomicIntegerArray(KEY_COUNT);

    /** A change counts here once the store has confirmed it. */
    private final AtomicIntegerArray confirmedCounts = new AtomicIntegerArray(KEY_COUNT);

    @ParameterizedTest
    @CsvSource({
        "1, BIGINT, true, false, false",
        "2, BIGINT, false, false, false",
        "3, VARCHAR, true, false, false",
        "4, VARCHAR, false, false, false",
        "5, BIGINT, true, true, false",
        "6, BIGINT, false, true, false",
        "7, BIGINT, true, false, true",
        "8, VARCHAR, true, false, true"
    })
    void noQuerySeesARowThatWasSupersededBeforeItBegan(
            long seed, String keyTypeName, boolean pushesRows, boolean copiesCaches, boolean hasCoordinators)
            throws Exception {
        Type keyType = keyTypeName.equals("BIGINT") ? Type.BIGINT : Type.VARCHAR;
        Random random = new Random(seed);
        configureStore(random, pushesRows);
        try (LookupWorkers first = new LookupWorkers(store, 1, Map.of());
                LookupWorkers second = new LookupWorkers(store, 1, Map.of());
                LookupWorkers workers = new LookupWorkers(
                        store,
                        WORKER_COUNT,
                        Map.of("lookup.owner_count", "3"),
                        hasCoordinators ? List.of(first.getAddress(0), second.getAddress(0)) : List.of());
                ExecutorService clients = Executors.newCachedThreadPool()) {
            // Worker 0 and 1 are restarted, so they run no queries.
            CompletableFuture<Void> queries = Futures.whenAllSucceed(IntStream.range(0, 6)
                    .mapToObj(index -> CompletableFuture.runAsync(
                            () -> runQueries(workers, 2 + index % 3, keyType, new Random(100 * seed + index)), clients))
                    .toList());
            while (!queries.isDone()) {
                changeRow(keyType, random);
                if (copiesCaches) {
                    startCopy(workers.getWorker(2 + random.nextInt(3)));
                }
                switch (random.nextInt(1_500)) {
                    case 0 -> store.changeLog.startEpoch();
                    case 1, 2 -> workers.restartWorker(random.nextInt(2));
                    case 3, 4, 5 ->
                        (random.nextBoolean() ? first : second)
                                .pauseWorker(
                                        0,
                                        new CompletableFuture<>().completeOnTimeout(true, 100, TimeUnit.MILLISECONDS));
                    default -> LockSupport.parkNanos(300_000);
                }
            }
            queries.get();
            assertThat(workers.getWorker(2).readCounter("zaffre_lookup_cache_hits_total"))
                    .isPositive();
        }
    }

    private void configureStore(Random random, boolean pushesRows) {
        Supplier<CompletableFuture<?>> delays = () -> new CompletableFuture<Boolean>()
                .completeOnTimeout(
                        true, random.nextInt(50) == 0 ? 60_000 : random.nextInt(2_000), TimeUnit.MICROSECONDS);
        store.pushesRows = pushesRows;
        store.isPresent = key -> changeCounts.get(toIndex(key)) % 5 != 0;
        store.valueFunction = (key, column) -> JavaValues.fromLong(column.type(), changeCounts.get(toIndex(key)));
        store.barrierGate = delays;
        store.barrierResponseGate = () -> random.nextInt(20) == 0
                ? CompletableFuture.failedFuture(new ZaffreException(ErrorCode.BUSY, "Injected"))
                : delays.get();
        store.requestAction = request -> {
            var _ = delays.get()
                    .thenApply(_ -> request.readRows(request.keys.size()))
                    .thenCompose(result -> delays.get().thenRun(() -> request.result.complete(result)));
        };
    }

    private static void startCopy(LookupFixture worker) {
        RowCache cache = worker.service
                .getRegistry()
                .acquireCache(
                        new Projection("profiles", Type.BIGINT, COLUMNS), System.nanoTime(), /* mayTrack= */ true);
        cache.getCopier().startPolling();
        cache.release();
    }

    private void changeRow(Type keyType, Random random) {
        int keyIndex = drawKeyIndex(random);
        int count = changeCounts.incrementAndGet(keyIndex);
        store.changeLog.appendKey(toKey(keyIndex, keyType));
        confirmedCounts.set(keyIndex, count);
    }

    private void runQueries(LookupWorkers workers, int workerIndex, Type keyType, Random random) {
        for (int run = 0; run < QUERY_COUNT; run++) {
            List<Object> keys = Stream.generate(() -> toKey(drawKeyIndex(random), keyType))
                    .limit(1 + random.nextInt(200))
                    .toList();
            int firstColumn = random.nextInt(2);
            PlanNode.LookupJoin join =
                    LookupFixture.createJoin(JoinType.LEFT, keyType, COLUMNS.subList(firstColumn, firstColumn + 1));
            int[] minCounts =
                    IntStream.range(0, KEY_COUNT).map(confirmedCounts::get).toArray();

            long submissionNanos = System.nanoTime();
            Submission submission = new Submission(/* clockId= */ 1 + random.nextInt(2), submissionNanos / 1000);
            boolean isPushed = random.nextInt(3) > 0;
            // A push that is expected may also be lost.
            if (random.nextInt(isPushed ? 50 : 4) > 0) {
                workers.prefetchBarrier(keyType, submission, isPushed);
            }
            LockSupport.parkNanos(random.nextInt(3_000_000));
            long ageNanos = random.nextBoolean() ? 0 : System.nanoTime() - submissionNanos;
            List<List<Object>> rows = workers.getWorker(workerIndex)
                    .runJoin(join, keys, 32, LookupFixture.createWorkload(submission, ageNanos), isPushed);

            assertThat(rows).map(List::getFirst).isEqualTo(keys);
            for (List<Object> row : rows) {
                int keyIndex = toIndex(row.getFirst());
                int minCount = minCounts[keyIndex];
                int count = row.get(1) == null ? 5 * Math.ceilDiv(minCount, 5) : ((Number) row.get(1)).intValue();
                assertThat(count).as("The row %s", row).isBetween(minCount, changeCounts.get(keyIndex));
            }
        }
    }

    private static int drawKeyIndex(Random random) {
        return random.nextInt(1 + random.nextInt(KEY_COUNT));
    }

    private static Object toKey(int keyIndex, Type keyType) {
        return keyType.equals(Type.BIGINT) ? (Object) (long) keyIndex : String.valueOf(keyIndex);
    }

    private static int toIndex(Object key) {
        return Integer.parseInt(key.toString());
    }
}
