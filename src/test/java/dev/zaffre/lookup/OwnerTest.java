package dev.zaffre.lookup;

import static dev.zaffre.lookup.LookupFixture.createExpectedRows;
import static dev.zaffre.lookup.LookupFixture.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.change.ChangeFeed;
import dev.zaffre.lookup.change.FeedId;
import dev.zaffre.lookup.change.Submission;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.table.PartitionedKeys;
import dev.zaffre.testing.Polling;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OwnerTest {
    private static final List<Long> KEYS = createKeys(0, 3_000);

    private final FakeStore store = new FakeStore(2, 1000);

    @ParameterizedTest
    @ValueSource(ints = {3, 40})
    void theStoreServesEachKeyOnceAndOnlyTwoWorkersFollowIt(int workerCount) {
        store.valueFunction = (_, _) -> "same";
        try (LookupWorkers workers = new LookupWorkers(store, workerCount, Map.of())) {
            for (int index = 0; index < workerCount; index++) {
                assertThat(workers.getWorker(index).runJoin(KEYS))
                        .hasSameSizeAs(KEYS)
                        .allMatch(row -> row.contains("same"));
            }

            assertThat(store.listRequestedKeys()).hasSizeBetween(KEYS.size(), 2 * KEYS.size());
            assertThat(store.subscriberIds).hasSize(2 * store.getShardCount());
        }
    }

    @Test
    void ownersThatMissTheSameKeysDoNotWaitForEachOther() {
        CompletableFuture<Boolean> gate = store.holdBarriers();
        try (LookupWorkers workers = new LookupWorkers(store, 2, Map.of());
                LookupFixture.Query first = workers.getWorker(0).startQuery(4096);
                LookupFixture.Query second = workers.getWorker(1).startQuery(4096)) {
            first.addKeys(KEYS);
            second.addKeys(KEYS);
            gate.complete(true);

            assertThat(first.readRows()).isEqualTo(second.readRows()).isEqualTo(createExpectedRows("v1", KEYS));
            assertThat(workers.getWorker(0).readCounter("zaffre_lookup_served_keys_total"))
                    .isPositive();
            assertThat(workers.getWorker(0).readCounter("zaffre_lookup_fallback_keys_total"))
                    .isZero();
        }
    }

    @Test
    void aRestartedWorkerRefillsFromItsPeersAndTheyKeepTheirRows() {
        try (LookupWorkers workers = new LookupWorkers(store, 3, Map.of())) {
            IntStream.range(0, 3).forEach(index -> workers.getWorker(index).runJoin(KEYS));
            awaitPolls();
            store.requests.clear();

            workers.restartWorker(0);

            for (int index = 0; index < 3; index++) {
                assertThat(workers.getWorker(index).runJoin(KEYS)).isEqualTo(createExpectedRows("v1", KEYS));
            }
            assertThat(store.listRequestedKeys()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostOrPausedOwnerAndRootCostsNoChangeAndNoCachedRow(boolean isPaused) {
        CompletableFuture<Boolean> resumption = new CompletableFuture<>();
        List<Long> newKeys = createKeys(5_000, 6_000);
        try (LookupWorkers workers = new LookupWorkers(store, 3, Map.of())) {
            workers.getWorker(2).runJoin(KEYS);
            awaitPolls();
            store.requests.clear();
            try {
                if (isPaused) {
                    workers.pauseWorker(0, resumption);
                } else {
                    workers.disconnectWorker(0);
                }
                store.isPresent = key -> !key.equals(7L);
                store.changeLog.appendKey(7L);

                assertThat(workers.getWorker(2).runJoin(KEYS))
                        .filteredOn(row -> row.get(1) == null)
                        .containsExactly(Arrays.asList(7L, null));
                assertThat(store.listRequestedKeys()).isSubsetOf(7L);
                assertThat(workers.getWorker(2).runJoin(newKeys)).isEqualTo(createExpectedRows("v1", newKeys));
            } finally {
                resumption.complete(true);
            }
        }
    }

    @Test
    void overlappingBarriersApplyABacklogThatExceedsTheirLimit() {
        List<Long> changedKeys = LongStream.range(0, 20_000)
                .map(index -> index * 1_000_003)
                .boxed()
                .toList();
        List<Long> keys = changedKeys.subList(19_000, 20_000);
        try (LookupWorkers workers =
                new LookupWorkers(store, 3, Map.of("lookup.timeout", "10m", "lookup.owner_count", "0"))) {
            LookupFixture worker = workers.getWorker(2);
            worker.runJoin(keys);
            ChangeFeed feed = worker.service.getRegistry().openFeed(new FeedId("profiles", Type.BIGINT));
            // The first barrier, whose response has no limit, stays in flight.
            CompletableFuture<Boolean> gate = store.holdBarriers();
            long barrierCount = workers.getWorker(0).readCounter("zaffre_lookup_barriers_total");
            var _ = feed.requestBarrier(System.nanoTime(), null);
            Polling.waitUntil(
                    "the root waits for the store",
                    () -> workers.getWorker(0).readCounter("zaffre_lookup_barriers_total") > barrierCount);
            store.isPresent = _ -> false;
            changedKeys.forEach(store.changeLog::appendKey);
            store.barrierGate = () -> CompletableFuture.completedFuture(true);

            assertThat(worker.runJoin(keys)).hasSameSizeAs(keys).allMatch(row -> row.get(1) == null);
            assertThat(worker.readCounter("zaffre_lookup_gaps_total")).isZero();
            gate.complete(true);
        }
    }

    @Test
    void aLargeClusterAsksACoordinatorForBarriersAndSurvivesItsLoss() {
        try (LookupWorkers coordinator = new LookupWorkers(store, 1, Map.of());
                LookupWorkers workers = new LookupWorkers(store, 33, Map.of(), List.of(coordinator.getAddress(0)))) {
            LookupFixture worker = workers.getWorker(32);
            worker.runJoin(KEYS);
            store.isPresent = key -> !key.equals(7L);
            store.changeLog.appendKey(7L);
            assertThat(worker.runJoin(KEYS))
                    .filteredOn(row -> row.get(1) == null)
                    .hasSize(1);
            assertThat(coordinator.getWorker(0).readCounter("zaffre_lookup_changed_keys_total"))
                    .isPositive();
            // Each of the three levels of workers needs a position at its own parents.
            IntStream.range(0, 3).forEach(_ -> awaitPolls());
            store.requests.clear();

            coordinator.disconnectWorker(0);
            store.isPresent = key -> !key.equals(7L) && !key.equals(8L);
            store.changeLog.appendKey(8L);

            assertThat(worker.runJoin(KEYS))
                    .filteredOn(row -> row.get(1) == null)
                    .hasSize(2);
            assertThat(store.listRequestedKeys()).isSubsetOf(8L);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void severalSilentOwnersAreNoOverloadIfTheyShareARackOrTheJoinIsInteractive(boolean isInteractive) {
        // An overload is awaited for longer.
        CompletableFuture<Boolean> resumption = new CompletableFuture<>();
        try (LookupWorkers workers = new LookupWorkers(store, 6, Map.of())) {
            workers.setRacks(isInteractive ? List.of() : List.of("a", "a", "a", "b", "b", "b"));
            LookupFixture worker = workers.getWorker(0);
            worker.runJoin(createKeys(-1_000, 0));
            awaitPolls();
            var _ = resumption.completeOnTimeout(true, 5, TimeUnit.SECONDS);
            IntStream.range(3, 6).forEach(index -> workers.pauseWorker(index, resumption));

            try (LookupFixture.Query query = worker.startQuery(4096, LookupFixture.createWorkload(1, isInteractive))) {
                query.addKeys(KEYS);

                assertThat(query.readRows()).isEqualTo(createExpectedRows("v1", KEYS));
                assertThat(worker.readCounter("zaffre_lookup_fallback_keys_total"))
                        .isPositive();
            } finally {
                resumption.complete(true);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        // Without a copy, only a few keys do. With one, so do a dashboard's keys and the sparse misses of a large join.
        "false, true, 20, 20, true",
        "false, false, 20, 20, true",
        "false, true, 3000, 3000, false",
        "true, true, 3000, 3000, true",
        "true, false, 100, 100, true",
        "true, false, 400, 4000, true",
        "true, false, 3000, 3000, false"
    })
    void keysThatAreNotWorthAMessageToEachOwnerOfALargeClusterBypassThem(
            boolean hasCopy, boolean isInteractive, int keyCount, int rowCount, boolean isDirect) {
        try (LookupWorkers workers = new LookupWorkers(store, 9, Map.of())) {
            LookupFixture worker = workers.getWorker(8);
            RowCache cache = worker.service
                    .getRegistry()
                    .acquireCache(
                            new Projection("profiles", Type.BIGINT, LookupFixture.NAME_COLUMN),
                            System.nanoTime(),
                            /* mayTrack= */ true);
            cache.getFeed().whenStarted().join();
            if (hasCopy) {
                cache.getCopier().startPolling();
            }
            cache.release();
            List<Long> keys = LongStream.range(0, rowCount)
                    .map(row -> row % keyCount)
                    .boxed()
                    .toList();

            try (LookupFixture.Query query = worker.startQuery(4096, LookupFixture.createWorkload(1, isInteractive))) {
                query.addKeys(keys);

                assertThat(query.readRows()).isEqualTo(createExpectedRows("v1", keys));
            }
            assertThat(IntStream.range(0, 9)
                            .allMatch(index ->
                                    workers.getWorker(index).readCounter("zaffre_lookup_served_keys_total") == 0))
                    .isEqualTo(isDirect);
        }
    }

    @Test
    void aKeyThatWasClaimedBeforeTheStreamBeganGetsNoRowFromBeforeThat() {
        CompletableFuture<Boolean> gate = store.holdBarriers();
        CompletableFuture<Long> maxRowAgeNanos = new CompletableFuture<>();
        try (LookupWorkers workers = new LookupWorkers(store, 2, Map.of("lookup.owner_count", "1"));
                Transport owner = new Transport(TestNodes.createOptions("owner", Map.of()), new Metrics())) {
            owner.registerSyncHandler(OwnerProtocol.GET_ROWS, (_, request) -> {
                maxRowAgeNanos.complete(request.ageNanos());
                throw new ZaffreException(ErrorCode.BUSY, "Injected");
            });
            owner.start();
            workers.replaceAddress(0, owner.getAddress());
            try (LookupFixture.Query query = workers.getWorker(1).startQuery(4096)) {
                query.addKeys(KEYS);
                awaitPolls();
                long gateNanos = System.nanoTime();
                gate.complete(true);

                assertThat(maxRowAgeNanos.orTimeout(20, TimeUnit.SECONDS).join())
                        .isLessThanOrEqualTo(System.nanoTime() - gateNanos);
                assertThat(query.readRows()).isEqualTo(createExpectedRows("v1", KEYS));
            }
        }
    }

    @Test
    void aLateRootIsAwaitedWhileTheOtherWouldEmptyTheCache() {
        try (LookupWorkers workers = new LookupWorkers(store, 3, Map.of("lookup.owner_count", "0"))) {
            workers.disconnectWorker(1);
            workers.getWorker(2).runJoin(KEYS);
            store.requests.clear();

            workers.restartWorker(1);
            workers.pauseWorker(0, new CompletableFuture<>().completeOnTimeout(true, 500, TimeUnit.MILLISECONDS));

            assertThat(workers.getWorker(2).runJoin(KEYS)).isEqualTo(createExpectedRows("v1", KEYS));
            assertThat(store.listRequestedKeys()).isEmpty();
        }
    }

    @Test
    void aWorkerReadsTheStoreItselfIfTheOwnerIsCutOffFromIt() {
        // The owner's requests come first, and stay unanswered.
        store.holdRequests();
        Map<String, String> settings =
                Map.of("lookup.owner_count", "1", "lookup.timeout", "10m", "lookup.hedge_delay", "10m");
        try (LookupWorkers workers = new LookupWorkers(store, 2, settings);
                LookupFixture.Query query = workers.getWorker(1).startQuery(1)) {
            query.addKeys(List.of(1L));
            store.awaitOpenRequests(1);
            store.requestAction = FakeStore.Request::answer;

            assertThat(query.readRows()).isEqualTo(createExpectedRows("v1", List.of(1L)));
            assertThat(workers.getWorker(1).readCounter("zaffre_lookup_fallback_keys_total"))
                    .isEqualTo(1);
        }
    }

    @Test
    void aBarrierThatTheRootTookAfterTheSubmissionSuffices() {
        try (LookupWorkers workers = new LookupWorkers(store, 3, Map.of())) {
            workers.getWorker(2).runJoin(KEYS);
            awaitPolls();
            store.isPresent = key -> !key.equals(7L);
            store.pushesRows = true;
            store.changeLog.appendKey(7L);
            long submissionNanos = System.nanoTime();
            // The margin for the drift of the clocks is a fraction of the age.
            awaitPolls();
            workers.getWorker(0).runJoin(KEYS);
            CompletableFuture<Boolean> gate = store.holdBarriers();
            store.requests.clear();

            try (LookupFixture.Query query = workers.getWorker(2)
                    .startQuery(
                            4096,
                            LookupFixture.createWorkload(new Submission(1, 1), System.nanoTime() - submissionNanos))) {
                query.addKeys(KEYS);

                assertThat(query.readRows())
                        .filteredOn(row -> row.get(1) == null)
                        .containsExactly(Arrays.asList(7L, null));
                assertThat(store.listRequestedKeys()).isSubsetOf(7L);
            } finally {
                gate.complete(true);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 100, true", "1, 101, false", "2, 100, false"})
    void aPrefetchedBarrierServesOnlyTheEarlierQueriesOfItsCoordinator(long clockId, long micros, boolean isServed) {
        try (LookupWorkers workers = new LookupWorkers(store, 3, Map.of("lookup.timeout", "10m"))) {
            workers.getWorker(2).runJoin(KEYS);
            awaitPolls();
            workers.prefetchBarrier(Type.BIGINT, new Submission(1, 100), /* isPushed= */ false);
            awaitPolls();
            CompletableFuture<Boolean> gate = store.holdBarriers();
            store.isPresent = key -> !key.equals(7L);
            store.changeLog.appendKey(7L);

            try (LookupFixture.Query query = workers.getWorker(2)
                    .startQuery(4096, LookupFixture.createWorkload(new Submission(clockId, micros), 0))) {
                query.addKeys(KEYS);
                if (!isServed) {
                    var _ = gate.completeOnTimeout(true, 30, TimeUnit.MILLISECONDS);
                }

                assertThat(query.readRows())
                        .filteredOn(row -> row.get(1) == null)
                        .hasSize(isServed ? 0 : 1);
            } finally {
                gate.complete(true);
            }
        }
    }

    @Test
    void aDashboardDoesNotWaitForTheBacklogOfAnExportAtItsOwner() {
        Map<String, String> settings =
                Map.of("lookup.owner_count", "1", "lookup.timeout", "10m", "lookup.hedge_delay", "10m");
        try (LookupWorkers workers = new LookupWorkers(store, 2, settings);
                LookupFixture.Query export =
                        workers.getWorker(1).startQuery(4096, LookupFixture.createWorkload(1, false))) {
            store.requestAction = request -> {
                if (request.keys.stream().allMatch(key -> (Long) key < 0)) {
                    request.answer();
                }
            };
            // These exceed the keys that a worker has in flight to one owner.
            List<Long> exportedKeys = createKeys(0, 150_000);
            Lists.partition(exportedKeys, 4096).forEach(export::addKeys);

            List<Long> keys = createKeys(-1_000, 0);
            assertThat(workers.getWorker(1).runJoin(keys)).isEqualTo(createExpectedRows("v1", keys));

            store.requestAction = FakeStore.Request::answer;
            store.listOpenRequests().forEach(FakeStore.Request::answer);
            assertThat(export.readRows()).isEqualTo(createExpectedRows("v1", exportedKeys));
        }
    }

    @Test
    void copiesOfARowThatExpiresSoonAreNotCached() {
        store.ttlFunction = key -> (Long) key < 20 ? Duration.ofMinutes(1) : null;
        try (LookupWorkers workers = new LookupWorkers(store, 3, Map.of())) {
            workers.getWorker(2).runJoin(KEYS);
            store.isPresent = key -> (Long) key >= 20;

            assertThat(workers.getWorker(2).runJoin(KEYS))
                    .filteredOn(row -> row.get(1) == null)
                    .hasSize(20);
        }
    }

    @Test
    void replacingAnOwnerMovesFewKeys() {
        List<String> workerIds =
                IntStream.range(0, 300).mapToObj(index -> "worker-" + index).toList();
        List<NodeAddress> addresses = IntStream.range(0, 300)
                .mapToObj(index -> new NodeAddress("localhost", index + 1))
                .toList();
        PeerTopology before = new PeerTopology(workerIds, addresses, List.of(), 0, 8, List.of());
        NodeAddress lostAddress = before.listOwners().get(3);
        List<String> remainingIds = new ArrayList<>(workerIds);
        remainingIds.remove(addresses.indexOf(lostAddress));
        PeerTopology after = new PeerTopology(
                remainingIds,
                addresses.stream()
                        .filter(address -> !address.equals(lostAddress))
                        .toList(),
                List.of(),
                0,
                8,
                List.of());

        assertThat(LongStream.range(0, 10_000)
                        .map(PartitionedKeys::hashKey)
                        .filter(hash -> !before.listOwners()
                                .get(before.getOwnerIndex(hash))
                                .equals(after.listOwners().get(after.getOwnerIndex(hash))))
                        .count())
                .isBetween(500L, 3_500L);
    }

    /** Waits until the caches are old enough for a refill, and each feed could continue from its second parent. */
    private static void awaitPolls() {
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
        Polling.waitUntil("four polls have passed", () -> System.nanoTime() - endNanos > 0);
    }
}
