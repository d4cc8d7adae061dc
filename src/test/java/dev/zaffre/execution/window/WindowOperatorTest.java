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
import org.junit.jupiter.api.Test;

class WindowOperatorTest {
    private static final int ROW_COUNT = 4096;
    private static final int CALL_COUNT = 1000;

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
