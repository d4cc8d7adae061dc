package dev.zaffre.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class AdaptiveLimitTest {
    private static final int MAX_LIMIT = 256;

    private final AdaptiveLimit limit = new AdaptiveLimit(MAX_LIMIT, 0);
    private long nowNanos;

    @Test
    void fallsToWhatAStoreServesWithoutAQueueAndRecovers() {
        runRounds(1, _ -> 5);
        runRounds(50, inFlightCount -> 5 + Math.max(0, inFlightCount - 50));
        assertThat(limit.getLimit()).isBetween(45, 85);
        runRounds(10, _ -> 5);
        assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
    }

    @Test
    void returnsToTheMaximumIfALatencyDoesNotDependOnTheLoad() {
        runRounds(1, _ -> 5);
        runRounds(20, _ -> 500);
        assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
    }

    @Test
    void halvesOnceForTheThrottledRequestsOfOneRoundTrip() {
        for (int index = 0; index < 100; index++) {
            limit.recordThrottling(0, 10 + index);
        }
        assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT / 2);
        for (int round = 1; round <= 20; round++) {
            limit.recordThrottling(200L * round, 200L * round + 10);
        }
        assertThat(limit.getLimit()).isOne();
    }

    private void runRounds(int roundCount, IntUnaryOperator latencyMillisOfLoad) {
        for (int round = 0; round < roundCount; round++) {
            long sendNanos = nowNanos;
            nowNanos += TimeUnit.MILLISECONDS.toNanos(latencyMillisOfLoad.applyAsInt(limit.getLimit()));
            limit.recordResponse(sendNanos, nowNanos, limit.getLimit());
        }
    }
}
