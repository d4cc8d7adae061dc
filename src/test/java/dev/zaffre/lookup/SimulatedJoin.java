package dev.zaffre.lookup;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.plan.JoinType;
import dev.zaffre.testing.OperatorHarness;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One task of a lookup join, which runs as events of its node. Its output has the key and the column {@code version}. */
final class SimulatedJoin implements AutoCloseable {
    static final int BATCH_SIZE = 4096;

    final SimulatedLookupNode node;

    /** Completes with the number of output rows. */
    final CompletableFuture<Integer> result = new CompletableFuture<>();

    private final OperatorHarness harness = new OperatorHarness(BATCH_SIZE);
    private final OperatorFactory factory;
    private final Operator operator;
    private final Iterator<List<Long>> keyBatches;
    private final Consumer<Batch> sink;
    private int rowCount;

    SimulatedJoin(
            SimulatedLookupNode node,
            Workload workload,
            boolean isBarrierPushed,
            List<List<Long>> keyBatches,
            Consumer<Batch> sink) {
        this.node = node;
        this.keyBatches = keyBatches.iterator();
        this.sink = sink;
        factory = node.service.createJoinFactory(
                LookupFixture.createJoin(JoinType.LEFT, Type.BIGINT, List.of(new Column("version", Type.BIGINT))),
                workload,
                node.getNanos(),
                isBarrierPushed);
        operator = factory.createOperator(new OperatorContext(LookupFixture.createFragment(harness, workload)));
        node.execute(this::runSlice);
    }

    @Override
    public void close() {
        if (result.cancel(false)) {
            releaseResources();
        }
    }

    private void runSlice() {
        try {
            if (!result.isDone() && advanceOperator()) {
                result.complete(rowCount);
                releaseResources();
            }
        } catch (ZaffreException e) {
            result.completeExceptionally(e);
            releaseResources();
        }
    }

    /** Returns true at the end of the output, and otherwise schedules the next slice. */
    private boolean advanceOperator() {
        for (Batch batch = operator.getOutput(); batch != null; batch = operator.getOutput()) {
            rowCount += batch.rowCount();
            sink.accept(batch);
        }
        if (operator.isFinished()) {
            return true;
        }
        if (!operator.needsInput()) {
            var _ = operator.getBlocker().whenComplete((_, _) -> node.execute(this::runSlice));
            return false;
        }
        if (keyBatches.hasNext()) {
            operator.addInput(harness.createBatch(
                    List.of(Type.BIGINT),
                    keyBatches.next().stream().map(List::<Object>of).toList()));
        } else {
            operator.finishInput();
        }
        node.execute(this::runSlice);
        return false;
    }

    private void releaseResources() {
        operator.close();
        harness.close();
        factory.close();
    }
}
