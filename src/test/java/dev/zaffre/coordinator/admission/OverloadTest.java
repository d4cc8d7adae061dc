package dev.zaffre.coordinator.admission;

import static dev.zaffre.coordinator.admission.Owners.createOwner;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SimulatedClock;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the queues against simulated workers that complete attempts at a given rate. */
class OverloadTest {
    private static final int WORKER_COUNT = 3;
    private static final Duration STEP = Duration.ofMillis(1);

    private final SimulatedClock clock = new SimulatedClock();
    private final ClassQueues queues = ClassQueues.createInteractive(clock, 80, Duration.ofMinutes(1));
    private final Random random = new Random(1);
    private final Queue<Permit> runningPermits = new ArrayDeque<>();
    private final List<Long> responseMillis = new ArrayList<>();
    private Duration fixedLatency = Duration.ofMillis(10);
    private List<Double> costsByApplication = List.of(1.0, 1.0, 1.0, 1.0);
    private int refusedCount;

    @ParameterizedTest
    @ValueSource(ints = {200, 800})
    void threeTimesTheCapacityKeepsTheWorkersBusyAndTheAdmittedQueriesFast(int capacity) {
        runLoad(20, 0.5 * capacity, capacity);
        assertThat(refusedCount).isZero();
        responseMillis.clear();

        runLoad(60, 3 * capacity, capacity);

        assertThat(responseMillis.size()).isGreaterThan(57 * capacity);
        assertThat(responseMillis.stream().sorted().toList().get(responseMillis.size() * 99 / 100))
                .isLessThan(1000);
        runLoad(3, 0.5 * capacity, capacity);
        refusedCount = 0;
        runLoad(10, 0.5 * capacity, capacity);
        assertThat(refusedCount).isZero();
    }

    @Test
    void anOverloadKeepsTheAdmittedQueriesOfAnExpensiveApplicationFast() {
        costsByApplication = List.of(0.2, 0.2, 0.6, 3.0);
        runLoad(20, 400, 800);
        responseMillis.clear();

        runLoad(60, 2400, 800);

        assertThat(responseMillis.size()).isGreaterThan(57 * 800);
        assertThat(responseMillis.stream().sorted().toList().get(responseMillis.size() * 99 / 100))
                .isLessThan(1000);
    }

    @Test
    void queriesThatWaitForAnImageAreRefusedOnlyAfterTheWholeLimitAndDelayNoOthers() {
        List<Backlog.Entry> imageWaits = new ArrayList<>();
        QueryOwner owner = createOwner("ann", 9);
        for (int second = 0; second < 15; second++) {
            queues.checkCapacity(owner, WORKER_COUNT);
            Stream.generate(() -> queues.addBlockedQuery(owner)).limit(40).forEach(imageWaits::add);
            runLoad(1, 40, 400);
        }
        runLoad(1, 40, 400);

        assertThat(refusedCount).isZero();
        assertThat(responseMillis).allMatch(millis -> millis < 100);
        assertThat(countBatchPermits()).isEqualTo(4);
        assertThatThrownBy(() -> queues.checkCapacity(owner, WORKER_COUNT))
                .hasMessageContaining("the image of a table");
        imageWaits.forEach(Backlog.Entry::close);
        queues.checkCapacity(owner, WORKER_COUNT);
    }

    @Test
    void anOverloadWithoutAnEarlierLoadEndsItsBacklog() {
        runLoad(30, 600, 200);
        responseMillis.clear();

        runLoad(10, 600, 200);

        assertThat(responseMillis).hasSizeGreaterThan(1900).allMatch(millis -> millis < 1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void slowStatementsDeferNoUnrelatedOneUpToALimit(int application) {
        // Ad hoc statements of one user, or one repeated statement of each user.
        for (int index = 0; index <= Backlog.MIN_UNRELATED_COUNT; index++) {
            QueryOwner owner = createOwner("user" + index * application, application);
            queues.checkCapacity(owner, WORKER_COUNT);

            assertThat(queues.requestAdmission(owner, Duration.ZERO)
                            .whenAdmitted(queues::createRefusal)
                            .isDone())
                    .as("the admission of statement %d", index)
                    .isEqualTo(index < Backlog.MIN_UNRELATED_COUNT);
            clock.advanceTime(Duration.ofMillis(50));
        }
    }

    @Test
    void aSlowStartAStallAndABurstRefuseNothing() {
        runLoad(3, 80, 20);
        runLoad(20, 80, 400);
        runLoad(3, 80, 0);
        runLoad(20, 80, 400);
        Stream.generate(() -> createOwner("ann", 1)).limit(2000).forEach(this::submitQuery);
        runLoad(20, 80, 400);

        assertThat(refusedCount).isZero();
    }

    @Test
    void queriesThatAreSlowByThemselvesAreNoOverload() {
        fixedLatency = Duration.ofSeconds(1);

        runLoad(60, 50, 1000);
        runLoad(60, 100, 1000);

        assertThat(refusedCount).isZero();
    }

    @Test
    void anOverloadRefusesNeitherOtherUsersNorSmallApplications() {
        runLoad(20, 400, 800);
        runLoad(5, 2400, 800);
        assertThat(refusedCount).isPositive();
        Stream.generate(() -> createOwner("ann", 1)).limit(500).forEach(this::submitQuery);
        refusedCount = 0;

        for (int index = 0; index < 10; index++) {
            submitQuery(createOwner("bob", 1));
            submitQuery(createOwner("ann", 9));
        }

        assertThat(refusedCount).isZero();
    }

    @Test
    void theBatchLoadRisesOnceInteractiveQueriesKeepUp() {
        assertThat(countBatchPermits()).isEqualTo(64L);
        runLoad(3, 80, 20);
        assertThat(countBatchPermits()).isEqualTo(4);
        runLoad(5, 80, 400);
        assertThat(countBatchPermits()).isBetween(10L, 50L);
        runLoad(10, 80, 400);
        assertThat(countBatchPermits()).isEqualTo(64L);
        runLoad(2, 80, 0);
        assertThat(countBatchPermits()).isEqualTo(4);
    }

    @Test
    void aLargeClusterRunsMoreBatchQueriesUnlessAFewInteractiveOnesAreDelayed() {
        runLoad(30, 5, 400);
        assertThat(countBatchPermits(/* workerCount= */ 300)).isEqualTo(12);

        runLoad(3, 5, 0);
        assertThat(countBatchPermits(/* workerCount= */ 300)).isEqualTo(4);
    }

    @Test
    void batchQueriesThatAFaultHasDelayedDoNotWaitForThePermitsOfNewerOnes() {
        long submissionNanos = clock.getNanos();
        runLoad(25, 5, 0);
        ClassQueues batchQueues = queues.createBatch(4, Duration.ofMinutes(1));

        assertThat(countPermits(batchQueues, /* workerCount= */ 300, clock.getNanos()))
                .isEqualTo(4);
        assertThat(countPermits(batchQueues, /* workerCount= */ 300, submissionNanos))
                .isEqualTo(12);
    }

    @Test
    void aSaturatedPlannerKeepsAShortBacklog() {
        PlanningBacklog backlog = new PlanningBacklog(Configuration.DEFAULTS, clock);
        Queue<CompletableFuture<Boolean>> statements = new ArrayDeque<>();
        int maxSize = 0;
        // The planner takes one statement in each step, of which the last half gets three.
        for (int step = 0; step < 20_000; step++) {
            for (int count = step < 10_000 ? step % 2 : 3; count > 0; count--) {
                CompletableFuture<Boolean> start = new CompletableFuture<>();
                var _ = backlog.addStatement(createOwner("ann", 1 + random.nextInt(4)), start)
                        .thenRun(() -> statements.add(start))
                        .exceptionally(this::countRefusal);
            }
            maxSize = Math.max(maxSize, statements.size());
            Stream.ofNullable(statements.poll()).forEach(start -> start.complete(true));
            clock.advanceTime(STEP);
        }

        assertThat(maxSize).isLessThan(1000);
        assertThat(refusedCount).isBetween(19_000, 20_000);
    }

    @Test
    void aBacklogOfThePlannerEndsAtItsLimitButAFewStatementsKeepWaiting() {
        PlanningBacklog backlog = new PlanningBacklog(Configuration.DEFAULTS, clock);
        List<CompletableFuture<Boolean>> statements =
                Stream.generate(CompletableFuture<Boolean>::new).limit(100).toList();
        assertThat(statements)
                .allMatch(start ->
                        backlog.addStatement(createOwner("ann", 1), start).isDone());

        clock.advanceTime(Duration.ofSeconds(9));
        assertThat(statements).noneMatch(CompletableFuture::isDone);
        clock.advanceTime(Duration.ofSeconds(2));
        assertThat(statements).filteredOn(start -> !start.isDone()).hasSize(Backlog.MIN_COUNT - 1);
    }

    private long countBatchPermits() {
        return countBatchPermits(WORKER_COUNT);
    }

    private long countBatchPermits(int workerCount) {
        return countPermits(queues.createBatch(4, Duration.ofMinutes(1)), workerCount, clock.getNanos());
    }

    private static long countPermits(ClassQueues batchQueues, int workerCount, long waitStartNanos) {
        return Stream.generate(() -> batchQueues.requestPermit(createOwner("ann", 0), 1, workerCount, waitStartNanos))
                .limit(100)
                .filter(permit -> permit.whenGranted().isDone())
                .count();
    }

    private void runLoad(double seconds, double arrivalRate, double capacity) {
        for (int step = 0; step < 1000 * seconds; step++) {
            for (int count = (int) (arrivalRate / 1000 + random.nextDouble()); count > 0; count--) {
                submitQuery(createOwner("ann", 1 + random.nextInt(4)));
            }
            for (int count = (int) (capacity / 1000 + random.nextDouble());
                    count > 0 && !runningPermits.isEmpty();
                    count--) {
                clock.schedule(fixedLatency, runningPermits.remove()::close);
            }
            clock.advanceTime(STEP);
        }
    }

    private void submitQuery(QueryOwner owner) {
        try {
            queues.checkCapacity(owner, WORKER_COUNT);
        } catch (ZaffreException _) {
            refusedCount++;
            return;
        }
        long submissionNanos = clock.getNanos();
        Backlog.Entry entry = queues.requestAdmission(owner, Duration.ZERO);
        var _ = entry.whenAdmitted(queues::createRefusal)
                .thenRun(() -> runQuery(owner, entry, submissionNanos))
                .exceptionally(this::countRefusal);
    }

    private @Nullable Void countRefusal(Throwable failure) {
        assertThat(ZaffreException.from(failure).getCode()).isEqualTo(ErrorCode.BUSY);
        refusedCount++;
        return null;
    }

    private void runQuery(QueryOwner owner, Backlog.Entry entry, long submissionNanos) {
        double cost = costsByApplication.get((owner.application() - 1) % costsByApplication.size());
        Permit start = queues.requestStartPermit(owner, cost);
        var _ = start.whenGranted()
                .thenRun(() -> clock.execute(() -> {
                    Permit permit = queues.requestPermit(owner, cost, WORKER_COUNT, submissionNanos);
                    var _ = permit.whenGranted()
                            .thenRun(() -> runningPermits.add(permit))
                            .thenRun(start::close);
                    var _ = permit.whenReleased()
                            .thenRun(entry::complete)
                            .thenRun(() -> responseMillis.add(
                                    clock.getTimeSince(submissionNanos).toMillis()));
                }));
    }
}
