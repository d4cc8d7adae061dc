package dev.zaffre.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HedgePolicyTest {
    @Test
    void backupsThatDoNotCommitStayWithinTheBurstAndTheBudget() {
        HedgePolicy policy = new HedgePolicy(5, () -> 0);
        int backupCount = 0;
        for (int attempt = 0; attempt < 1_000; attempt++) {
            HedgePolicy.Shape shape = policy.recordAttempt(0, 8);
            if (shape.hasBudget()) {
                shape.chargeHedge(8);
                backupCount++;
            }
        }

        assertThat(backupCount).isBetween(140, 100 + 1_000 * 5 / 100);
    }

    @Test
    void anExhaustedBudgetRecoversWithinTwoMinutesWithoutQueries() {
        AtomicLong nowNanos = new AtomicLong();
        HedgePolicy policy = new HedgePolicy(5, nowNanos::get);
        HedgePolicy.Shape shape = policy.recordAttempt(0, 8);
        long initialDelayNanos = shape.computeDelayNanos(0);
        while (shape.hasBudget()) {
            shape.chargeHedge(8);
        }
        assertThat(shape.computeDelayNanos(0)).isGreaterThan(7 * initialDelayNanos);

        nowNanos.addAndGet(TimeUnit.MINUTES.toNanos(2));

        assertThat(policy.recordAttempt(0, 8).computeDelayNanos(0)).isEqualTo(initialDelayNanos);
    }
}
