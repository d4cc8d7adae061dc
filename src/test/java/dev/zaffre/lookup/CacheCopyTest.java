package dev.zaffre.lookup;

import static dev.zaffre.lookup.LookupFixture.createKeys;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.table.RowBlock;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.testing.Polling;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CacheCopyTest {
    private static final List<Column> COLUMNS =
            List.of(new Column("name", Type.VARCHAR), new Column("version", Type.BIGINT));
    private static final PlanNode.LookupJoin JOIN = LookupFixture.createJoin(JoinType.LEFT, Type.BIGINT, COLUMNS);

    private final FakeStore store = new FakeStore(1, 1000);
    private final AtomicLong version = new AtomicLong();

    CacheCopyTest() {
        store.isPresent = key -> (Long) key % 100 != 0;
        store.valueFunction = (key, column) ->
                column.type().equals(Type.VARCHAR) ? "name " + (Long) key % 50 : (Object) getVersion((Long) key);
    }

    @Test
    void aWorkerThatMissesManyKeysGetsThoseOfAllOthersAndTheLaterOnes() {
        try (LookupWorkers workers = startWorkers(7, Map.of("lookup.owner_count", "3"))) {
            LookupFixture leaf = workers.getWorker(1);
            // These fill more than one page.
            checkJoin(workers.getWorker(4), 0, 200_000);
            checkJoin(leaf, 0, 2 * CacheCopier.MIN_MISS_COUNT);
            awaitEntries(leaf, 199_900);
            checkJoin(workers.getWorker(4), 200_000, 201_000);
            awaitEntries(leaf, 200_900);
            long missCount = leaf.readCounter("zaffre_lookup_cache_misses_total");

            checkJoin(leaf, 0, 201_000);

            assertThat(leaf.readCounter("zaffre_lookup_cache_misses_total") - missCount)
                    .isLessThanOrEqualTo(100);
            assertThat(store.listRequestedKeys()).hasSizeLessThan(2 * 201_000);
        }
    }

    @Test
    void aFewMissingKeysAreReadFromTheStoreAndThenReachAllWorkers() {
        try (LookupWorkers workers = startWorkers(7, Map.of("lookup.owner_count", "1"))) {
            LookupFixture leaf = workers.getWorker(1);
            checkJoin(leaf, 0, CacheCopier.MIN_MISS_COUNT);
            checkJoin(workers.getWorker(2), 0, CacheCopier.MIN_MISS_COUNT);
            store.requests.clear();

            checkJoin(leaf, 100_000, 100_100);
            assertThat(leaf.readCounter("zaffre_lookup_sent_keys_total")).isEqualTo(100);
            awaitEntries(workers.getWorker(2), CacheCopier.MIN_MISS_COUNT + 100);
            checkJoin(workers.getWorker(2), 100_000, 100_100);
            assertThat(store.listRequestedKeys()).hasSize(100);

            checkJoin(leaf, 200_000, 201_000);
            assertThat(leaf.readCounter("zaffre_lookup_sent_keys_total")).isEqualTo(100);
        }
    }

    @Test
    void keysThatWaitForTheirOwnerAreTakenFromTheCopy() {
        int inFlightCount = 32 * OwnerProtocol.MAX_KEY_COUNT;
        int keyCount = inFlightCount + 50_000;
        Map<String, String> settings =
                Map.of("lookup.owner_count", "1", "lookup.timeout", "10m", "lookup.hedge_delay", "10m");
        try (LookupWorkers workers = startWorkers(2, settings)) {
            LookupFixture owner = workers.getWorker(0);
            LookupFixture worker = workers.getWorker(1);
            owner.runJoin(createKeys(inFlightCount, keyCount));
            worker.runJoin(List.of(-1L));
            store.holdRequests();
            RowCache cache = acquireCache(worker, LookupFixture.NAME_COLUMN);
            try (LookupFixture.Query query = worker.startQuery(4096, LookupFixture.createWorkload(1, false))) {
                Lists.partition(createKeys(0, keyCount), 4096).forEach(query::addKeys);
                requireNonNull(cache.getFeed())
                        .requestBarrier(System.nanoTime(), null)
                        .join();
                Polling.waitUntil(
                        "the rows are copied", () -> worker.readCounter("zaffre_lookup_copied_keys_total") >= 50_000);
                store.requestAction = FakeStore.Request::answer;
                store.listOpenRequests().forEach(FakeStore.Request::answer);

                assertThat(query.readRows())
                        .hasSize(keyCount)
                        .last()
                        .isEqualTo(List.of(keyCount - 1L, "name " + (keyCount - 1) % 50));
                assertThat(owner.readCounter("zaffre_lookup_served_keys_total")).isLessThanOrEqualTo(inFlightCount + 1);
            } finally {
                cache.release();
            }
        }
    }

    @Test
    void theKeysOfAHashBucketAreReadFromTheStoreAndStartNoCopy() {
        PlanNode.LookupJoin join =
                LookupFixture.createJoin(JoinType.LEFT, Type.BIGINT, COLUMNS, /* hasLocalKeys= */ true);
        List<Long> keys = createKeys(0, 2 * CacheCopier.MIN_MISS_COUNT);
        try (LookupWorkers workers = startWorkers(9, Map.of())) {
            LookupFixture worker = workers.getWorker(8);

            assertThat(worker.runJoin(join, keys, 4096)).isEqualTo(worker.runJoin(JOIN, keys, 4096));

            assertThat(worker.readCounter("zaffre_lookup_sent_keys_total")).isEqualTo(keys.size());
            assertThat(store.listRequestedKeys()).hasSameSizeAs(keys);
            RowCache cache = acquireCache(worker);
            assertThat(cache.getCopier().hasStarted()).isFalse();
            cache.release();
        }
    }

    @Test
    void aScanOfAFullCacheFillsAllPagesEvenly() {
        // These fill 16 pages beyond the load at which they split, but a worker has only 27.
        int keyCount = 3_200_000;
        try (LookupWorkers workers = startWorkers(2, Map.of("lookup.owner_count", "1"));
                OperatorHarness harness = new OperatorHarness(1024)) {
            checkJoin(workers.getWorker(0), 0, 100);
            RowCache source = acquireCache(workers.getWorker(0));
            addAbsentKeys(source, 100, keyCount, harness.getFragment().memory());
            long entryCount = source.getPackedCache().countEntries();
            source.release();

            checkJoin(workers.getWorker(1), 0, 100);
            // The root scans a child that has far more rows.
            startCopy(workers.getWorker(0));

            awaitEntries(workers.getWorker(1), entryCount - entryCount / 100);
        }
    }

    @Test
    void aCopyTranslatesTheCodesOfACacheWithOtherColumnsAndDictionaries() {
        List<Column> widerColumns = List.of(new Column("city", Type.VARCHAR), COLUMNS.get(0), COLUMNS.get(1));
        version.set(-77);
        try (LookupWorkers workers = startWorkers(2, Map.of("lookup.owner_count", "1"))) {
            LookupFixture follower = workers.getWorker(0);
            checkJoin(follower, 37, 45);
            PlanNode.LookupJoin widerJoin = LookupFixture.createJoin(JoinType.LEFT, Type.BIGINT, widerColumns);
            workers.getWorker(1).service.setTopology(PeerTopology.ALONE);
            workers.getWorker(1).runJoin(widerJoin, createKeys(0, 20), 4096);
            startCopy(follower);
            awaitEntries(follower, 28);
            workers.getWorker(1).runJoin(widerJoin, createKeys(0, 5_000), 4096);
            awaitEntries(follower, 5_000);
            store.requests.clear();

            checkJoin(follower, 0, 5_000);

            assertThat(store.listRequestedKeys()).isEmpty();
        }
    }

    @Test
    void aRestartedParentSendsNoKeysToAFollowerThatHasThem() {
        int keyCount = CopyServer.MIN_SKIPPED_ENTRY_COUNT + 200_000;
        try (LookupWorkers workers = startWorkers(2, Map.of("lookup.owner_count", "1"));
                OperatorHarness harness = new OperatorHarness(1024)) {
            LookupFixture follower = workers.getWorker(0);
            checkJoin(follower, 0, 100);
            RowCache cache = acquireCache(follower);
            addAbsentKeys(cache, 100, keyCount, harness.getFragment().memory());
            cache.release();
            LookupFixture parent = workers.getWorker(1);

            startCopy(follower);

            awaitEntries(parent, keyCount - keyCount / 100);
            Polling.waitUntil("a new key is copied", () -> {
                long key = -version.incrementAndGet();
                parent.runJoin(JOIN, List.of(key), 4096);
                return follower.readCounter("zaffre_lookup_copied_keys_total") > 0;
            });
            assertThat(follower.readCounter("zaffre_lookup_copied_keys_total")).isLessThan(keyCount / 4);
        }
    }

    @Test
    void aNewWorkerCopiesTheCacheOfAPeerBeforeItsFirstQuery() {
        int keyCount = 3 * CacheCopier.MIN_MISS_COUNT;
        try (LookupWorkers workers = startWorkers(3, Map.of("lookup.owner_count", "0"));
                Transport transport = new Transport(TestNodes.createOptions("new", Map.of()), new Metrics())) {
            checkJoin(workers.getWorker(0), 0, keyCount);
            // Its columns are no subset of the others, so the peer has two caches.
            List<Column> otherColumns = List.of(new Column("city", Type.VARCHAR));
            workers.getWorker(0)
                    .service
                    .getRegistry()
                    .acquireExactCache(new Projection("profiles", Type.BIGINT, otherColumns))
                    .release();
            workers.getWorker(0)
                    .runJoin(
                            LookupFixture.createJoin(JoinType.LEFT, Type.BIGINT, otherColumns),
                            createKeys(0, keyCount),
                            4096);
            workers.disconnectWorker(2);
            LookupFixture worker = new LookupFixture(store, Map.of(), transport);
            transport.start();
            List<NodeAddress> peers = List.of(workers.getAddress(2), workers.getAddress(1), workers.getAddress(0));

            transport
                    .connect(transport.getAddress())
                    .send(CachePreloader.PRELOAD_CACHES, new CachePreloader.Peers(peers));

            Polling.waitUntil(
                    "the rows are copied", () -> worker.readCounter("zaffre_lookup_copied_keys_total") >= 2 * keyCount);
            changeRows();
            checkJoin(worker, 0, keyCount);
            assertThat(worker.readCounter("zaffre_lookup_cache_misses_total")).isLessThanOrEqualTo(500);
            worker.service.close();
        }
    }

    @Test
    void theLocalKeysOfAllWorkersReachEachOneWithoutASecondRead() {
        PlanNode.LookupJoin join =
                LookupFixture.createJoin(JoinType.LEFT, Type.BIGINT, COLUMNS, /* hasLocalKeys= */ true);
        int workerCount = 14;
        try (LookupWorkers workers = startWorkers(workerCount, Map.of())) {
            for (int index = 0; index < workerCount; index++) {
                workers.getWorker(index).runJoin(join, createKeys(index * 5_000L, (index + 1) * 5_000L), 4096);
            }

            IntStream.range(0, workerCount).forEach(index -> startCopy(workers.getWorker(index)));

            IntStream.range(0, workerCount)
                    .forEach(index -> awaitEntries(workers.getWorker(index), workerCount * 5_000L));
            checkJoin(workers.getWorker(0), 0, workerCount * 5_000L);
            assertThat(store.listRequestedKeys()).hasSize(workerCount * 5_000);
        }
    }

    /** Worker 6 is the root of the copies. Its children are worker 5, the parent of 2 and 3, and worker 4, the parent of 0 and 1. */
    @ParameterizedTest
    @CsvSource({"1, 5, 5", "1, 6, 6", "1, 5, 6", "3, 5, 6", "1, 4, 6"})
    void rowsPassAroundLostAncestors(int readerIndex, int firstLostIndex, int lastLostIndex) {
        try (LookupWorkers workers = startWorkers(7, Map.of("lookup.owner_count", "2"))) {
            checkJoin(workers.getWorker(readerIndex), 0, 5_000);
            IntStream.rangeClosed(firstLostIndex, lastLostIndex).forEach(workers::disconnectWorker);

            checkJoin(workers.getWorker(2), 0, 1);
            startCopy(workers.getWorker(2));
            startCopy(workers.getWorker(readerIndex));

            awaitEntries(workers.getWorker(2), 5_000);
            checkJoin(workers.getWorker(2), 0, 5_000);
            assertThat(store.listRequestedKeys()).hasSize(5_000);
        }
    }

    @Test
    void aCacheWithMoreColumnsReplacesOneThatIsNotMuchLarger() {
        try (LookupFixture fixture = new LookupFixture(store, Map.of());
                LookupFixture.Query query = fixture.startQuery(1024)) {
            RowCache narrowCache = acquireCache(fixture, LookupFixture.NAME_COLUMN);
            query.addKeys(List.of(1L));

            checkJoin(fixture, 0, CacheCopier.MIN_MISS_COUNT);
            checkJoin(fixture, 0, 1);
            store.requests.clear();
            query.addKeys(List.of(2L));

            assertThat(query.readRows()).containsExactly(List.of(1L, "name 1"), List.of(2L, "name 2"));
            assertThat(narrowCache.getPackedCache().getPageCount()).isZero();
            assertThat(store.listRequestedKeys()).isEmpty();
            narrowCache.release();
        }
    }

    @Test
    void aSmallJoinOfAnotherColumnDoesNotDiscardALargeCache() {
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            List<Long> keys = createKeys(0, 700_000);
            List<List<Object>> rows = fixture.runJoin(keys);

            checkJoin(fixture, 0, CacheCopier.MIN_MISS_COUNT);
            store.requests.clear();

            assertThat(fixture.runJoin(keys)).isEqualTo(rows);
            assertThat(store.listRequestedKeys()).isEmpty();
        }
    }

    @Test
    void aCopyNeverRestoresASupersededRow() {
        store.pushesRows = true;
        try (LookupWorkers workers = startWorkers(3, Map.of("lookup.owner_count", "1"))) {
            checkJoin(workers.getWorker(0), 0, 60_000);
            checkJoin(workers.getWorker(1), 20_000, 60_000);
            Polling.waitUntil("the rows are copied", () -> {
                changeRows();
                checkJoin(workers.getWorker(1), 20_000, 20_001);
                checkJoin(workers.getWorker(2), 20_000, 20_001);
                return countEntries(workers.getWorker(1)) >= 59_000;
            });

            IntStream.range(0, 3).forEach(index -> checkJoin(workers.getWorker(index), 0, 60_000));
        }
    }

    @Test
    void aRowThatChangedAfterTheRequestOfACopyIsNotCached() {
        try (LookupFixture fixture = new LookupFixture(store, Map.of());
                OperatorHarness harness = new OperatorHarness(1024)) {
            checkJoin(fixture, 1000, 1001);
            RowCache cache = acquireCache(fixture);
            long changeSequence = cache.getChangeSequence();
            Batch keys = harness.createBatch(List.of(Type.BIGINT), List.of(List.of(7L), List.of(600L)));
            RowBlock rows =
                    new RowBlock(cache.getFormat(), harness.getFragment().memory());
            rows.reset(cache.getFormat(), 2);
            rows.setHeader(0, RowHeader.ABSENT);
            rows.setHeader(1, RowHeader.ABSENT);
            changeRows();
            checkJoin(fixture, 1000, 1001);
            List<Long> changedKeys = new ArrayList<>();

            new PackedProber(new KeyClaims())
                    .addRows(
                            cache, new CopiedRows(keys.getColumn(0), rows, 0), changeSequence, changedKeys::add, false);
            cache.release();
            store.requests.clear();

            checkJoin(fixture, 7, 8);
            checkJoin(fixture, 600, 601);
            assertThat(store.listRequestedKeys()).containsExactly(7L);
            assertThat(changedKeys).containsExactly(7L);
        }
    }

    @Test
    void rowsThatExpireSoonAreNotCopied() {
        store.ttlFunction = key -> (Long) key < 20 ? Duration.ofMinutes(1) : null;
        try (LookupWorkers workers = startWorkers(2, Map.of())) {
            checkJoin(workers.getWorker(0), 0, 50_000);
            checkJoin(workers.getWorker(1), 10_000, 50_000);
            awaitEntries(workers.getWorker(1), 49_900);
            store.isPresent = key -> (Long) key >= 20 && (Long) key % 100 != 0;

            checkJoin(workers.getWorker(1), 0, 100);
        }
    }

    @Test
    void noWorkerOfALargeClusterHasManyFollowers() {
        List<String> workerIds =
                IntStream.range(0, 300).mapToObj(index -> "worker-" + index).toList();
        List<NodeAddress> addresses = IntStream.range(0, 300)
                .mapToObj(index -> new NodeAddress("localhost", index + 1))
                .toList();
        List<PeerTopology> topologies = IntStream.range(0, 300)
                .mapToObj(index -> new PeerTopology(workerIds, addresses, List.of(), index, 64, List.of()))
                .toList();

        assertThat(topologies)
                .filteredOn(topology -> topology.listCopyAncestors().isEmpty())
                .hasSize(1);
        Map<NodeAddress, Long> childCounts = topologies.stream()
                .flatMap(topology -> topology.listCopyAncestors().stream().limit(1))
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        assertThat(childCounts.values()).allMatch(count -> count <= 2);
        assertThat(topologies.getFirst().listOwners())
                .hasSize(64)
                .doesNotContainAnyElementsOf(childCounts.keySet())
                .doesNotContainAnyElementsOf(topologies.stream()
                        .flatMap(topology -> topology.listParents().stream().flatMap(Optional::stream))
                        .toList());
    }

    /** No owner times out, because its keys would then be read from the store a second time. */
    private LookupWorkers startWorkers(int workerCount, Map<String, String> settings) {
        return new LookupWorkers(store, workerCount, settings, List.of(), Duration.ofMinutes(10));
    }

    private long getVersion(long key) {
        return key < 500 ? version.get() : 0;
    }

    private void changeRows() {
        version.incrementAndGet();
        createKeys(0, 500).forEach(store.changeLog::appendKey);
    }

    private void checkJoin(LookupFixture worker, long start, long end) {
        List<Long> keys = createKeys(start, end);
        assertThat(worker.runJoin(JOIN, keys, 4096))
                .isEqualTo(keys.stream()
                        .map(key -> store.isPresent.apply(key)
                                ? Arrays.<Object>asList(key, "name " + key % 50, getVersion(key))
                                : Arrays.<Object>asList(key, null, null))
                        .toList());
    }

    private static void awaitEntries(LookupFixture worker, long entryCount) {
        Polling.waitUntil(entryCount + " rows are cached", () -> countEntries(worker) >= entryCount);
    }

    private static long countEntries(LookupFixture worker) {
        RowCache cache = acquireCache(worker);
        try {
            return cache.getPackedCache().countEntries();
        } finally {
            cache.release();
        }
    }

    private static void addAbsentKeys(RowCache cache, long start, long end, MemoryContext memory) {
        PackedProber prober = new PackedProber(new KeyClaims());
        VectorBuilder keys = new VectorBuilder(Type.BIGINT, memory);
        RowBlock rows = new RowBlock(cache.getFormat(), memory);
        rows.reset(cache.getFormat(), 4096);
        IntStream.range(0, 4096).forEach(row -> rows.setHeader(row, RowHeader.ABSENT));
        for (long key = start; key < end; key += 4096) {
            keys.reset();
            LongStream.range(key, key + 4096).forEach(index -> keys.appendLong(100 * index));
            prober.addRows(cache, new CopiedRows(keys.build(), rows, 0), cache.getChangeSequence(), _ -> {}, false);
        }
    }

    private static void startCopy(LookupFixture worker) {
        RowCache cache = acquireCache(worker);
        cache.getCopier().startPolling();
        cache.release();
    }

    private static RowCache acquireCache(LookupFixture worker) {
        return acquireCache(worker, COLUMNS);
    }

    private static RowCache acquireCache(LookupFixture worker, List<Column> columns) {
        return worker.service
                .getRegistry()
                .acquireCache(
                        new Projection("profiles", Type.BIGINT, columns), System.nanoTime(), /* mayTrack= */ true);
    }
}
