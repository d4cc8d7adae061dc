package dev.zaffre.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.PlanNode;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** The input has 16 MB. Its column 0 is unique, and its column 1 has two values. */
class InputMeterTest {
    private static final int ROW_COUNT = 1 << 20;
    private static final long MAX_TOTAL_GROWTH = 8L * 16 * ROW_COUNT;
    private static final PlanNode SORT = new PlanNode.Sort(
            new PlanNode.RemoteSource(List.of(0), List.of(Type.BIGINT, Type.BIGINT)), List.of(), Long.MAX_VALUE);

    @Test
    void aWindowGrowsWithItsLargestPartition() {
        assertThat(computeWindowGrowth(createWindow(SORT, List.of(0)))).isLessThan(MAX_TOTAL_GROWTH / 16);
        assertThat(computeWindowGrowth(createWindow(SORT, List.of(1))))
                .isBetween(MAX_TOTAL_GROWTH / 2, MAX_TOTAL_GROWTH - 1);
        assertThat(computeWindowGrowth(createWindow(SORT, List.of()))).isEqualTo(MAX_TOTAL_GROWTH);
    }

    @Test
    void theCoarsestWindowOfOneSortDecides() {
        PlanNode first = createWindow(SORT, List.of(0, 1));
        PlanNode swapped = new PlanNode.Project(
                first, null, List.of(new ColumnReference(1, Type.BIGINT), new ColumnReference(0, Type.BIGINT)));

        assertThat(computeWindowGrowth(createWindow(swapped, List.of(1)))).isLessThan(MAX_TOTAL_GROWTH / 16);
        assertThat(computeWindowGrowth(createWindow(swapped, List.of(0))))
                .isBetween(MAX_TOTAL_GROWTH / 2, MAX_TOTAL_GROWTH - 1);
    }

    private static PlanNode createWindow(PlanNode input, List<Integer> partitionKeys) {
        return new PlanNode.Window(input, partitionKeys, List.of(), List.of(0, 1), List.of());
    }

    private static long computeWindowGrowth(PlanNode root) {
        InputMeter meter = new InputMeter(root.listSteps(), InputMeter::computeMaxWindowGrowth);
        try (MemoryContext memory = new MemoryPool("worker.memory_limit", 1 << 30).createContext()) {
            Batch rows = new Batch(
                    ROW_COUNT, List.of(createColumn(memory, row -> row), createColumn(memory, row -> row % 2)));
            meter.recordInput(1, rows, /* hasSourceEnded= */ false);
        }
        meter.recordInputEnd(root.listSteps().size());
        return meter.whenEmitting().join();
    }

    private static Vector createColumn(MemoryContext memory, LongUnaryOperator valueFunction) {
        Buffer values = memory.allocate((long) Long.BYTES * ROW_COUNT);
        for (int row = 0; row < ROW_COUNT; row++) {
            values.setLong(row, valueFunction.applyAsLong(row));
        }
        return new Vector(Type.BIGINT, values, null, null);
    }
}
