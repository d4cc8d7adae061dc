package dev.zaffre.execution;

import static dev.zaffre.execution.BatchThreadLimit.BURST_NANOS;
import static dev.zaffre.execution.BatchThreadLimit.RESERVE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchThreadLimitTest {
    @ParameterizedTest
    @CsvSource({"1, 1, 1", "2, 1, 2", "5, 1, 4", "16, 4, 13"})
    void theLimitRisesAfterTheLastInteractiveTask(int threadCount, int burstLimit, int reserveLimit) {
        BatchThreadLimit limit = new BatchThreadLimit(threadCount, 0);
        assertThat(limit.computeLimit(0)).isEqualTo(threadCount);

        limit.recordInteractiveTask(100);

        assertThat(limit.computeLimit(100)).isEqualTo(burstLimit);
        assertThat(limit.computeLimit(100 + BURST_NANOS)).isEqualTo(reserveLimit);
        assertThat(limit.computeLimit(100 + RESERVE_NANOS)).isEqualTo(threadCount);
    }

    @Test
    void onlyIntermittentBurstsTakeMostThreads() {
        assertThat(computeLimitAtInterval(4 * BURST_NANOS)).isEqualTo(4);
        assertThat(computeLimitAtInterval(BURST_NANOS)).isEqualTo(13);
    }

    private static int computeLimitAtInterval(long intervalNanos) {
        BatchThreadLimit limit = new BatchThreadLimit(16, 0);
        long nowNanos = 0;
        while (nowNanos < 10_000_000_000L) {
            nowNanos += intervalNanos;
            limit.recordInteractiveTask(nowNanos);
        }
        return limit.computeLimit(nowNanos);
    }
}
