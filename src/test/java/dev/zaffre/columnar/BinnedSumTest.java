package dev.zaffre.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BinnedSumTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"0, 1", "-30, 30", "-1080, -1000", "-1080, 1010", "990, 1010"})
    void sumIsRoundedCorrectlyInEveryOrderAndGrouping(int minExponent, int maxExponent) {
        List<Double> values = new ArrayList<>(random.ints(500, minExponent, maxExponent)
                .mapToObj(exponent -> Math.scalb(random.nextGaussian(), exponent))
                .toList());
        double[] expectedPair = sumInRandomGroups(values);
        assertThat(expectedPair[0])
                .isEqualTo(values.stream()
                        .map(BigDecimal::new)
                        .reduce(BigDecimal.ZERO, BigDecimal::add)
                        .doubleValue());
        for (int run = 0; run < 20; run++) {
            Collections.shuffle(values, random);
            assertThat(sumInRandomGroups(values)).isEqualTo(expectedPair);
        }
    }

    private double[] sumInRandomGroups(List<Double> values) {
        try (Arena arena = Arena.ofConfined()) {
            long total = arena.allocate(BinnedSum.SIZE, Long.BYTES).address();
            for (List<Double> group : Lists.partition(values, random.nextInt(1, 50))) {
                long partial = arena.allocate(BinnedSum.SIZE, Long.BYTES).address();
                group.forEach(value -> BinnedSum.addValue(partial, value));
                BinnedSum.merge(total, partial);
            }
            MemorySegment pair = arena.allocate(PowerSums.PAIR_SIZE, Long.BYTES);
            BinnedSum.roundToPair(total, pair.address());
            return pair.toArray(ValueLayout.JAVA_DOUBLE);
        }
    }
}
