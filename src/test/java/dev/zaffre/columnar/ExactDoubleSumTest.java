package dev.zaffre.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExactDoubleSumTest {
    private final Random random = new Random(1);
    private final MemoryContext memory = MemoryPool.UNLIMITED.createContext();

    @AfterEach
    void freeMemory() {
        memory.close();
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "-30, 30", "-200, 200", "-1080, -1000", "-1080, 1010", "990, 1021"})
    void sumOfCancellingValuesIsRoundedOnce(int minExponent, int maxExponent) {
        for (int run = 0; run < (maxExponent > 1000 ? 100 : 120); run++) {
            List<Double> values = new ArrayList<>();
            BigDecimal expected = BigDecimal.ZERO;
            for (int exponent : random.ints(run < 100 ? run % 12 : 500, minExponent, maxExponent)
                    .toArray()) {
                double value = Math.scalb(random.nextBoolean() ? random.nextGaussian() : -1, exponent);
                values.add(value);
                if (random.nextBoolean()) {
                    values.add(-value);
                } else {
                    expected = expected.add(new BigDecimal(value));
                }
            }
            Collections.shuffle(values, random);
            long total = allocateBytes(ExactDoubleSum.SIZE);
            for (List<Double> group : Lists.partition(values, random.nextInt(1, run < 100 ? 6 : 50))) {
                ExactDoubleSum.merge(total, encodeSum(sumValues(group)), this::allocateBytes);
            }
            double high = expected.doubleValue();
            assertThat(roundSum(total))
                    .containsExactly(
                            high, expected.subtract(new BigDecimal(high)).doubleValue());
        }
    }

    @ParameterizedTest
    @CsvSource({"1e60, 2e60", "1.7e308, Infinity", "Infinity, Infinity", "-Infinity, -Infinity", "NaN, NaN"})
    void removedValuesLeaveNoError(double value, Double expectedSum) {
        long state = sumValues(List.of(value, -0.1, value));
        assertThat(roundSum(state)[0]).isEqualByComparingTo(expectedSum);
        ExactDoubleSum.addPowers(state, 1, value, -1, this::allocateBytes);
        ExactDoubleSum.addPowers(state, 1, value, -1, this::allocateBytes);
        assertThat(roundSum(state)).containsExactly(-0.1, 0);
    }

    private long sumValues(List<Double> values) {
        long state = allocateBytes(ExactDoubleSum.SIZE);
        values.forEach(value -> ExactDoubleSum.addPowers(state, 1, value, 1, this::allocateBytes));
        return state;
    }

    private long encodeSum(long state) {
        long encoded = allocateBytes(ExactDoubleSum.getEncodedSize(state, 1));
        ExactDoubleSum.encode(state, 1, encoded);
        return encoded;
    }

    private double[] roundSum(long state) {
        Buffer pair = memory.allocate(PowerSums.PAIR_SIZE);
        ExactDoubleSum.roundToPair(encodeSum(state), pair.address());
        return new double[] {pair.getDouble(0), pair.getDouble(1)};
    }

    private long allocateBytes(long size) {
        return memory.allocateZeroed(size).address();
    }
}
