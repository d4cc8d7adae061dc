package dev.zaffre.coordinator.stage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.coordinator.stage.AdmissionSimulation.Application;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are simulated. {@code -Dsimulation.seed_count} repeats each scenario with further seeds. */
class AdmissionSimulationTest {
    private static final Application HEAVY = new Application("ann", 9, 0.3, Duration.ZERO);

    /** Three workers complete 500 of these a second. */
    private static final List<Application> DASHBOARDS = createDashboards(500, 10);

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("simulation.seed_count", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void aBurstOfAKnownStatementIsAdmittedUpToTheLimitAndRefusesNoDashboard(int seed) {
        AdmissionSimulation simulation = new AdmissionSimulation(seed, 1, 3);
        for (int count = 0; count < 30; count++) {
            simulation.submitQuery(HEAVY);
            simulation.runLoad(1, 40, DASHBOARDS);
        }

        for (int burst = 0; burst < 2; burst++) {
            simulation.clearResults();
            IntStream.range(0, 300).forEach(_ -> simulation.submitQuery(HEAVY));
            simulation.runLoad(30, 40, DASHBOARDS);

            assertThat(simulation.refusedApplicationIds)
                    .containsOnly(HEAVY.id())
                    .hasSizeBetween(240, 270);
            assertThat(simulation.computeResponseSeconds(1)).isLessThan(20);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void aBurstOfManyUsersIsAdmittedUpToTheLimit(int seed) {
        AdmissionSimulation simulation = new AdmissionSimulation(seed, 1, 3);
        List<Application> applications = IntStream.range(0, 300)
                .mapToObj(index -> new Application("user" + index, 1, 0.15, Duration.ZERO))
                .toList();
        simulation.runLoad(30, 2, applications);
        simulation.clearResults();

        applications.forEach(simulation::submitQuery);
        simulation.runLoad(50, 0, applications);

        assertThat(simulation.responses).hasSizeGreaterThan(80);
        assertThat(simulation.computeResponseSeconds(1)).isLessThan(20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void fourCoordinatorsKeepAnOverloadedClusterBusyAndItsQueriesFast(int seed) {
        checkOverload(seed, /* rate= */ 200);
        checkOverload(seed, /* rate= */ 450);
    }

    private static void checkOverload(int seed, int rate) {
        AdmissionSimulation simulation = new AdmissionSimulation(seed, 4, 300);
        List<Application> dashboards = createDashboards(150, 80);
        simulation.runLoad(60, 20, dashboards);
        simulation.runLoad(20, rate, dashboards);
        simulation.clearResults();

        simulation.runLoad(20, rate, dashboards);
        assertThat(simulation.responses).hasSizeGreaterThan(20 * 140);
        assertThat(simulation.computeResponseSeconds(0.99))
                .as("p99 at %d a second", rate)
                .isLessThan(1.3);

        simulation.runLoad(3, 20, dashboards);
        simulation.clearResults();
        simulation.runLoad(10, 80, dashboards);
        assertThat(simulation.refusedApplicationIds).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void aColdStartInWhichHalfOfTheDashboardsStallRefusesNone(int seed) {
        AdmissionSimulation simulation = new AdmissionSimulation(seed, 1, 3);
        simulation.speed = 0.15;
        simulation.runLoad(3, 80, DASHBOARDS);
        simulation.isStalled = id -> id % 2 == 0;
        simulation.runLoad(7, 80, DASHBOARDS);
        simulation.isStalled = _ -> false;
        for (; simulation.speed < 1; simulation.speed += 0.05) {
            simulation.runLoad(1, 80, DASHBOARDS);
        }

        assertThat(simulation.refusedApplicationIds).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void aClusterThatStaysSlowAnswersWithinThirtySeconds(int seed) {
        AdmissionSimulation simulation = new AdmissionSimulation(seed, 2, 6);
        simulation.speed = 0.04;
        simulation.runLoad(90, 40, DASHBOARDS);

        assertThat(simulation.responses).hasSizeGreaterThan(90 * 19);
        assertThat(simulation.computeResponseSeconds(1)).isLessThan(30);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void rejectedQueriesUseTheMemoryThatThereIsAndDelayNoOtherApplication(int seed) {
        AdmissionSimulation simulation = new AdmissionSimulation(seed, 1, 2);
        Application waiting = new Application("ann", 9, 0.001, Duration.ofSeconds(1));
        simulation.maxAttemptCount = 50;
        simulation.runLoad(60, 120, List.of(waiting, DASHBOARDS.getFirst()));

        assertThat(simulation.refusedApplicationIds).doesNotContain(1);
        assertThat(simulation.responses)
                .allMatch(response -> response.seconds() < (response.applicationId() == waiting.id() ? 20 : 0.1))
                .filteredOn(response -> response.applicationId() == waiting.id())
                .hasSizeGreaterThan(60 * 38);
        assertThat(simulation.rejectionCount).isLessThan(60 * 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 300})
    void aFixedPoolOfClientsIsNoOverload(int workerCount) {
        AdmissionSimulation simulation = new AdmissionSimulation(1, 1, workerCount);
        List<Application> dashboards = createDashboards(150, 5);
        int submittedCount = 0;
        for (int clientCount : List.of(2, 24, 60, 200)) {
            for (int step = 0; step < 1_000; step++) {
                while (submittedCount - simulation.responses.size() < clientCount) {
                    simulation.submitQuery(dashboards.get(submittedCount++ % dashboards.size()));
                }
                simulation.runLoad(0.008, 0, dashboards);
            }
        }

        assertThat(simulation.refusedApplicationIds).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"100, 0.3", "150, 1", "300, 0.3", "300, 2", "400, 0.1"})
    void aPoolWhoseClientsStartTogetherIsNoOverload(int clientCount, double startSeconds) {
        AdmissionSimulation simulation = new AdmissionSimulation(1, 1, 3);
        List<Application> dashboards = createDashboards(150, 5);
        simulation.runLoad(10, 15, dashboards);
        simulation.runLoad(1, 0, dashboards);
        simulation.clearResults();

        int submittedCount = 0;
        for (double seconds = 0; seconds < 20; seconds += 0.008) {
            while (submittedCount - simulation.responses.size() < clientCount * Math.min(1, seconds / startSeconds)) {
                simulation.submitQuery(dashboards.get(submittedCount++ % dashboards.size()));
            }
            simulation.runLoad(0.008, 0, dashboards);
        }

        assertThat(simulation.refusedApplicationIds).isEmpty();
        assertThat(simulation.responses).hasSizeGreaterThan(20 * 130);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void aBurstIsJudgedByItsOwnRate(int earlierCount) {
        AdmissionSimulation simulation = new AdmissionSimulation(1, 1, 3);
        Application remote = new Application("ann", 9, 0.005, Duration.ofMillis(200));
        for (int count = 0; count < earlierCount; count++) {
            simulation.submitQuery(remote);
            simulation.runLoad(0.3, 0, DASHBOARDS);
        }

        IntStream.range(0, 2000).forEach(_ -> simulation.submitQuery(remote));
        simulation.runLoad(14, 0, DASHBOARDS);

        assertThat(simulation.responses).hasSize(earlierCount + 2000);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void aBurstOfAnUnknownStatementIsAdmittedUpToTheLimit(int seed) {
        AdmissionSimulation simulation = new AdmissionSimulation(seed, 1, 3);

        IntStream.range(0, 300).forEach(_ -> simulation.submitQuery(HEAVY));
        simulation.runLoad(20, 0, DASHBOARDS);

        assertThat(simulation.responses).hasSizeGreaterThan(30).hasSize(300 - simulation.refusedApplicationIds.size());
    }

    /** Returns four applications of different costs, of which a cluster completes {@code capacity} a second. */
    private static List<Application> createDashboards(int capacity, int latencyMillis) {
        double[] costs = {0.3, 0.7, 2.5, 0.5};
        return IntStream.range(0, costs.length)
                .mapToObj(index ->
                        new Application("ann", 1 + index, costs[index] / capacity, Duration.ofMillis(latencyMillis)))
                .toList();
    }
}
