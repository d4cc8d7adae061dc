package dev.zaffre.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HedgePolicyTest {
    @Test
    void backupsThatDoNotCommitStayWithinTheBurstAndTheBudget() {
        HedgePolicy policy = new HedgePolicy(5);
        int backupCount = 0;
        for (int attempt = 0; attempt < 1_000; attempt++) {
            HedgePolicy.Shape shape = policy.recordAttempt(0, 8);
            if (shape.hasBudget()) {
                shape.chargeHedge();
                backupCount++;
            }
        }

        assertThat(backupCount).isBetween(140, 100 + 1_000 * 5 / 100);
    }
}
