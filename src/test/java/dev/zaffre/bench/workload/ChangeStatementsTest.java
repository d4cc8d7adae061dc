package dev.zaffre.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.data.LivePlan;
import dev.zaffre.bench.data.Preset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ChangeStatementsTest {
    @ParameterizedTest
    @EnumSource
    void theLargestChangeOfTheFullSizeFitsInAStatement(ChangeKind kind) {
        LivePlan plan = new LivePlan(1, ChangeStatements.MAX_SALE_COUNT, 3600, ChangeStatements.MAX_PRODUCT_COUNT, 1);

        assertThat(new ChangeStatements(Preset.FULL.createSpec(1), plan)
                        .createChange(kind, 0, 1)
                        .sql()
                        .length())
                .isLessThan(1 << 20);
    }
}
