package dev.zaffre.coordinator.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StragglerPenaltiesTest {
    private final StragglerPenalties penalties = new StragglerPenalties();

    @Test
    void theAttemptsThatOneStallDelaysCountOnce() {
        penalties.recordStraggler("a", 0, 40);
        penalties.recordStraggler("a", 5, 50);

        assertThat(penalties.selectAvoidedWorkers(8, 79)).containsExactly("a");
        assertThat(penalties.selectAvoidedWorkers(8, 80)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"30, 520", "31, 250"})
    void aPenaltyGrowsOnlyIfTheWorkerIsLateRightAfterItsReturn(int attemptCount, long expectedEndNanos) {
        penalties.recordStraggler("a", 0, 40);
        for (int attempt = 0; attempt < attemptCount; attempt++) {
            assertThat(penalties.selectAvoidedWorkers(8, 100 + attempt)).isEmpty();
        }

        penalties.recordStraggler("a", 150, 200);

        assertThat(penalties.selectAvoidedWorkers(8, expectedEndNanos - 1)).containsExactly("a");
        assertThat(penalties.selectAvoidedWorkers(8, expectedEndNanos)).isEmpty();
    }

    @Test
    void onlyTheWorkersWithTheLongestPenaltiesAreAvoided() {
        penalties.recordStraggler("a", 90, 100);
        penalties.recordStraggler("b", 0, 100);
        penalties.recordStraggler("c", 50, 100);

        assertThat(penalties.selectAvoidedWorkers(15, 101)).containsExactly("b");
        assertThat(penalties.selectAvoidedWorkers(16, 101)).containsExactly("b", "c");
    }
}
