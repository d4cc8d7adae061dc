package dev.zaffre.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class MemoryArbiterTest {
    private static final long MEGABYTE = 1 << 20;
    private static final Workload ANALYST = createWorkload("analyst", false, Long.MAX_VALUE);
    private static final Workload DASHBOARD = createWorkload("analyst", true, Long.MAX_VALUE);

    private final MemoryPool pool = new MemoryPool("worker.memory_limit", 100 * MEGABYTE);
    private final MemoryArbiter arbiter = new MemoryArbiter(pool);

    @Test
    void aQueryAboveItsShareSpillsWhileOneWithinItMayGrow() {
        QueryMemory large = openQuery(ANALYST, 62);
        QueryMemory small = openQuery(createWorkload("other", false, Long.MAX_VALUE), 0);
        assertThat(large.getContext().canGrow(2 * MEGABYTE)).isFalse();
        assertThat(small.getContext().canGrow(2 * MEGABYTE)).isTrue();
    }

    @Test
    void aFullPoolRejectsBatchQueriesAndRunsInteractiveOnesOfTheSameUser() {
        openQuery(ANALYST, 99);
        assertFailure(() -> arbiter.checkAdmission(ANALYST, 1), ErrorCode.BUSY, "worker.memory_limit");

        arbiter.checkAdmission(DASHBOARD, 2);
        QueryMemory dashboard = arbiter.openQuery(DASHBOARD, 2);
        dashboard.getContext().allocate(4 * MEGABYTE);
        assertThat(dashboard.getBlocker()).isNull();
        dashboard.close();
    }

    @Test
    void aGrownQueryWaitsUntilAnotherEnds() {
        QueryMemory first = openQuery(ANALYST, 45);
        CompletableFuture<?> blocker = openQuery(ANALYST, 40).getBlocker();
        assertThat(first.getBlocker()).isNull();
        assertThat(blocker).isNotDone();
        first.close();
        assertThat(blocker).isDone();
    }

    @Test
    void ofQueriesThatWaitForEachOtherTheOldestGoesOnToTheCeiling() {
        QueryMemory older = openQuery(ANALYST, 40);
        QueryMemory younger = openQuery(ANALYST, 42);
        younger.markEmitting();
        older.getContext().addExternalBytes(2 * MEGABYTE);
        CompletableFuture<?> youngerBlocker = younger.getBlocker();
        assertThat(older.getBlocker()).isNotDone();

        arbiter.resolveWaits();
        assertThat(older.getBlocker()).isNull();
        assertThat(youngerBlocker).isNotDone();
        assertFailure(() -> older.getContext().allocate(10 * MEGABYTE), ErrorCode.BUSY, "worker.memory_limit");

        older.close();
        assertThat(youngerBlocker).isDone();
        assertFailure(
                () -> younger.getContext().allocate(60 * MEGABYTE),
                ErrorCode.MEMORY_LIMIT_EXCEEDED,
                "worker.memory_limit");
    }

    @Test
    void aQueryThatIsNotRestartableTakesTheMemoryOfAnother() {
        try (QueryMemory older = openQuery(ANALYST, 60);
                QueryMemory delivering = openQuery(ANALYST, 15)) {
            assertThat(delivering.tryMarkDelivering()).isTrue();
            delivering.getContext().allocate(20 * MEGABYTE);
            assertThat(older.whenAborted()).isNotDone();

            delivering.getContext().allocate(20 * MEGABYTE);
            assertFailure(() -> assertThat(older.getBlocker()).isNull(), ErrorCode.BUSY, "worker.memory_limit");
        }
    }

    @Test
    void theYoungestPausedQueriesAreAbortedUntilTheOthersHaveRoom() {
        List<QueryMemory> queries =
                Stream.generate(() -> arbiter.openQuery(ANALYST, 1)).limit(10).toList();
        queries.forEach(query -> query.getContext().addExternalBytes(17 * MEGABYTE / 2));
        queries.forEach(query -> assertThat(query.getBlocker()).isNotDone());

        arbiter.resolveWaits();
        for (QueryMemory query : queries.subList(8, 10)) {
            assertFailure(() -> assertThat(query.getBlocker()).isNull(), ErrorCode.BUSY, "worker.memory_limit");
            query.close();
        }
        queries.subList(0, 8).forEach(query -> assertThat(query.getBlocker()).isNull());
    }

    @Test
    void anApplicationThatFillsThePoolLeavesRoomForAnotherOfTheSameUserAndClass() {
        Workload sort = new Workload(DASHBOARD.user(), "analysts", 1, Long.MAX_VALUE, 1, true, 0, 0);
        for (int index = 0; index < 30; index++) {
            openQuery(sort, 3);
        }
        assertFailure(() -> arbiter.checkAdmission(sort, 2), ErrorCode.BUSY, "worker.memory_limit");
        arbiter.checkAdmission(DASHBOARD, 2);
    }

    @Test
    void theOldestOverdueQueriesEnterAPoolThatYoungerOnesKeepFullAndLeaveRoomForSmallOnes() {
        for (int index = 0; index < 36; index++) {
            openQuery(createAgedWorkload(index, 0), 2);
        }
        assertFailure(() -> arbiter.checkAdmission(createAgedWorkload(50, 4), 4), ErrorCode.BUSY, "memory_limit");

        Workload overdue = createAgedWorkload(50, 20);
        arbiter.checkAdmission(overdue, 4);
        QueryMemory query = arbiter.openQuery(overdue, 4);
        query.getContext().allocate(6 * MEGABYTE);
        assertThat(query.getBlocker()).isNull();
        assertFailure(() -> query.getContext().allocate(17 * MEGABYTE), ErrorCode.BUSY, "memory_limit");
        arbiter.checkAdmission(createAgedWorkload(51, 0), 1);
    }

    @Test
    void anOverdueBatchQueryEntersAPoolThatInteractiveOnesFillButNeverTakesTheirReserve() {
        Workload overdue = ANALYST.withAge(1, 20_000_000_000L);
        QueryMemory batch = openQuery(ANALYST, 80);
        assertFailure(() -> arbiter.checkAdmission(overdue, 2), ErrorCode.BUSY, "memory_limit");
        batch.close();

        for (int index = 0; index < 36; index++) {
            openQuery(createAgedWorkload(index, 0), 2);
        }
        assertFailure(() -> arbiter.checkAdmission(ANALYST, 2), ErrorCode.BUSY, "memory_limit");
        arbiter.checkAdmission(overdue, 2);
    }

    @Test
    void anOverdueQueryWaitsWhileOlderOnesFillTheirShare() {
        openQuery(createAgedWorkload(100, 20), 24);
        for (int index = 0; index < 24; index++) {
            openQuery(createAgedWorkload(index, 0), 2);
        }

        assertFailure(() -> arbiter.checkAdmission(createAgedWorkload(50, 10), 4), ErrorCode.BUSY, "memory_limit");
        arbiter.checkAdmission(createAgedWorkload(50, 30), 4);
    }

    @Test
    void theLimitOfAResourceGroupBoundsOnlyItsUser() {
        Workload limited = createWorkload("limited", false, 20 * MEGABYTE);
        QueryMemory query = openQuery(limited, 17);
        assertThat(query.getContext().canGrow(0)).isFalse();
        assertFailure(() -> arbiter.checkAdmission(limited, 1), ErrorCode.BUSY, "resource group analysts");
        assertFailure(
                () -> query.getContext().allocate(4 * MEGABYTE),
                ErrorCode.MEMORY_LIMIT_EXCEEDED,
                "resource group analysts");
        assertThat(openQuery(ANALYST, 17).getContext().canGrow(0)).isTrue();
    }

    @Test
    void queriesWithIdleConsumersKeepNoOneOut() {
        for (int index = 0; index < 2_000; index++) {
            arbiter.checkAdmission(ANALYST, 8);
            arbiter.openQuery(ANALYST, 8).releaseMinimum();
        }
        assertThat(arbiter.getTaskCount()).isEqualTo(16_000);
    }

    @Property(tries = 20, seed = "1")
    void allocationsOfAllQueriesStayWithinTheLimit(@ForAll Random random) {
        List<QueryMemory> queries = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            if (queries.isEmpty() || random.nextInt(5) == 0) {
                queries.add(arbiter.openQuery(
                        createWorkload("user" + random.nextInt(3), random.nextBoolean(), Long.MAX_VALUE), 1));
            }
            QueryMemory query = queries.get(random.nextInt(queries.size()));
            try {
                if (query.getBlocker() == null) {
                    query.getContext().allocate(random.nextLong(1, 8 * MEGABYTE));
                    var _ = query.getBlocker();
                } else {
                    arbiter.resolveWaits();
                }
            } catch (ZaffreException e) {
                queries.remove(query);
                query.close();
            }
            assertThat(pool.getUsedBytes()).isLessThanOrEqualTo(pool.getLimit());
        }
        queries.forEach(QueryMemory::close);
        assertThat(pool.getUsedBytes()).isZero();
        pool.trim();
    }

    private QueryMemory openQuery(Workload workload, long usedMegabytes) {
        QueryMemory query = arbiter.openQuery(workload, 1);
        query.getContext().addExternalBytes(usedMegabytes * MEGABYTE);
        var _ = query.getBlocker();
        return query;
    }

    private static Workload createAgedWorkload(int application, long ageSeconds) {
        return new Workload("analyst", "analysts", 1, Long.MAX_VALUE, application, true, 0, -ageSeconds * 1_000_000)
                .withAge(1, ageSeconds * 1_000_000_000);
    }

    private static Workload createWorkload(String user, boolean interactive, long memoryLimit) {
        return new Workload(user, "analysts", 1, memoryLimit, 0, interactive, 0, 0);
    }

    static void assertFailure(Runnable action, ErrorCode expectedCode, String expectedText) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        ZaffreException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode))
                .hasMessageContaining(expectedText);
    }
}
