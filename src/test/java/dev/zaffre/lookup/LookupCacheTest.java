package dev.zaffre.lookup;

import static dev.zaffre.lookup.LookupFixture.createExpectedRows;
import static dev.zaffre.lookup.LookupFixture.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.Configuration;
import dev.zaffre.lookup.LookupFixture.Query;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.source.LookupSource;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.testing.Polling;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LookupCacheTest {
    private static final List<Long> KEYS = createKeys(0, 10);

    private final FakeStore store = new FakeStore(1, 1000);

    @Test
    void sharesFoundAndAbsentRowsAfterOneVersionCheck() {
        store.isPresent = key -> key.equals(1L);
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            for (int run = 0; run < 2; run++) {
                assertThat(fixture.runJoin(createKeys(0, 2)))
                        .containsExactly(Arrays.asList(0L, null), List.of(1L, "v1:1"));
            }
            assertThat(store.listRequestedKeys()).hasSize(2);
            assertThat(store.versionCheckCount).hasValue(1);
        }
    }

    @Test
    void sendsNoVersionCheckWhileTheCacheHasTheCoordinatorsVersion() {
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            fixture.checkedVersions = createVersions("v1");
            for (int run = 0; run < 3; run++) {
                assertThat(fixture.runJoin(KEYS)).isEqualTo(createExpectedRows("v1", KEYS));
            }
            assertThat(store.listRequestedKeys()).hasSameSizeAs(KEYS);
            assertThat(store.versionCheckCount).hasValue(0);
        }
    }

    @Test
    void discardsCachedRowsThatAreOlderThanTheCoordinatorsVersion() {
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            fixture.runJoin(KEYS);
            store.version = "v2";
            fixture.checkedVersions = createVersions("v2");

            assertThat(fixture.runJoin(KEYS)).isEqualTo(createExpectedRows("v2", KEYS));
        }
    }

    @Test
    void checksItselfWhenAResponseContradictsTheCoordinatorsVersion() {
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            fixture.runJoin(List.of());
            fixture.checkedVersions = createVersions("v1");
            store.version = "v2";

            assertThat(fixture.runJoin(KEYS)).isEqualTo(createExpectedRows("v2", KEYS));
            assertThat(store.versionCheckCount).hasValue(1);
        }
    }

    @Test
    void coordinatorChecksEachShardOnceAndOnlyForManyWorkers() {
        FakeStore shardedStore = new FakeStore(4, 1000);
        QueryPlan plan = createPlan();
        VersionChecker checker = new VersionChecker(shardedStore, ForkJoinPool.commonPool(), Configuration.DEFAULTS);

        assertThat(checker.startCheck(plan, 1000, /* mayAssume= */ true).join().versions())
                .isEqualTo(createVersions("v1", "v1", "v1", "v1"));
        assertThat(shardedStore.versionCheckCount).hasValue(4);
        assertThat(checker.startCheck(plan, 3, /* mayAssume= */ false).join().versions())
                .isEqualTo(LookupVersions.NONE);
    }

    @ParameterizedTest
    @CsvSource({"v1, true", "v2, false"})
    void coordinatorAssumesTheLastVersionUntilACheckContradictsIt(String nextVersion, boolean isUnchanged) {
        VersionChecker checker = new VersionChecker(store, ForkJoinPool.commonPool(), Configuration.DEFAULTS);
        Supplier<VersionChecker.Check> checks =
                () -> checker.startCheck(createPlan(), 3, /* mayAssume= */ true).resultNow();
        assertThat(checks.get().versions()).isEqualTo(LookupVersions.NONE);
        store.version = nextVersion;
        store.versionGate = new CompletableFuture<>();

        VersionChecker.Check check = checks.get();
        store.versionGate.complete(null);

        assertThat(check.versions()).isEqualTo(createVersions("v1"));
        assertThat(check.confirmation()).isCompletedWithValue(isUnchanged);
        assertThat(checks.get().versions()).isEqualTo(isUnchanged ? createVersions("v1") : LookupVersions.NONE);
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
    void requestsMissesButEmitsNothingWhileTheVersionIsUnconfirmed() {
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            fixture.runJoin(KEYS);
            store.versionGate = new CompletableFuture<>();
            try (Query query = fixture.startQuery(16)) {
                query.addKeys(createKeys(0, 12));
                query.operator.finishInput();
                assertThat(query.operator.getOutput()).isNull();
                store.versionGate.complete(null);
                assertThat(query.readRows()).isEqualTo(createExpectedRows("v1", createKeys(0, 12)));
                assertThat(store.listRequestedKeys()).hasSize(12);
            }
        }
    }

    @Test
    void discardsSpeculativeHitsWhenTheVersionHasChanged() {
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            fixture.runJoin(KEYS);
            store.version = "v2";
            store.versionGate = new CompletableFuture<>();
            try (Query query = fixture.startQuery(16)) {
                query.addKeys(KEYS);
                store.versionGate.complete(null);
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

    @Test
    void sharesNothingWithoutVersions() {
        store.version = LookupSource.UNKNOWN_VERSION;
        try (LookupFixture fixture = new LookupFixture(store, Map.of())) {
            fixture.runJoin(KEYS);
            fixture.runJoin(KEYS);
            assertThat(store.listRequestedKeys()).hasSize(2 * KEYS.size());
        }
    }

    @Test
    void maxStalenessSkipsTheVersionCheck() {
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.max_staleness", "other:0, Profiles:1h"))) {
            fixture.runJoin(KEYS);
            store.version = "v2";
            assertThat(fixture.runJoin(KEYS)).isEqualTo(createExpectedRows("v1", KEYS));
            assertThat(store.versionCheckCount).hasValue(0);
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
            RowCache cache = fixture.service.getRegistry().acquireCache(projection, System.nanoTime());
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
        store.valueFunction = (_, _) -> "same";
        try (LookupFixture fixture = new LookupFixture(store, Map.of(), 0)) {
            for (long start = 10_000; start < 710_000; start += 20_000) {
                fixture.runJoin(hotKeys);
                fixture.runJoin(createKeys(start, start + 20_000));
            }
            store.requests.clear();
            fixture.runJoin(hotKeys);
            assertThat(store.listRequestedKeys()).isEmpty();
            fixture.runJoin(createKeys(10_000, 30_000));
            assertThat(store.listRequestedKeys()).hasSizeGreaterThan(10_000);
        }
    }

    private static LookupVersions createVersions(String... versionsByShard) {
        return new LookupVersions(Map.of("profiles", List.of(versionsByShard)));
    }

    private static QueryPlan createPlan() {
        PlanNode join = LookupFixture.createJoin(JoinType.LEFT, Type.BIGINT, LookupFixture.NAME_COLUMN);
        Fragment fragment = new Fragment(0, join, Fragment.Placement.ROOT, new Output.Gather(null), 1, null);
        return new QueryPlan(List.of(), List.of(), List.of(fragment, fragment), false, 1, 1);
    }
}
