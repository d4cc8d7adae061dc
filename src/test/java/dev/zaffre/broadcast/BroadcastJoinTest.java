package dev.zaffre.broadcast;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.broadcast.StoreCluster.Worker;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.StreamingOperator;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanNode.BroadcastJoin;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.testing.OperatorHarness;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BroadcastJoinTest {
    private static final List<Integer> KEY = List.of(0);
    private static final List<Type> TWO_BIGINTS = List.of(Type.BIGINT, Type.BIGINT);

    private StoreCluster cluster;
    private Worker worker;

    @BeforeEach
    void startCluster(@TempDir Path root) {
        cluster = new StoreCluster(root, 2);
        worker = cluster.workers.getFirst();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void nullAwareMarkIsThreeValuedOnEveryWorker() {
        List<List<Object>> probeRows = createColumn(1L, 2L, null);

        verifyMarks(createColumn(1L), probeRows, true, false, null);
        verifyMarks(createColumn(1L, null), probeRows, true, null, null);
        verifyMarks(createColumn(), probeRows, false, false, false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void semiAndInnerJoinsShareAnImageWithDuplicates(boolean isSemiFirst) {
        TestTable table = TestTable.create(cluster, List.of(Type.BIGINT), createColumn(1L, 2L, 1L));
        List<JoinType> joinTypes = List.of(JoinType.SEMI, JoinType.INNER);

        for (JoinType joinType : isSemiFirst ? joinTypes : joinTypes.reversed()) {
            assertThat(runJoin(table, joinType, null, createColumn(1L, 3L)))
                    .isEqualTo(joinType == JoinType.SEMI ? createColumn(1L) : createColumn(1L, 1L));
        }
        assertThat(cluster.sumMetric("builds")).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"INNER", "LEFT", "SEMI", "ANTI"})
    void joinTakesSmallBatchesIfTheHeapIsScarce(JoinType joinType) {
        List<Type> types = List.of(Type.BIGINT);
        List<List<Object>> probeRows = LongStream.range(0, 1000)
                .mapToObj(row -> List.<Object>of(row % 5))
                .toList();
        BroadcastJoin node = new BroadcastJoin(
                new PlanNode.Values(types, List.of()), joinType, 0, types, KEY, null, null, KEY, List.of());
        ImageDescriptor image = cluster.acquireDescriptor(
                TestTable.create(cluster, types, createColumn(1L, 2L, 1L)).createSpec(KEY));
        List<List<Object>> expectedRows = worker.runJoin(node, image, probeRows);
        OperatorFactory sizeCheck = _ -> new StreamingOperator() {
            @Override
            protected Batch transform(Batch batch) {
                assertThat(batch.rowCount()).isLessThanOrEqualTo(64);
                return batch;
            }
        };
        try (MemoryContext _ = OperatorHarness.occupyJoinHeap();
                OperatorHarness harness = new OperatorHarness(1000)) {
            OperatorFactory join = worker.store().createJoinFactory(node, image, harness.getFragment());
            try {
                assertThat(harness.run(OperatorHarness.createSource(types, probeRows), join, sizeCheck))
                        .isEqualTo(expectedRows);
            } finally {
                join.close();
            }
        }
    }

    @Test
    void zerosAndNotANumberMatchAndKeepTheImageValue() {
        TestTable table = TestTable.create(cluster, List.of(Type.DOUBLE), createColumn(-0.0, Double.NaN));

        assertThat(runJoin(table, JoinType.INNER, null, createColumn(0.0, Double.NaN, 1.0)))
                .isEqualTo(table.rows());
    }

    @Test
    void oneKeyWithManyRowsExpandsInOrderAndStopsASemiJoinEarly() {
        List<List<Object>> rows = LongStream.range(0, 300_000)
                .mapToObj(row -> List.<Object>of(5L, row))
                .toList();
        TestTable table = TestTable.create(cluster, TWO_BIGINTS, rows);
        assertThat(runJoin(table, JoinType.INNER, null, createColumn(4L, 5L))).isEqualTo(rows);

        // Evaluating the residual for all 6 billion pairs would take minutes.
        Expression residual = createCall(
                ScalarFunction.LESS_THAN, new ColumnReference(0, Type.BIGINT), new ColumnReference(2, Type.BIGINT));
        PlanNode input = new PlanNode.Values(List.of(Type.BIGINT), List.of());
        BroadcastJoin semiJoin =
                new BroadcastJoin(input, JoinType.SEMI, 0, TWO_BIGINTS, KEY, null, residual, KEY, List.of());
        List<List<Object>> probeRows = Collections.nCopies(20_000, List.of(5L));
        assertThat(worker.runJoin(semiJoin, cluster.acquireDescriptor(table.createSpec(KEY)), probeRows))
                .isEqualTo(probeRows);
    }

    /** Each filter leaves a bitmap of 5 KB, and a selective one also a key filter of under 2 KB. */
    @ParameterizedTest
    @CsvSource({"1, 1, 7200", "1000003, 1, 7200", "1000003, 30, 6000"})
    void recurringFilterIsCachedAndGivesTheSameRows(long keyStride, long bound, long maxSelectionSize) {
        List<List<Object>> rows = LongStream.range(0, 40_000)
                .mapToObj(row -> List.<Object>of(row * keyStride, row % 40))
                .toList();
        TestTable table = TestTable.create(cluster, TWO_BIGINTS, rows);
        Expression filter = createCall(
                ScalarFunction.LESS_THAN, new ColumnReference(1, Type.BIGINT), Literal.of(Type.BIGINT, bound));
        List<List<Object>> expected =
                rows.stream().filter(row -> (Long) row.get(1) < bound).toList();
        runJoin(table, JoinType.INNER, null, List.of());
        long imageSize = worker.store().getAllocatedBytes();
        runJoin(table, JoinType.INNER, filter, table.listKeys().subList(0, 100));
        assertThat(worker.store().getAllocatedBytes())
                .as("a small probe side selects nothing")
                .isEqualTo(imageSize);

        assertThat(runJoin(table, JoinType.INNER, filter, table.listKeys())).isEqualTo(expected);
        waitUntil("the selection is cached", () -> {
            long selectionSize = worker.store().getAllocatedBytes() - imageSize;
            return selectionSize > 0 && selectionSize < maxSelectionSize;
        });
        assertThat(runJoin(table, JoinType.INNER, filter, table.listKeys())).isEqualTo(expected);
    }

    @Test
    void filterRaisesNoErrorForARowThatNothingMatches() {
        TestTable table = TestTable.create(cluster, TWO_BIGINTS, List.of(List.of(1L, 1L), List.of(2L, 0L)));
        Expression one = Literal.of(Type.BIGINT, 1L);
        Expression quotient =
                new Call(ScalarFunction.DIVIDE, List.of(one, new ColumnReference(1, Type.BIGINT)), Type.BIGINT);
        List<List<Object>> probeRows = Collections.nCopies(10_000, List.of(1L));

        assertThat(runJoin(table, JoinType.SEMI, createCall(ScalarFunction.EQUAL, quotient, one), probeRows))
                .isEqualTo(probeRows);
    }

    @Test
    void fullyMatchedBatchKeepsItsColumnsAndSourceAndGetsDictionaryCodes() {
        TestTable table = TestTable.createProducts(cluster, 100);
        PlanNode input = new PlanNode.Values(List.of(Type.BIGINT), List.of());
        BroadcastJoin node =
                new BroadcastJoin(input, JoinType.INNER, 0, table.types(), KEY, null, null, KEY, List.of(1));
        OperatorFactory factory = worker.createJoinFactory(node, cluster.acquireDescriptor(table.createSpec(KEY)));
        OperatorContext context = new OperatorContext(worker.harness().getFragment());
        Operator join = factory.createOperator(context);
        waitUntil("the image is loaded", () -> join.getOutput() == null && join.needsInput());
        try (OperatorHarness harness = new OperatorHarness(4096)) {
            Batch keys = harness.createBatch(List.of(Type.BIGINT), table.listKeys());

            join.addInput(new Batch(keys.rowCount(), keys.columns(), 42));
            Batch output = join.getOutput();

            assertThat(output.sourceId()).isEqualTo(42);
            assertThat(output.getColumn(0)).isSameAs(keys.getColumn(0));
            assertThat(output.getColumn(1).dictionary()).isNotNull();
        }
        context.getMemory().close();
        factory.close();
    }

    private void verifyMarks(List<List<Object>> imageRows, List<List<Object>> probeRows, Boolean... expectedMarks) {
        TestTable table = TestTable.create(cluster, List.of(Type.BIGINT), imageRows);
        ImageDescriptor descriptor = cluster.acquireDescriptor(table.createSpec(KEY));
        for (Worker prober : cluster.workers) {
            assertThat(prober.runJoin(table.createJoin(JoinType.NULL_AWARE_MARK, null), descriptor, probeRows))
                    .extracting(List::getLast)
                    .containsExactly((Object[]) expectedMarks);
        }
    }

    private List<List<Object>> runJoin(
            TestTable table, JoinType joinType, Expression filter, List<List<Object>> probeRows) {
        return worker.runJoin(
                table.createJoin(joinType, filter), cluster.acquireDescriptor(table.createSpec(KEY)), probeRows);
    }

    private static List<List<Object>> createColumn(Object... values) {
        return Arrays.stream(values).map(Collections::singletonList).toList();
    }

    private static Expression createCall(ScalarFunction comparison, Expression left, Expression right) {
        return new Call(comparison, List.of(left, right), Type.BOOLEAN);
    }
}
