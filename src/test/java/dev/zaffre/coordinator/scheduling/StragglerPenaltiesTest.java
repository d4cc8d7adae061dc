package dev.zaffre.coordinator.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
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

    @Test
    void aQuarterOfTheWorkersCanHaveLongPenaltiesWhichBatchAttemptsObserve() {
        long nowNanos = TimeUnit.SECONDS.toNanos(10);
        IntStream.range(0, 30).forEach(index -> penalties.recordStraggler("slow-" + index, 0, nowNanos));
        penalties.recordStraggler("late", nowNanos - 100, nowNanos);

        assertThat(penalties.selectAvoidedWorkers(100, nowNanos)).hasSize(25).doesNotContain("late");
        assertThat(penalties.selectAvoidedWorkers(1_000, nowNanos)).hasSize(31);
        assertThat(penalties.listSlowWorkers(1_000, nowNanos)).hasSize(30).doesNotContain("late");
        assertThat(penalties.listSlowWorkers(3, nowNanos)).isEmpty();
    }
}
