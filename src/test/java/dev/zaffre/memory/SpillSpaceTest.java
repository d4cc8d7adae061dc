package dev.zaffre.memory;

import static dev.zaffre.memory.MemoryArbiterTest.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Workload;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.SmallDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillSpaceTest {
    private final SpillSpace space = new SpillSpace(Path.of("."), "execution.spill_limit", 1_000);
    private final MemoryArbiter arbiter = new MemoryArbiter(new MemoryPool("worker.memory_limit", 100));

    @Test
    void onlyAQueryThatAloneExceedsTheLimitFailsForGood() {
        SpillSpace.Account first = createAccount("user");
        first.reserveBytes(600);
        assertFailure(() -> createAccount("user").reserveBytes(500), ErrorCode.BUSY, "execution.spill_limit");
        assertFailure(() -> first.reserveBytes(500), ErrorCode.MEMORY_LIMIT_EXCEEDED, "execution.spill_limit");
        first.releaseBytes(600);
        assertThat(space.getUsedBytes()).isZero();
    }

    @Test
    void aQueryThatJustFitsAloneWaitsForOthers() {
        createAccount("user").reserveBytes(100);
        assertFailure(() -> createAccount("user").reserveBytes(880), ErrorCode.BUSY, "execution.spill_limit");
    }

    @Test
    void aRepeatableSortThatEmitsRowsMayUseTheWholeLimit() {
        QueryMemory query = arbiter.openQuery(Workload.SYSTEM, 1);
        query.markEmitting();
        space.createAccount(query).reserveBytes(990);
        assertThat(space.getUsedBytes()).isEqualTo(990);
    }

    @Test
    void oneUserCannotTakeAllTheSpace() {
        createAccount("heavy").reserveBytes(900);
        assertFailure(() -> createAccount("heavy").reserveBytes(50), ErrorCode.BUSY, "execution.spill_limit");
        SpillSpace.Account light = createAccount("light");
        assertThat(light.hasRoomFor(50)).isFalse();
        light.reserveBytes(50);
        assertThat(space.getUsedBytes()).isEqualTo(950);
    }

    @Test
    void aQueryTakesTheSpaceOfTheYoungestButNotOfOlderOnes() {
        QueryMemory youngest = openQuery("user", 3);
        QueryMemory middle = openQuery("user", 2);
        space.createAccount(youngest).reserveBytes(400);
        space.createAccount(middle).reserveBytes(400);
        assertFailure(() -> space.createAccount(youngest).reserveBytes(300), ErrorCode.BUSY, "execution.spill_limit");

        space.createAccount(openQuery("user", 1)).reserveBytes(300);

        assertFailure(() -> assertThat(youngest.getBlocker()).isNull(), ErrorCode.BUSY, "execution.spill_limit");
        assertThat(middle.whenAborted()).isNotDone();
    }

    @Test
    void aQueryThatDeliversRowsTakesTheSpaceOfAnOlderOneAndKeepsItsOwn() {
        QueryMemory older = openQuery("user", 1);
        QueryMemory delivering = openQuery("user", 2);
        assertThat(delivering.tryMarkDelivering()).isTrue();
        space.createAccount(older).reserveBytes(450);
        space.createAccount(delivering).reserveBytes(450);
        assertFailure(() -> space.createAccount(older).reserveBytes(200), ErrorCode.BUSY, "execution.spill_limit");

        space.createAccount(delivering).reserveBytes(200);

        assertThat(older.whenAborted()).isDone();
        assertThat(delivering.whenAborted()).isNotDone();
    }

    @Test
    void queriesThatDeliverRowsDoNotFailEachOther() {
        SpillSpace.Account first = createAccount("user");
        SpillSpace.Account second = createAccount("user");
        assertThat(first.tryMarkDelivering(Long.MAX_VALUE)).isTrue();
        assertThat(second.tryMarkDelivering(Long.MAX_VALUE)).isFalse();
        first.reserveBytes(600);
        first.recordGrowthEnd();
        assertThat(second.tryMarkDelivering(Long.MAX_VALUE)).isFalse();

        first.releaseBytes(600);

        assertThat(second.tryMarkDelivering(Long.MAX_VALUE)).isTrue();
        second.reserveBytes(600);
        assertThat(space.getUsedBytes()).isEqualTo(600);
    }

    @Test
    void completeResultsLeaveAGrowingOneTheSpaceThatItWouldHaveAlone() {
        SpillSpace.Account growing = createAccount("user");
        SpillSpace.Account small = createAccount("user");
        SpillSpace.Account large = createAccount("user");
        small.reserveBytes(60);
        large.reserveBytes(60);
        assertThat(growing.tryMarkDelivering(Long.MAX_VALUE)).isTrue();
        assertThat(small.tryMarkDelivering(/* growthBytes= */ 0)).isTrue();

        assertThat(large.tryMarkDelivering(/* growthBytes= */ 0)).isFalse();
        assertThat(small.tryReserveSpareBytes(60)).isFalse();
        growing.reserveBytes(900);
        assertFailure(() -> growing.reserveBytes(50), ErrorCode.MEMORY_LIMIT_EXCEEDED, "execution.spill_limit");
    }

    @Test
    void resultsDoNotWaitForEachOtherOnAFullDisk(@TempDir Path directory) throws IOException {
        try (SmallDisk disk = new SmallDisk(directory, "size=1m")) {
            disk.fillSpace(0);
            SpillSpace fullSpace = new SpillSpace(disk.getPath(), "execution.spill_limit", 1_000);

            for (int index = 0; index < 2; index++) {
                assertThat(fullSpace.createAccount(openQuery("user", index)).tryMarkDelivering(Long.MAX_VALUE))
                        .isTrue();
            }
        }
    }

    @Test
    void boundedClaimsShareTheSpace() {
        SpillSpace.Account first = createAccount("user");
        SpillSpace.Account second = createAccount("user");
        SpillSpace.Account third = createAccount("user");
        assertThat(first.tryMarkDelivering(/* growthBytes= */ 400)).isTrue();
        assertThat(second.tryMarkDelivering(/* growthBytes= */ 400)).isTrue();
        assertThat(third.hasRoomForGrowth(100)).isTrue();
        assertThat(third.hasRoomForGrowth(101)).isFalse();
        assertThat(third.tryMarkDelivering(/* growthBytes= */ 400)).isFalse();

        first.recordGrowthEnd();

        assertThat(third.hasRoomForGrowth(101)).isTrue();
    }

    @Test
    void aClaimShrinksOnceTheGrowthIsKnown() {
        SpillSpace.Account first = createAccount("user");
        SpillSpace.Account second = createAccount("user");
        assertThat(first.tryMarkDelivering(Long.MAX_VALUE)).isTrue();
        assertThat(second.tryMarkDelivering(/* growthBytes= */ 400)).isFalse();

        first.reduceClaim(/* growthBytes= */ 400);

        assertThat(second.tryMarkDelivering(/* growthBytes= */ 400)).isTrue();
    }

    @Test
    void growthBeyondTheSpillSpaceIsClaimedInMemoryAtTheCostOfRestartableQueries() {
        MemoryArbiter largeArbiter = new MemoryArbiter(new MemoryPool("worker.memory_limit", 100 << 20));
        try (QueryMemory first = largeArbiter.openQuery(Workload.SYSTEM, 1);
                QueryMemory second = largeArbiter.openQuery(Workload.SYSTEM, 1);
                QueryMemory third = largeArbiter.openQuery(Workload.SYSTEM, 1);
                QueryMemory restartable = largeArbiter.openQuery(Workload.SYSTEM, 1)) {
            restartable.getContext().addExternalBytes(89 << 20);
            assertThat(space.createAccount(first).tryMarkDelivering(14 << 20)).isTrue();
            assertThat(space.createAccount(second).tryMarkDelivering(14 << 20)).isTrue();
            assertThat(space.createAccount(third).hasRoomForGrowth(14 << 20)).isFalse();

            assertThat(first.getContext().canGrow(15 << 20)).isFalse();
            assertThat(first.getContext().canGrow(12 << 20)).isTrue();
            first.reserveSharedBytes("partition", 12 << 20);
            assertThat(restartable.isAborted()).isTrue();

            space.createAccount(first).recordGrowthEnd();
            assertThat(space.createAccount(third).hasRoomForGrowth(14 << 20)).isTrue();
        }
    }

    @Test
    void aQueryThatLacksTheMemoryOfDeliveringOnesWaitsForThem() {
        SpillSpace.Account account = createAccount("user");
        try (QueryMemory delivering = openQuery("user", 0)) {
            delivering.getContext().addExternalBytes(101);
            assertFailure(() -> account.reserveBytes(1_001), ErrorCode.MEMORY_LIMIT_EXCEEDED, "execution.spill_limit");
            assertThat(space.createAccount(delivering).tryMarkDelivering(/* growthBytes= */ 0))
                    .isTrue();

            assertFailure(() -> account.reserveBytes(1_001), ErrorCode.BUSY, "execution.spill_limit");

            account.setBuffersOutput(true);
            assertFailure(() -> account.reserveBytes(1_001), ErrorCode.MEMORY_LIMIT_EXCEEDED, "execution.spill_limit");
            account.setBuffersOutput(false);
        }
        assertFailure(() -> account.reserveBytes(1_001), ErrorCode.MEMORY_LIMIT_EXCEEDED, "execution.spill_limit");
    }

    @Test
    void aDeliveringQueryLeavesTheMemoryThatAnotherHasClaimed() {
        MemoryArbiter largeArbiter = new MemoryArbiter(new MemoryPool("worker.memory_limit", 100 << 20));
        try (QueryMemory claiming = largeArbiter.openQuery(Workload.SYSTEM, 1);
                QueryMemory other = largeArbiter.openQuery(Workload.SYSTEM, 1)) {
            assertThat(space.createAccount(claiming).tryMarkDelivering(25 << 20))
                    .isTrue();
            assertThat(other.getContext().canGrow(50 << 20)).isTrue();

            assertThat(other.tryMarkDelivering()).isTrue();

            assertThat(other.getContext().canGrow(50 << 20)).isFalse();
        }
    }

    @Test
    void resultsAreReadAheadOneAtATimeAndUpToHalfOfTheLimit() {
        SpillSpace.Account first = createAccount("user");
        SpillSpace.Account second = createAccount("user");
        assertThat(first.getReadAheadBlocker()).isNull();
        CompletableFuture<?> blocker = second.getReadAheadBlocker();
        assertThat(blocker).isNotDone();

        first.recordGrowthEnd();

        assertThat(blocker).isDone();
        assertThat(second.getReadAheadBlocker()).isNull();
        assertThat(second.tryReserveSpareBytes(501)).isTrue();
        assertThat(second.getReadAheadBlocker()).isNotDone();
    }

    @Test
    void aPreemptedQueryCannotStartToDeliver() {
        QueryMemory younger = openQuery("user", 2);
        space.createAccount(younger).reserveBytes(600);
        space.createAccount(openQuery("user", 1)).reserveBytes(600);

        assertThat(younger.tryMarkDelivering()).isFalse();
    }

    @Test
    void ageGivesNoClaimToTheSpaceOfAUserWhoHoldsLess() {
        SpillSpace.Account heavy = space.createAccount(openQuery("heavy", 1));
        heavy.reserveBytes(600);
        space.createAccount(openQuery("light", 2)).reserveBytes(300);
        assertFailure(() -> heavy.reserveBytes(100), ErrorCode.BUSY, "execution.spill_limit");
    }

    @Test
    void aDiskIsFullOnlyIfTheFilesOfOtherQueriesWouldNotMakeRoom() {
        SpillSpace unlimitedSpace = new SpillSpace(Path.of("."), "execution.spill_limit", Long.MAX_VALUE);
        long diskSize = Path.of(".").toFile().getTotalSpace();
        SpillSpace.Account other = unlimitedSpace.createAccount(openQuery("user", 1));
        SpillSpace.Account account = unlimitedSpace.createAccount(openQuery("user", 2));

        other.reserveBytes(2 * diskSize);
        QueryRows.assertFailure(ErrorCode.BUSY, () -> account.checkDiskSpace(diskSize));

        other.releaseBytes(2 * diskSize);
        assertThatIOException().isThrownBy(() -> account.checkDiskSpace(diskSize));
    }

    private SpillSpace.Account createAccount(String user) {
        return space.createAccount(openQuery(user, 0));
    }

    private QueryMemory openQuery(String user, long submissionMicros) {
        return arbiter.openQuery(new Workload(user, "default", 1, Long.MAX_VALUE, 0, false, 0, submissionMicros), 1);
    }
}
