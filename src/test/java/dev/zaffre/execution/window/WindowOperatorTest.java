package dev.zaffre.execution.window;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.plan.WindowFrame;
import dev.zaffre.testing.OperatorHarness;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WindowOperatorTest {
    private static final int ROW_COUNT = 4096;
    private static final int CALL_COUNT = 1000;

    @ParameterizedTest
    @ValueSource(doubles = {0.0, -0.0})
    void theExtremesOfZerosDoNotDependOnTheirOrder(double firstZero) {
        List<Type> types = List.of(Type.DOUBLE);
        List<WindowCall> calls = Stream.of(WindowCall.Function.MIN, WindowCall.Function.MAX)
                .map(function -> new WindowCall(
                        function, new ColumnReference(0, Type.DOUBLE), WindowFrame.PARTITION, 0, Type.DOUBLE))
                .toList();
        PlanNode.Window node = new PlanNode.Window(
                new PlanNode.RemoteSource(List.of(0), types), List.of(), List.of(), List.of(), calls);
        try (OperatorHarness harness = new OperatorHarness(ROW_COUNT)) {
            WindowOperator operator = new WindowOperator(node, new OperatorContext(harness.getFragment()));
            operator.addInput(harness.createBatch(types, List.of(List.of(firstZero), List.of(-firstZero))));
            operator.finishInput();

            Batch output = operator.getOutput();

            assertThat(List.of(
                            output.getColumn(0).getDouble(0),
                            output.getColumn(1).getDouble(0)))
                    .isEqualTo(List.of(-0.0, 0.0));
            operator.close();
        }
    }

    @Test
    void aCallTakesNoHeapForEachRow() {
        List<Type> types = List.of(Type.BIGINT);
        WindowCall call = new WindowCall(
                WindowCall.Function.NTH_VALUE,
                new ColumnReference(0, Type.BIGINT),
                WindowFrame.PARTITION,
                0,
                Type.BIGINT);
        PlanNode.Window node = new PlanNode.Window(
                new PlanNode.RemoteSource(List.of(0), types),
                List.of(),
                List.of(),
                List.of(),
                Collections.nCopies(CALL_COUNT, call));
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        try (OperatorHarness harness = new OperatorHarness(ROW_COUNT)) {
            WindowOperator operator = new WindowOperator(node, new OperatorContext(harness.getFragment()));
            operator.addInput(harness.createBatch(types, Collections.nCopies(ROW_COUNT, List.of(7L))));
            operator.finishInput();
            long startBytes = threads.getCurrentThreadAllocatedBytes();

            Batch output = operator.getOutput();

            assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan((long) CALL_COUNT * ROW_COUNT);
            assertThat(output.getColumn(CALL_COUNT - 1).getLong(output.rowCount() - 1))
                    .isEqualTo(7);
            operator.close();
        }
    }
}
