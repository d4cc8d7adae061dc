package dev.zaffre.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.plan.SortKey;
import dev.zaffre.testing.EdgeCaseRows;
import dev.zaffre.testing.OperatorHarness;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

final class SortedMergeTest {
    @Property(tries = 200, seed = "3", shrinking = ShrinkingMode.OFF)
    void mergesSourcesThatBlockAndClosesEachOnce(@ForAll long seed) {
        Random random = new Random(seed);
        List<Type> types = EdgeCaseRows.generateTypes(random, 5);
        List<SortKey> order = SortModel.generateOrder(random, types.size());
        int sourceCount = random.nextInt(1 << random.nextInt(8));
        List<List<Object>> rows = EdgeCaseRows.generateRows(random, types, sourceCount == 0 ? 0 : random.nextInt(1500));
        rows.sort(SortModel.createComparator(order));
        List<List<List<Object>>> rowsBySource = distributeRows(rows, sourceCount, random);
        List<BlockingSource> sources = new ArrayList<>();

        try (OperatorHarness harness =
                new OperatorHarness(List.of(1, 2, 5, 4096).get(random.nextInt(4)))) {
            List<List<Object>> actual = harness.run(context -> {
                rowsBySource.forEach(sourceRows -> sources.add(new BlockingSource(types, sourceRows, context, random)));
                return new SortedMerge(sources, types, order, context);
            });
            SortModel.assertSorted(actual, rows, order, Long.MAX_VALUE);
        }
        assertThat(sources).allMatch(source -> source.closeCount == 1);
    }

    /** Gives consecutive rows to one source for a random length, so that some sources have disjoint ranges. */
    private static List<List<List<Object>>> distributeRows(List<List<Object>> rows, int sourceCount, Random random) {
        List<List<List<Object>>> rowsBySource = new ArrayList<>();
        for (int index = 0; index < sourceCount; index++) {
            rowsBySource.add(new ArrayList<>());
        }
        int meanRunLength = random.nextBoolean() ? 1 : 50;
        int sourceIndex = 0;
        for (List<Object> row : rows) {
            sourceIndex = random.nextInt(meanRunLength) == 0 ? random.nextInt(sourceCount) : sourceIndex;
            rowsBySource.get(sourceIndex).add(row);
        }
        return rowsBySource;
    }

    /** At random, has nothing to emit until its blocker has been requested. */
    private static final class BlockingSource implements SourceOperator {
        private final Operator rows;
        private final Operator reencoder;
        private final Random random;
        private boolean blocked = true;
        private int closeCount;

        BlockingSource(List<Type> types, List<List<Object>> rows, OperatorContext context, Random random) {
            this.rows = OperatorHarness.createSource(types, rows).createOperator(context);
            this.random = random;
            reencoder = EdgeCaseRows.createReencoder(random.nextLong()).createOperator(context);
        }

        @Override
        public Batch getOutput() {
            if (blocked) {
                return null;
            }
            blocked = random.nextInt(4) == 0;
            reencoder.addInput(rows.getOutput());
            return reencoder.getOutput();
        }

        @Override
        public boolean isFinished() {
            return !blocked && rows.isFinished();
        }

        @Override
        public CompletableFuture<?> getBlocker() {
            blocked = false;
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public void close() {
            closeCount++;
        }
    }
}
