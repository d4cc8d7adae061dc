package dev.zaffre.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.StepStatistics;
import dev.zaffre.testing.OperatorHarness;
import java.lang.reflect.Method;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StepMeterTest {
    private static final OperatorFactory SOURCE = OperatorHarness.createSource(
            List.of(Type.BIGINT, Type.VARCHAR), Collections.nCopies(10, List.of(1L, "abc")));

    private final OperatorHarness harness = new OperatorHarness(4);

    @AfterEach
    void closeHarness() {
        harness.close();
    }

    @Test
    void anUntimedMeterCountsOnlyRows() {
        StepMeter meter = new StepMeter(1, false);

        assertThat(harness.run(meter.meterOperators(SOURCE, true))).hasSize(10);
        assertThat(meter.getStatistics()).isEqualTo(new StepStatistics(1, 10, 0, 0, 0, 0, 0));
    }

    @Test
    void aTimedMeterSumsItsTasks() {
        StepMeter meter = new StepMeter(2, true);
        harness.run(meter.meterOperators(SOURCE, true));
        harness.run(meter.meterOperators(SOURCE, true));

        StepStatistics statistics = meter.getStatistics();
        assertThat(statistics.rowCount()).isEqualTo(20);
        assertThat(statistics.byteCount()).isEqualTo(20 * (8 + 16 + 3));
        assertThat(statistics.runNanos()).isPositive();
        assertThat(statistics.peakMemoryBytes()).isPositive();
        assertThat(statistics.waitNanos()).isZero();
    }

    @Test
    void aMeteredOperatorInheritsNoDefaultMethod() {
        Operator operator = new StepMeter(1, false)
                .meterOperators(SOURCE, true)
                .createOperator(new OperatorContext(harness.getFragment()));

        assertThat(Stream.of(operator.getClass().getMethods()).filter(Method::isDefault))
                .isEmpty();
    }
}
