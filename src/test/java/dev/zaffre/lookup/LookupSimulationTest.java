package dev.zaffre.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.SimulatedClock;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.change.FeedId;
import dev.zaffre.lookup.change.Submission;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.transport.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the change feeds, barriers, owners and copies of a cluster on one simulated clock, while rows change and nodes pause and restart.
 * No join may see a row that was superseded before its submission, and each must end with all its rows.
 */
class LookupSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("zaffre.lookup.seedCount", 24);
    private static final int KEY_COUNT = CacheCopier.MIN_MISS_COUNT + SimulatedJoin.BATCH_SIZE;
    private static final int HOT_KEY_COUNT = 200;
    private static final Duration LOAD_DURATION = Duration.ofSeconds(12);

    /** The cluster first runs without faults, so that the caches are copied. */
    private static final Duration FAULT_DELAY = Duration.ofSeconds(3);

    private static final List<NodeAddress> COORDINATORS = listAddresses("coordinator", 2);

    private static final LongAdder COPIED_KEY_COUNT = new LongAdder();

    private final SimulatedClock clock = new SimulatedClock();
    private final SimulatedNetwork network = new SimulatedNetwork(clock);
    private final FakeStore store = new FakeStore(1, 1_000);
    private final long[] versions = new long[KEY_COUNT];
    private final Map<NodeAddress, SimulatedLookupNode> nodesByAddress = new LinkedHashMap<>();
    private final Map<SimulatedJoin, Integer> rowCountsByJoin = new LinkedHashMap<>();
    private final List<String> violations = new ArrayList<>();
    private Random random;
    private Configuration configuration;
    private List<NodeAddress> workers;
    private long startCount;
    private long slowStoreEndNanos;

    static LongStream listSeeds() {
        return LongStream.range(0, SEED_COUNT);
    }

    @AfterAll
    static void checkThatCachesWereCopied() {
        assertThat(COPIED_KEY_COUNT.sum()).isPositive();
    }

    @AfterEach
    void closeNodes() {
        rowCountsByJoin.keySet().forEach(SimulatedJoin::close);
        nodesByAddress.values().forEach(SimulatedLookupNode::close);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyJoinEndsWithRowsThatWereCurrentAfterItsSubmission(long seed) {
        random = new Random(Hashing.mix(seed));
        workers = listAddresses("worker", random.nextBoolean() ? 3 : 10);
        configuration = new Configuration(Map.of("lookup.owner_count", random.nextBoolean() ? "64" : "0"));
        configureStore();
        COORDINATORS.forEach(this::startNode);
        workers.forEach(this::startNode);

        submitQuery(workers.subList(0, 2), LookupFixture.createKeys(0, KEY_COUNT));
        repeatAction(Duration.ofMillis(5), this::changeRow);
        repeatAction(Duration.ofMillis(40), this::submitRandomQuery);
        clock.advanceTime(FAULT_DELAY);
        COPIED_KEY_COUNT.add(sumCounter("zaffre_lookup_copied_keys_total"));
        repeatAction(Duration.ofMillis(800), this::injectFault);
        clock.advanceTime(LOAD_DURATION.plusSeconds(10));

        assertThat(violations).isEmpty();
        assertThat(rowCountsByJoin)
                .hasSizeGreaterThan(100)
                .allSatisfy((join, rowCount) -> assertThat(join.result).isCompletedWithValue(rowCount));
        assertThat(sumCounter("zaffre_lookup_cache_hits_total")).isPositive();
    }

    /** The store reads a row or its stream at one random time, and answers at a later one. */
    private void configureStore() {
        store.pushesRows = random.nextBoolean();
        store.valueFunction = (key, _) -> versions[((Long) key).intValue()];
        store.barrierGate = this::awaitStoreDelay;
        store.barrierResponseGate = this::awaitStoreDelay;
        store.requestAction = request -> {
            store.requests.remove(request);
            if (random.nextInt(50) == 0) {
                request.result.completeExceptionally(new ZaffreException(ErrorCode.LOOKUP_FAILED, "injected"));
                return;
            }
            var _ = awaitStoreDelay().thenRun(() -> {
                LookupResult rows = request.readRows(request.keys.size());
                var _ = awaitStoreDelay().thenRun(() -> request.result.complete(rows));
            });
        };
    }

    private CompletableFuture<?> awaitStoreDelay() {
        boolean isSlow = clock.getNanos() < slowStoreEndNanos || random.nextInt(100) == 0;
        CompletableFuture<Boolean> delay = new CompletableFuture<>();
        clock.schedule(drawDelay(Duration.ofMillis(isSlow ? 300 : 3)), () -> delay.complete(true));
        return delay;
    }

    private void startNode(NodeAddress address) {
        SimulatedLookupNode node = new SimulatedLookupNode(
                clock,
                network.addNode(address.host(), ++startCount),
                nodesByAddress::get,
                store,
                configuration,
                random);
        nodesByAddress.put(address, node);
        if (workers.contains(address)) {
            node.service.setCoordinators(COORDINATORS);
            node.service.setTopology(node.service.createTopology(
                    Lists.transform(workers, NodeAddress::host), workers, List.of(), workers.indexOf(address)));
        }
    }

    private void changeRow() {
        long key = drawKey();
        versions[(int) key]++;
        store.changeLog.appendKey(key);
    }

    private void injectFault() {
        NodeAddress address = drawElement(random.nextBoolean() ? COORDINATORS : workers);
        SimulatedLookupNode node = nodesByAddress.get(address);
        switch (random.nextInt(7)) {
            case 0, 1 -> node.process.pause(drawDelay(Duration.ofSeconds(1)));
            case 2, 3 -> {
                List<SimulatedJoin> lostJoins = rowCountsByJoin.keySet().stream()
                        .filter(join -> join.node.equals(node) && !join.result.isDone())
                        .toList();
                lostJoins.forEach(rowCountsByJoin::remove);
                lostJoins.forEach(SimulatedJoin::close);
                node.close();
                startNode(address);
            }
            case 4 ->
                slowStoreEndNanos =
                        clock.getNanos() + drawDelay(Duration.ofSeconds(1)).toNanos();
            case 5 -> {
                store.hasStream = false;
                clock.schedule(drawDelay(Duration.ofMillis(500)), () -> store.hasStream = true);
            }
            default -> {
                // A failover changes rows without an entry in the stream.
                IntStream.range(0, HOT_KEY_COUNT).forEach(key -> versions[key]++);
                store.changeLog.startEpoch();
            }
        }
    }

    private void submitRandomQuery() {
        if (random.nextInt(150) == 0) {
            submitQuery(List.of(drawElement(workers)), LookupFixture.createKeys(0, KEY_COUNT));
        } else {
            submitQuery(
                    workers.stream().filter(_ -> random.nextBoolean()).toList(),
                    LongStream.generate(this::drawKey).limit(100).boxed().toList());
        }
    }

    private void submitQuery(List<NodeAddress> addresses, List<Long> keys) {
        long[] minVersions = versions.clone();
        int coordinatorIndex = random.nextInt(COORDINATORS.size());
        Submission submission = new Submission(1 + coordinatorIndex, clock.getNanos() / 1_000 + 1);
        boolean isPushed = random.nextBoolean();
        if (isPushed || random.nextBoolean()) {
            SimulatedLookupNode coordinator = nodesByAddress.get(COORDINATORS.get(coordinatorIndex));
            BarrierPrefetcher.Prefetch prefetch =
                    new BarrierPrefetcher.Prefetch(new FeedId("profiles", Type.BIGINT), submission, isPushed);
            COORDINATORS.forEach(
                    address -> coordinator.connect(address).send(BarrierPrefetcher.PREFETCH_BARRIER, prefetch));
        }
        Workload workload = LookupFixture.createWorkload(submission, /* ageNanos= */ 0);
        for (NodeAddress address : addresses) {
            SimulatedLookupNode node = nodesByAddress.get(address);
            node.schedule(drawDelay(Duration.ofMillis(5)), () -> {
                SimulatedJoin join = new SimulatedJoin(
                        node,
                        workload,
                        isPushed,
                        Lists.partition(keys, SimulatedJoin.BATCH_SIZE),
                        rows -> checkRows(address, rows, minVersions));
                rowCountsByJoin.put(join, keys.size());
            });
        }
    }

    private void checkRows(NodeAddress address, Batch rows, long[] minVersions) {
        for (int row = 0; row < rows.rowCount(); row++) {
            int key = (int) rows.getColumn(0).getLong(row);
            long version =
                    rows.getColumn(1).isNull(row) ? -1 : rows.getColumn(1).getLong(row);
            if (version < minVersions[key] || version > versions[key]) {
                violations.add("%s at %d ms: key %d has version %d, expected %d to %d"
                        .formatted(
                                address.host(),
                                clock.getNanos() / 1_000_000,
                                key,
                                version,
                                minVersions[key],
                                versions[key]));
            }
        }
    }

    private void repeatAction(Duration meanInterval, Runnable action) {
        clock.schedule(drawDelay(meanInterval), () -> {
            if (clock.getNanos() < LOAD_DURATION.toNanos()) {
                action.run();
                repeatAction(meanInterval, action);
            }
        });
    }

    private long sumCounter(String name) {
        return nodesByAddress.values().stream()
                .mapToLong(node -> LookupFixture.readCounter(node.metrics, name))
                .sum();
    }

    private long drawKey() {
        return random.nextInt(random.nextInt(4) == 0 ? KEY_COUNT : HOT_KEY_COUNT);
    }

    private Duration drawDelay(Duration mean) {
        return Duration.ofNanos(random.nextLong(1_000, 2 * mean.toNanos()));
    }

    private NodeAddress drawElement(List<NodeAddress> addresses) {
        return addresses.get(random.nextInt(addresses.size()));
    }

    private static List<NodeAddress> listAddresses(String role, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new NodeAddress(role + "-" + index, 1))
                .toList();
    }
}
