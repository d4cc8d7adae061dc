package dev.zaffre.transport.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class WireOutputTest {
    record Texts(long number, List<String> values) {}

    @Test
    void largeCapacitiesGrowWithoutOverflow() {
        assertThat(WireOutput.computeCapacity(1 << 29, (1 << 29) + 1)).isEqualTo(3 << 28);
        assertThat(WireOutput.computeCapacity(3 << 29, (3 << 29) + 1)).isEqualTo(Integer.MAX_VALUE - 8);
    }

    @Test
    void measuredSizeIsEncodedSizeWithoutChecksum() {
        Texts value = new Texts(-8_193, List.of("", "abc"));

        assertThat(RecordCodec.measureValue(value, 100))
                .isEqualTo(RecordCodec.encodeValue(value).length - Integer.BYTES);
    }

    @Test
    void measuringStopsAtLimit() {
        Texts terabyte = new Texts(0, Collections.nCopies(1 << 20, "x".repeat(1 << 20)));

        assertThat(RecordCodec.measureValue(terabyte, 8 << 20)).isBetween(8L << 20, 10L << 20);
    }
}
