package dev.zaffre.broadcast.partition;

import dev.zaffre.broadcast.image.KeyIndex;
import dev.zaffre.broadcast.image.StagedTable;
import dev.zaffre.broadcast.join.ImageRowsOperatorFactory;
import dev.zaffre.broadcast.join.JoinDefinition;
import dev.zaffre.broadcast.join.JoinOperatorFactory;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.expression.ProjectOperatorFactory;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link PlanNode.PartitionedJoin}. It stages both sides, on disk if memory is short, builds an image, and replays the
 * probe rows through the operators of a broadcast join.
 */
public final class PartitionedJoinOperator implements Operator {
    private static final long MIN_FLUSH_SIZE = 256 << 10;

    private final PlanNode.PartitionedJoin node;
    private final OperatorContext context;
    private final JoinSide probeSide;
    private final JoinSide buildSide;
    private final PartitionImage image;

    /** The operators of each remaining pass over the probe rows. */
    private final Iterator<List<OperatorFactory>> passes;

    private @Nullable NestedPipeline pass;
    private CompletableFuture<?> blocker = CompletableFuture.completedFuture(null);
    private boolean inputFinished;

    public PartitionedJoinOperator(PlanNode.PartitionedJoin node, OperatorContext context) {
        this.node = node;
        this.context = context;
        probeSide = new JoinSide(node, false, context);
        buildSide = new JoinSide(node, true, context);
        image = new PartitionImage(context);
        List<OperatorFactory> matches = List.of(
                probeSide.getTable()::createSource,
                new JoinOperatorFactory(defineJoin(node.join().joinType()), image, null));
        passes = (node.preservesBuild() ? List.of(matches, listUnmatchedRowSteps()) : List.of(matches)).iterator();
    }

    @Override
    public boolean needsInput() {
        return !inputFinished && blocker.state() == CompletableFuture.State.SUCCESS;
    }

    @Override
    public void addInput(Batch batch) {
        checkSize(batch.rowCount());
        probeSide.addRows(batch);
        buildSide.addRows(batch);
        long bufferedSize =
                probeSide.getTable().getBufferedSize() + buildSide.getTable().getBufferedSize();
        // A full buffer doubles.
        if (bufferedSize >= MIN_FLUSH_SIZE && !context.getMemory().canGrow(2 * bufferedSize)) {
            blocker = context.runIo(() -> {
                probeSide.getTable().flush();
                buildSide.getTable().flush();
                return true;
            });
        }
    }

    @Override
    public void finishInput() {
        inputFinished = true;
        blocker = context.runIo(() -> {
            probeSide.getTable().seal();
            try (StagedTable buildRows = buildSide.getTable()) {
                buildRows.seal();
                image.buildSections(buildRows, defineJoin(node.join().joinType()), node.preservesBuild());
            }
            return true;
        });
    }

    @Override
    public @Nullable Batch getOutput() {
        if (blocker.isCompletedExceptionally()) {
            throw ZaffreException.from(blocker.exceptionNow());
        }
        if (!inputFinished || blocker.state() != CompletableFuture.State.SUCCESS) {
            return null;
        }
        if (pass == null) {
            pass = new NestedPipeline();
            pass.addOperators(passes.next(), context.getFragment());
        }
        Batch output = pass.pollOutput();
        if (pass.isFinished()) {
            pass.close();
            pass = null;
        }
        return output;
    }

    @Override
    public boolean isFinished() {
        return pass == null && !passes.hasNext();
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return blocker.isDone() ? null : blocker;
    }

    @Override
    public void close() {
        try (image;
                StagedTable _ = probeSide.getTable();
                StagedTable _ = buildSide.getTable()) {
            if (pass != null) {
                pass.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<OperatorFactory> listUnmatchedRowSteps() {
        PlanNode.BroadcastJoin join = node.join();
        JoinDefinition marking = defineJoin(JoinType.MATCHED_ROWS);
        PlanNode.ImageRows unmatched = new PlanNode.ImageRows(
                marking.node(), false, join.imageId(), join.imageTypes(), null, join.buildOutputs());
        List<Type> types = join.getOutputTypes();
        int probeOutputCount = join.probeOutputs().size();
        List<Expression> outputs = IntStream.range(0, types.size())
                .<Expression>mapToObj(index -> index < probeOutputCount
                        ? new Literal(types.get(index), null)
                        : new ColumnReference(index - probeOutputCount, types.get(index)))
                .toList();
        return List.of(
                probeSide.getTable()::createSource,
                new JoinOperatorFactory(marking, image, null),
                new ImageRowsOperatorFactory(unmatched, image),
                new ProjectOperatorFactory(new PlanNode.Project(unmatched, null, outputs)));
    }

    private JoinDefinition defineJoin(JoinType joinType) {
        PlanNode.BroadcastJoin join = node.join();
        return new JoinDefinition(
                new PlanNode.BroadcastJoin(
                        join.input(),
                        joinType,
                        join.imageId(),
                        join.imageTypes(),
                        join.probeKeys(),
                        null,
                        join.residual(),
                        join.probeOutputs(),
                        join.buildOutputs()),
                IntStream.range(0, join.probeKeys().size()).boxed().toList());
    }

    /** Probes of a file that is larger than the memory would each wait for the disk. */
    private void checkSize(int addedRowCount) {
        long limit = context.getMemory().getPool().getLimit();
        int rowCount = Math.max(
                probeSide.getTable().getRowCount(), buildSide.getTable().getRowCount());
        if (buildSide.getTable().estimateImageSize() > limit || addedRowCount > KeyIndex.MAX_ROW_COUNT - rowCount) {
            throw new ZaffreException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "One partition of a join is too large for worker.memory_limit (%s) after %d build rows and %d probe rows"
                            .formatted(
                                    Units.formatSize(limit),
                                    buildSide.getTable().getRowCount(),
                                    probeSide.getTable().getRowCount()));
        }
    }
}
