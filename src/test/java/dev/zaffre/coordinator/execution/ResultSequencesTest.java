package dev.zaffre.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.exchange.ResultSources;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ResultSequencesTest {
    @Test
    @ExpectedToFail("The rows below two unordered limits are one sequence in arrival order, so they do not resume")
    void theSplitsBelowNestedLimitsAreSeparateSequences() {
        List<Column> columns = List.of(new Column("value", Type.BIGINT));
        PlanNode scan = new PlanNode.Scan("t", "1", columns, null, List.of(0));
        PlanNode inner = new PlanNode.Limit(new PlanNode.RemoteSource(List.of(0), scan.getOutputTypes()), 0, 900_000);
        Output gather = new Output.Gather(null);
        List<Fragment> fragments = List.of(
                new Fragment(0, scan, Fragment.Placement.SOURCE, gather, 0, null),
                new Fragment(1, new PlanNode.Limit(inner, 0, 500_000), Fragment.Placement.ROOT, gather, 0, null));

        ResultSequences sequences = new ResultSequences(new QueryPlan(columns, List.of(), fragments, false, 0, 8));

        assertThat(sequences.getSequence(ResultSources.createSourceId(0, 0)))
                .isNotEqualTo(sequences.getSequence(ResultSources.createSourceId(0, 1)));
    }
}
