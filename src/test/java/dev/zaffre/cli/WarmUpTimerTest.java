package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.zaffre.cli.WarmUpTimer.Action;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WarmUpTimerTest {
    private long nowNanos;
    private boolean isServingQueries;
    private final WarmUpTimer timer = new WarmUpTimer(Duration.ofSeconds(20), () -> isServingQueries, new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @Test
    void theDurationCountsFromTheFirstQuery() {
        assertThat(chooseActionAt(0, 0)).isEqualTo(Action.RUN);
        assertThat(chooseActionAt(45, 1)).isEqualTo(Action.RUN);
        assertThat(chooseActionAt(64, 90)).isEqualTo(Action.RUN);
        assertThat(chooseActionAt(65, 91)).isEqualTo(Action.END);
    }

    @Test
    void aSetupThatFailsEndsAtItsTimeout() {
        assertThat(chooseActionAt(0, 0)).isEqualTo(Action.RUN);
        assertThat(chooseActionAt(WarmUpTimer.SETUP_TIMEOUT.toSeconds(), 0)).isEqualTo(Action.END);
    }

    @Test
    void realQueriesTakeThePlaceOfSyntheticOnes() {
        isServingQueries = true;
        assertThat(chooseActionAt(0, 0)).isEqualTo(Action.PAUSE);
        isServingQueries = false;
        assertThat(chooseActionAt(5, 0)).isEqualTo(Action.RUN);
        assertThat(chooseActionAt(30, 0)).isEqualTo(Action.RUN);
        isServingQueries = true;
        assertThat(chooseActionAt(30, 0)).isEqualTo(Action.PAUSE);
        assertThat(chooseActionAt(44, 0)).isEqualTo(Action.PAUSE);
        assertThat(chooseActionAt(45, 0)).isEqualTo(Action.END);
    }

    private Action chooseActionAt(long seconds, int succeededCount) {
        nowNanos = Duration.ofSeconds(seconds).toNanos();
        return timer.chooseAction(succeededCount);
    }
}
