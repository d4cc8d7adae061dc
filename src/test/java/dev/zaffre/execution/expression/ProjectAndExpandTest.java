package dev.zaffre.execution.expression;

import static dev.zaffre.execution.expression.ExpressionTester.createCall;
import static dev.zaffre.execution.expression.ExpressionTester.createColumn;
import static dev.zaffre.execution.expression.ExpressionTester.createInteger;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.testing.OperatorHarness;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProjectAndExpandTest {
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.VARCHAR);
    private static final PlanNode INPUT = new PlanNode.Values(TYPES, List.of());
    private static final List<List<Object>> ROWS =
            List.of(List.of(0L, "a"), List.of(2L, "b"), Arrays.asList(null, "c"), List.of(3L, "d"));
    private static final ColumnReference NUMBER = createColumn(0, Type.BIGINT);
    private static final ColumnReference TEXT = createColumn(1, Type.VARCHAR);
    private static final OperatorFactory PROJECT = new ProjectOperatorFactory(new PlanNode.Project(
            INPUT,
            createCall(ScalarFunction.NOT_EQUAL, Type.BOOLEAN, NUMBER, createInteger(0)),
            List.of(TEXT, createCall(ScalarFunction.DIVIDE, Type.BIGINT, createInteger(6), NUMBER))));

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 64})
    void projectionsSeeOnlyTheRowsThatPass(int batchSize) {
        try (OperatorHarness harness = new OperatorHarness(batchSize)) {
            assertThat(harness.run(OperatorHarness.createSource(TYPES, ROWS), PROJECT))
                    .containsExactly(List.of("b", 3L), List.of("d", 2L));
        }
    }

    @Test
    void columnsAndSourcePassThroughWhenEveryRowPasses() {
        try (OperatorHarness harness = new OperatorHarness(64)) {
            Operator operator = PROJECT.createOperator(new OperatorContext(harness.getFragment()));
            Batch input =
                    new Batch(1, harness.createBatch(TYPES, ROWS.subList(1, 2)).columns(), 7);
            operator.addInput(input);
            Batch output = operator.getOutput();
            assertThat(output.sourceId()).isEqualTo(7);
            assertThat(output.getColumn(0)).isSameAs(input.getColumn(1));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 64})
    void expandEmitsEachRowForEachProjectionList(int batchSize) {
        PlanNode.Expand node =
                new PlanNode.Expand(INPUT, List.of(List.of(TEXT, createInteger(0)), List.of(TEXT, createInteger(1))));
        try (OperatorHarness harness = new OperatorHarness(batchSize)) {
            assertThat(harness.run(OperatorHarness.createSource(TYPES, ROWS), new ExpandOperatorFactory(node)))
                    .containsExactlyInAnyOrderElementsOf(ROWS.stream()
                            .flatMap(row -> Stream.of(0L, 1L).map(listIndex -> List.of(row.get(1), listIndex)))
                            .toList());
        }
    }
}
