package dev.zaffre.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Workload;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.dispatch.layout.LayoutSpec;
import dev.zaffre.execution.WorkClass;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AttemptSpecTest {
    @Test
    void onlyWritesOfFewRowsPrecedeBatchWork() {
        PlanNode fileScan = new PlanNode.FileScan(List.of(1L), List.of());

        assertThat(classifyPlan(fileScan, 1_000)).isEqualTo(WorkClass.SMALL_WRITE);
        assertThat(classifyPlan(fileScan, 1_000_000)).isEqualTo(WorkClass.BATCH);
        assertThat(classifyPlan(new PlanNode.Values(List.of(), List.of()), 1_000))
                .isEqualTo(WorkClass.BATCH);
    }

    private static WorkClass classifyPlan(PlanNode chain, long rowCount) {
        Fragment fragment = new Fragment(0, chain, Fragment.Placement.SINGLE, new Output.Concatenate(), rowCount, null);
        LayoutSpec layout = new LayoutSpec(List.of(fragment), Map.of(), Map.of(), null, null, 0);
        Workload workload = new Workload("user", "default", 1, Long.MAX_VALUE, 0, /* interactive= */ false, 1, 0);
        return new AttemptSpec(layout, Map.of(), Map.of(), workload, false, false, null).getWorkClass();
    }
}
