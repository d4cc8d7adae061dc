package dev.zaffre.lookup;

import static dev.zaffre.lookup.LookupFixture.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.table.RowBlock;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.testing.Polling;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
        try (LookupWorkers workers = new LookupWorkers(store, 7, Map.of("lookup.owner_count", "3"))) {
            LookupFixture leaf = workers.getWorker(1);
            // These fill more than one page.
            checkJoin(workers.getWorker(4), 0, 200_000);
            checkJoin(leaf, 0, 2 * CacheCopier.MIN_MISS_COUNT);
            awaitEntries(leaf, 199_900);
            checkJoin(workers.getWorker(3), 200_000, 201_000);
            awaitEntries(leaf, 200_900);
            long missCount = leaf.readCounter("zaffre_lookup_cache_misses_total");

            checkJoin(leaf, 0, 201_000);

            assertThat(leaf.readCounter("zaffre_lookup_cache_misses_total") - missCount)
                    .isLessThanOrEqualTo(100);
            assertThat(store.listRequestedKeys()).hasSizeLessThan(2 * 201_000);
        }
    }

    @Test
    void aDashboardReadsTheFewKeysThatACompleteCopyLacksFromTheStore() {
        try (LookupWorkers workers = new LookupWorkers(store, 2, Map.of("lookup.owner_count", "1"))) {
            checkJoin(workers.getWorker(1), 0, CacheCopier.MIN_MISS_COUNT);
            RowCache cache = acquireCache(workers.getWorker(1));
            Polling.waitUntil("the copy is complete", cache.getCopier()::isComplete);
            cache.release();

            checkJoin(workers.getWorker(1), 100_000, 100_100);
            assertThat(workers.getWorker(1).readCounter("zaffre_lookup_sent_keys_total"))
                    .isEqualTo(100);
            checkJoin(workers.getWorker(1), 200_000, 201_000);
            assertThat(workers.getWorker(1).readCounter("zaffre_lookup_sent_keys_total"))
                    .isEqualTo(100);
        }
    }

    @Test
    void aCopyNeverRestoresASupersededRow() {
        store.pushesRows = true;
        try (LookupWorkers workers = new LookupWorkers(store, 3, Map.of("lookup.owner_count", "1"))) {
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

            new PackedProber(new KeyClaims()).addRows(cache, keys.getColumn(0), rows, changeSequence);
            cache.release();
            store.requests.clear();

            checkJoin(fixture, 7, 8);
            checkJoin(fixture, 600, 601);
            assertThat(store.listRequestedKeys()).containsExactly(7L);
        }
    }

    @Test
    void rowsThatExpireSoonAreNotCopied() {
        store.ttlFunction = key -> (Long) key < 20 ? Duration.ofMinutes(1) : null;
        try (LookupWorkers workers = new LookupWorkers(store, 2, Map.of())) {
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
                .mapToObj(index -> new PeerTopology(workerIds, addresses, index, 8))
                .toList();

        assertThat(topologies)
                .filteredOn(PeerTopology::isCopyCollector)
                .singleElement()
                .satisfies(collector -> assertThat(collector.listCopySources()).isEqualTo(collector.listOwners()));
        assertThat(topologies.stream()
                        .filter(topology -> !topology.isCopyCollector())
                        .flatMap(topology -> topology.listCopySources().stream())
                        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                        .values())
                .allMatch(count -> count <= 12);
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

    private static RowCache acquireCache(LookupFixture worker) {
        return worker.service
                .getRegistry()
                .acquireCache(
                        new Projection("profiles", Type.BIGINT, COLUMNS), System.nanoTime(), /* mayTrack= */ true);
    }
}
