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
            HedgePolicy.Shape shape = policy.recordAttempt(0);
            if (shape.hasBudget()) {
                shape.chargeHedge();
                backupCount++;
            }
        }

        assertThat(backupCount).isBetween(140, 100 + 1_000 * 5 / 100);
    }

    @Test
    void anExhaustedBudgetRecoversWithinTwoMinutesWithoutQueries() {
        AtomicLong nowNanos = new AtomicLong();
        HedgePolicy policy = new HedgePolicy(5, nowNanos::get);
        HedgePolicy.Shape shape = policy.recordAttempt(0);
        long initialDelayNanos = shape.computeDelayNanos(0, 8);
        while (shape.hasBudget()) {
            shape.chargeHedge();
        }
        assertThat(shape.computeDelayNanos(0, 8)).isGreaterThan(7 * initialDelayNanos);

        nowNanos.addAndGet(TimeUnit.MINUTES.toNanos(2));

        assertThat(policy.recordAttempt(0).computeDelayNanos(0, 8)).isEqualTo(initialDelayNanos);
    }
}
