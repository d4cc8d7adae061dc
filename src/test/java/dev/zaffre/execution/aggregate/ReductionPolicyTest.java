package dev.zaffre.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Type;
import dev.zaffre.testing.OperatorHarness;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReductionPolicyTest {
    @ParameterizedTest
    @CsvSource({"0.5, false", "0.55, true"})
    void aTableGrowsOnlyIfItsLastGrowthHasRaisedTheHitRate(double secondHitRate, boolean expected) {
        ReductionPolicy policy = new ReductionPolicy(/* combinesStreams= */ false, 0);
        policy.startTable(/* isPacked= */ false);
        try (OperatorHarness harness = new OperatorHarness(16)) {
            Batch keys = harness.createBatch(List.of(Type.VARCHAR), List.of(List.of("key")));
            policy.addRows(32_000);
            assertThat(policy.decideGrowth(16_000, keys)).isTrue();

            policy.addRows((int) (16_000 / (1 - secondHitRate)));
            assertThat(policy.decideGrowth(32_000, keys)).isEqualTo(expected);
        }
    }
}
