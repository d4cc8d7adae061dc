package dev.zaffre.execution;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompilerShareTest {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void aWaitingCompilerGetsHalfOfASaturatedCore() {
        assertThat(countPausedMilliseconds(new CompilerShare(() -> true), 10_000))
                .isBetween(4_900, 5_000);
    }

    @Test
    void anIdleCompilerCostsNoTime() {
        assertThat(countPausedMilliseconds(new CompilerShare(() -> false), 10_000))
                .isZero();
    }

    @Test
    void shortBurstsRunWithoutPauses() {
        CompilerShare share = new CompilerShare(() -> true);
        for (int burst = 0; burst < 10; burst++) {
            assertThat(countPausedMilliseconds(share, 50)).isZero();
            share.recordIdleTime();
        }
    }

    private static int countPausedMilliseconds(CompilerShare share, int totalMilliseconds) {
        int pausedCount = 0;
        for (int index = 0; index < totalMilliseconds; index++) {
            if (share.shouldPause(index * MILLISECOND)) {
                pausedCount++;
            } else {
                share.recordSlice(MILLISECOND);
            }
        }
        return pausedCount;
    }
}
