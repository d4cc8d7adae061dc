package dev.zaffre.coordinator.stage;

import static dev.zaffre.coordinator.stage.ControlSimulation.RACK_COUNT;
import static dev.zaffre.coordinator.stage.ControlSimulation.WORKER_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.coordinator.stage.ControlSimulation.Result;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are simulated. {@code -Dsimulation.seed_count} repeats each scenario with further seeds. */
@Tag("slow")
class ControlSimulationTest {
    private static final int DASHBOARD_MILLIS = 20;
    private static final int BATCH_MILLIS = 3_000;
    private static final Duration LOAD_TIME = Duration.ofSeconds(14);
    private static final Duration MAX_STALL = Duration.ofSeconds(2);

    private enum Fault {
        KILL,
        PAUSE,
        FULL_DISK,
        RACK,
        STAGGERED_RACK,
        STAGGERED_RACK_PAUSE
    }

    private record Results(List<Result> dashboards, List<Result> batches) {}

    static Stream<Arguments> listFaults() {
        return listSeeds().boxed().flatMap(seed -> Stream.of(Fault.values()).map(fault -> Arguments.of(fault, seed)));
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("simulation.seed_count", 1));
    }

    @ParameterizedTest
    @MethodSource("listFaults")
    void aFaultThatLeavesReplicasFailsNoQueryAndStallsNoDashboard(Fault fault, int seed) throws IOException {
        Results results = runLoad(fault, seed);

        assertThat(results.dashboards())
                .allMatch(
                        result -> result.error() == null && result.elapsedTime().compareTo(MAX_STALL) < 0);
        assertThat(results.batches()).allMatch(result -> result.error() == null && result.retryCount() <= 3);
    }

    @Test
    void aSeedFixesTheWholeRun() throws IOException {
        assertThat(runLoad(Fault.STAGGERED_RACK, 7)).isEqualTo(runLoad(Fault.STAGGERED_RACK, 7));
    }

    @ParameterizedTest
    @ValueSource(ints = {12, 60})
    void queriesOfLostFilesWaitForTheirReturnOrFailWithinThirtySeconds(int outageSeconds) throws IOException {
        try (ControlSimulation simulation = new ControlSimulation(1)) {
            // More than a coordinator runs at a time, so that some only queue.
            List<CompletableFuture<Result>> affected = IntStream.range(0, 12)
                    .mapToObj(_ -> simulation.submitQuery(0, 500, /* isBatch= */ true))
                    .toList();
            simulation.clock.advanceTime(Duration.ofMillis(100));
            simulation.getWorker(10).node.kill();
            simulation.getWorker(11).node.kill();
            simulation.clock.schedule(Duration.ofSeconds(outageSeconds), () -> simulation.startWorker(11));
            CompletableFuture<Result> unaffected = simulation.submitQuery(500, DASHBOARD_MILLIS, /* isBatch= */ false);

            simulation.clock.advanceTime(Duration.ofSeconds(30));

            assertThat(unaffected.resultNow().error()).isNull();
            assertThat(affected).map(CompletableFuture::resultNow).allSatisfy(result -> {
                assertThat(result.error()).isEqualTo(outageSeconds < 16 ? null : ErrorCode.DATA_UNAVAILABLE);
                assertThat(result.elapsedTime()).isGreaterThan(Duration.ofSeconds(10));
            });
        }
    }

    @Test
    void aWorkerWhoseFaultHasEndedReplacesItsFaultyReplica() throws IOException {
        try (ControlSimulation simulation = new ControlSimulation(1)) {
            simulation.getWorker(5).fault = ErrorCode.DISK_FULL;
            CompletableFuture<Result> query = simulation.submitQuery(0, 1_000, /* isBatch= */ true);
            simulation.clock.advanceTime(Duration.ofMillis(1_500));
            simulation.getWorker(5).fault = null;
            simulation.getWorker(6).fault = ErrorCode.DISK_FULL;

            simulation.clock.advanceTime(Duration.ofSeconds(3));

            assertThat(query.resultNow().error()).isNull();
            assertThat(query.resultNow().retryCount()).isEqualTo(2);
        }
    }

    @Test
    void aRetryAvoidsTheOneWorkerThatRejectsIt() throws IOException {
        try (ControlSimulation simulation = new ControlSimulation(1)) {
            simulation.getWorker(5).fault = ErrorCode.BUSY;
            CompletableFuture<Result> query = simulation.submitQuery(0, 100, /* isBatch= */ true);
            simulation.clock.advanceTime(Duration.ofSeconds(1));

            assertThat(query.resultNow().error()).isNull();
            assertThat(query.resultNow().retryCount()).isOne();
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "false, 12", "true, 12"})
    void aQueryThatCrashesWorkersEndsAtMostThreeIfTheyRestart(boolean isBatch, int restartSeconds) throws IOException {
        try (ControlSimulation simulation = new ControlSimulation(1)) {
            simulation.restartDelay = Duration.ofSeconds(restartSeconds);

            assertCrashingQueryEndsAtMostThreeWorkers(simulation, isBatch);
        }
    }

    @Test
    void aQueryThatCrashesWorkersEndsAtMostThreeIfNoneRestarts() throws IOException {
        try (ControlSimulation simulation = new ControlSimulation(1)) {
            simulation.restartDelay = Duration.ofHours(1);

            assertCrashingQueryEndsAtMostThreeWorkers(simulation, /* isBatch= */ true);
        }
    }

    private static void assertCrashingQueryEndsAtMostThreeWorkers(ControlSimulation simulation, boolean isBatch) {
        CompletableFuture<Result> crashing = simulation.submitQuery(0, ControlSimulation.CRASHING_SCAN_MILLIS, isBatch);
        CompletableFuture<Result> other = simulation.submitQuery(0, BATCH_MILLIS, /* isBatch= */ true);

        simulation.clock.advanceTime(Duration.ofSeconds(30));

        assertThat(simulation.crashedAttemptIds).hasSizeBetween(2, 3);
        assertThat(crashing.resultNow().error()).isEqualTo(ErrorCode.WORKER_LOST);
        assertThat(other.resultNow().error()).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {12, 60})
    void queriesThatNeedABrokenLinkWaitForItOrFailWithinThirtySeconds(int outageSeconds) throws IOException {
        try (ControlSimulation simulation = new ControlSimulation(1)) {
            // That leaves the only copies of two files at the ends of the link.
            simulation.getWorker(4).node.kill();
            simulation.getWorker(11).node.kill();
            breakLink(simulation, 5, 10, Duration.ofSeconds(outageSeconds));
            // More than a coordinator runs at a time, so that some only queue.
            List<CompletableFuture<Result>> affected = IntStream.range(0, 12)
                    .mapToObj(_ -> simulation.submitQuery(0, 100, /* isBatch= */ true))
                    .toList();

            simulation.clock.advanceTime(Duration.ofSeconds(25));
            CompletableFuture<Result> unaffected = simulation.submitQuery(8, DASHBOARD_MILLIS, /* isBatch= */ false);
            simulation.clock.advanceTime(Duration.ofSeconds(5));

            assertThat(unaffected.resultNow().error()).isNull();
            assertThat(affected).map(CompletableFuture::resultNow).allSatisfy(result -> {
                assertThat(result.error()).isEqualTo(outageSeconds < 16 ? null : ErrorCode.WORKER_LOST);
                assertThat(result.elapsedTime()).isGreaterThan(Duration.ofSeconds(outageSeconds < 16 ? 10 : 16));
            });
        }
    }

    @Test
    void aLinkThatHasLongBeenBrokenFailsNoQueryThatCanAvoidIt() throws IOException {
        try (ControlSimulation simulation = new ControlSimulation(1)) {
            breakLink(simulation, 5, 10, Duration.ofHours(1));
            CompletableFuture<Result> first = simulation.submitQuery(0, 100, /* isBatch= */ true);
            simulation.clock.advanceTime(Duration.ofSeconds(3));
            // The last of these wait for their permits for longer than the limit of a broken link.
            List<CompletableFuture<Result>> later = IntStream.range(0, 12)
                    .mapToObj(_ -> simulation.submitQuery(0, 9_000, /* isBatch= */ true))
                    .toList();

            simulation.clock.advanceTime(Duration.ofSeconds(30));

            assertThat(first.resultNow().error()).isNull();
            assertThat(first.resultNow().retryCount()).isOne();
            assertThat(later)
                    .allMatch(query -> query.resultNow().error() == null
                            && query.resultNow().retryCount() == 0);
        }
    }

    @Test
    void aQueryReturnsToAWorkerOfAnEarlierFaultInsteadOfNeedingABrokenLink() throws IOException {
        try (ControlSimulation simulation = new ControlSimulation(1)) {
            simulation.getWorker(11).node.kill();
            simulation.getWorker(4).fault = ErrorCode.DISK_FULL;
            CompletableFuture<Result> query = simulation.submitQuery(0, 1_000, /* isBatch= */ true);
            simulation.clock.advanceTime(Duration.ofMillis(1_500));
            simulation.getWorker(4).fault = null;
            breakLink(simulation, 5, 10, Duration.ofHours(1));

            simulation.clock.advanceTime(Duration.ofSeconds(15));

            assertThat(query.resultNow().error()).isNull();
        }
    }

    private static void breakLink(ControlSimulation simulation, int firstNumber, int secondNumber, Duration duration) {
        SimulatedWorker first = simulation.getWorker(firstNumber);
        SimulatedWorker second = simulation.getWorker(secondNumber);
        first.unreachablePeer = second;
        second.unreachablePeer = first;
        simulation.clock.schedule(duration, () -> {
            first.unreachablePeer = null;
            second.unreachablePeer = null;
        });
    }

    @Test
    void mostQueriesScanOnlyTwiceInAnOutageOfTheLookupStore() throws IOException {
        try (ControlSimulation simulation = new ControlSimulation(1)) {
            IntStream.range(0, WORKER_COUNT)
                    .forEach(number -> simulation.getWorker(number).fault = ErrorCode.LOOKUP_FAILED);
            List<CompletableFuture<Result>> queries = new ArrayList<>();
            for (int count = 0; count < 100; count++) {
                queries.add(simulation.submitQuery(950, DASHBOARD_MILLIS, /* isBatch= */ false));
                simulation.clock.advanceTime(Duration.ofMillis(50));
            }

            simulation.clock.advanceTime(Duration.ofSeconds(15));

            List<Result> results =
                    queries.stream().map(CompletableFuture::resultNow).toList();
            assertThat(results)
                    .allMatch(result -> result.error() == ErrorCode.LOOKUP_FAILED
                            && result.elapsedTime().toSeconds() == 11);
            assertThat(results.stream().mapToInt(Result::retryCount).sum()).isLessThan(125);
        }
    }

    @Test
    void theMessagesOfAQueryFollowTheFanInAndNotTheWorkers() throws IOException {
        try (ControlSimulation simulation = new ControlSimulation(1)) {
            // No heartbeat is due in this time.
            simulation.clock.advanceTime(Duration.ofMillis(300));
            long initialCount = simulation.coordinator.getSentMessageCount();

            CompletableFuture<Result> query = simulation.submitQuery(0, DASHBOARD_MILLIS, /* isBatch= */ true);
            simulation.clock.advanceTime(Duration.ofMillis(100));

            assertThat(query.resultNow().error()).isNull();
            assertThat(simulation.areWorkersIdle()).isTrue();
            assertThat(simulation.coordinator.getSentMessageCount() - initialCount)
                    .isEqualTo(2 * 32);
        }
    }

    private static Results runLoad(Fault fault, int seed) throws IOException {
        Random random = new Random(seed);
        try (ControlSimulation simulation = new ControlSimulation(seed)) {
            scheduleFault(simulation, fault, random);
            List<CompletableFuture<Result>> dashboards = new ArrayList<>();
            List<CompletableFuture<Result>> batches = new ArrayList<>();
            for (long startNanos = simulation.clock.getNanos();
                    simulation.clock.getTimeSince(startNanos).compareTo(LOAD_TIME) < 0; ) {
                if (dashboards.size() % 7 == 0) {
                    batches.add(simulation.submitQuery(0, BATCH_MILLIS, /* isBatch= */ true));
                }
                dashboards.add(simulation.submitQuery(
                        random.nextBoolean() ? 0 : random.nextInt(WORKER_COUNT),
                        DASHBOARD_MILLIS,
                        /* isBatch= */ false));
                simulation.clock.advanceTime(Duration.ofMillis(random.nextInt(1_000)));
            }
            simulation.clock.advanceTime(Duration.ofSeconds(7));
            assertThat(simulation.areWorkersIdle()).isTrue();
            return new Results(
                    dashboards.stream().map(CompletableFuture::resultNow).toList(),
                    batches.stream().map(CompletableFuture::resultNow).toList());
        }
    }

    private static void scheduleFault(ControlSimulation simulation, Fault fault, Random random) {
        int firstNumber = random.nextInt(RACK_COUNT);
        int workerCount = switch (fault) {
            case KILL, PAUSE, FULL_DISK -> 1;
            case RACK, STAGGERED_RACK, STAGGERED_RACK_PAUSE -> WORKER_COUNT / RACK_COUNT;
        };
        for (int index = 0; index < workerCount; index++) {
            SimulatedWorker worker = simulation.getWorker(firstNumber + index * RACK_COUNT);
            Duration delay =
                    Duration.ofMillis(2_000 + (fault == Fault.RACK || index == 0 ? 0 : random.nextInt(12_000)));
            simulation.clock.schedule(delay, () -> {
                switch (fault) {
                    case PAUSE, STAGGERED_RACK_PAUSE ->
                        worker.node.pause(LOAD_TIME.plusSeconds(1).minus(delay));
                    case FULL_DISK -> worker.fault = ErrorCode.DISK_FULL;
                    default -> worker.node.kill();
                }
            });
        }
    }
}
