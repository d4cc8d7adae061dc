package dev.zaffre.lookup;

import static dev.zaffre.lookup.OwnerHitRate.WINDOW_KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OwnerHitRateTest {
    private final OwnerHitRate rate = new OwnerHitRate(/* maxCachedKeyCount= */ WINDOW_KEY_COUNT);

    @Test
    void ownersAreBypassedForAWhileIfTheyMissAlthoughTheyAreNotCold() {
        rate.recordKeys(WINDOW_KEY_COUNT, 0);
        assertThat(rate.tryBypass(1)).isFalse();
        rate.recordKeys(WINDOW_KEY_COUNT, WINDOW_KEY_COUNT / 2);
        assertThat(rate.tryBypass(1)).isFalse();

        rate.recordKeys(WINDOW_KEY_COUNT, WINDOW_KEY_COUNT / 5);

        assertThat(rate.tryBypass(100 * WINDOW_KEY_COUNT)).isTrue();
        assertThat(rate.tryBypass(1)).isFalse();
    }
}
