package dev.zaffre.join.partition;

import com.google.common.collect.Maps;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.InputMeter;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.join.image.KeyIndex;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link PlanNode.PartitionedJoin} as a {@link StagedJoin}. If that becomes too large, its rows and the remaining input
 * are split by hash, and each part is read and joined in the same way. The rows of one key are never split: their image is
 * a file that each probe reads in order.
 */
public final class PartitionedJoinOperator implements Operator {
    /** The part of a worker's memory above which an image is split, because each of its tasks probes one at random. */
    private static final double MAX_IMAGE_MEMORY_FRACTION = 0.125;

    /** The index of more rows misses the cache in nearly every insert and probe, which costs more than one split does. */
    private static final int MAX_CACHED_ROW_COUNT = 512 << 10;

    private static final int MAX_STAGED_ROW_COUNT = KeyIndex.MAX_ROW_COUNT / 2;

    /** Rows that precede any further input. {@code onEnd} runs after the last. */
    private record Replay(JoinSide side, SourceOperator source, Runnable onEnd) {}

    private final PlanNode.PartitionedJoin node;
    private final OperatorContext context;
    private final Map<JoinSide, List<ScratchVector>> selectedColumns;
    private final int[] selectedRows;
    private final Deque<Replay> replays = new ArrayDeque<>();
    private final Deque<JoinSplitter.Partition> pendingPartitions = new ArrayDeque<>();

    private JoinSplitter.Partition partition = new JoinSplitter.Partition(Map.of(), 0, false);
    private StagedJoin join;

    /** If present, it receives the rows of {@link #partition} instead of {@link #join}. */
    private @Nullable JoinSplitter splitter;

    private CompletableFuture<?> pendingIo = CompletableFuture.completedFuture(null);
    private boolean inputFinished;
    private boolean hasImage;

    public PartitionedJoinOperator(PlanNode.PartitionedJoin node, OperatorContext context) {
        this.node = node;
        this.context = context;
        selectedColumns = Maps.toMap(
                List.of(JoinSide.values()), side -> ScratchVector.createAll(side.listTypes(node), context.getMemory()));
        selectedRows = new int[context.getBatchSize()];
        join = new StagedJoin(node, false, context);
    }

    @Override
    public boolean needsInput() {
        return !inputFinished && replays.isEmpty() && isReady();
    }

    @Override
    public void addInput(Batch batch) {
        selectedColumns.forEach((side, columns) -> addRows(side, side.selectRows(node, batch, selectedRows, columns)));
        limitStagedRows();
    }

    @Override
    public void finishInput() {
        inputFinished = true;
    }

    @Override
    public @Nullable Batch getOutput() {
        if (pendingIo.isCompletedExceptionally()) {
            throw ZaffreException.from(pendingIo.exceptionNow());
        }
        if (!isReady()) {
            return null;
        }
        if (hasImage && !join.isFinished()) {
            return join.pollOutput();
        }
        if (!replays.isEmpty()) {
            continueReplay(replays.element());
        } else if (inputFinished) {
            finishPartition();
        }
        return null;
    }

    @Override
    public boolean isFinished() {
        return join.isFinished() && pendingPartitions.isEmpty();
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        if (!pendingIo.isDone()) {
            return pendingIo;
        }
        CompletableFuture<?> write = splitter == null ? null : splitter.getBlocker();
        return write != null || replays.isEmpty()
                ? write
                : replays.element().source().getBlocker();
    }

    @Override
    public long computeMaxGrowth(InputMeter input) {
        return hasImage && pendingPartitions.isEmpty() ? 0 : input.computeMaxGrowth();
    }

    @Override
    public boolean isSwappable() {
        return true;
    }

    @Override
    public void close() {
        join.close();
    }

    private boolean isReady() {
        return pendingIo.state() == CompletableFuture.State.SUCCESS && (splitter == null || splitter.isWritable());
    }

    private void addRows(JoinSide side, Batch rows) {
        if (splitter != null) {
            splitter.addRows(side, rows);
        } else if (rows.rowCount() > 0) {
            join.addRows(side, rows);
        }
    }

    private void limitStagedRows() {
        if (splitter != null) {
            return;
        }
        JoinSide largeSide = partition.isSkewed() ? null : findLargeSide();
        if (largeSide != null) {
            startSplit(largeSide);
        } else if (join.needsFlush()) {
            pendingIo = context.runIo(Executors.callable(join::flush));
        }
    }

    private @Nullable JoinSide findLargeSide() {
        for (JoinSide side : JoinSide.values()) {
            if (join.getTable(side).getRowCount() > MAX_STAGED_ROW_COUNT) {
                return side;
            }
        }
        // The output of a split join loses its dictionaries.
        if (partition.depth() == 0
                && join.getTable(JoinSide.BUILD).getRowCount() > MAX_CACHED_ROW_COUNT
                && node.getOutputTypes().stream().noneMatch(type -> type.getLayout() == Layout.STRING)) {
            return JoinSide.BUILD;
        }
        double maxImageSize =
                MAX_IMAGE_MEMORY_FRACTION * context.getMemory().getPool().getLimit();
        return join.getTable(JoinSide.BUILD).estimateImageSize() > maxImageSize ? JoinSide.BUILD : null;
    }

    private void startSplit(JoinSide largeSide) {
        splitter = new JoinSplitter(node, partition.depth(), largeSide, context);
        replays.push(new Replay(JoinSide.PROBE, join.createSource(JoinSide.PROBE), join::close));
        replays.push(new Replay(JoinSide.BUILD, join.createSource(JoinSide.BUILD), () -> {}));
        pendingIo = context.runIo(() -> {
            join.seal();
            return true;
        });
    }

    private void continueReplay(Replay replay) {
        if (replay.source().isFinished()) {
            replays.remove().onEnd().run();
            return;
        }
        Batch rows = replay.source().getOutput();
        if (rows != null) {
            addRows(replay.side(), rows);
            limitStagedRows();
        }
    }

    /** Takes the next step for a partition whose rows have all been added. */
    private void finishPartition() {
        if (splitter == null && !hasImage) {
            hasImage = true;
            if (join.isSmall()) {
                join.buildImage();
            } else {
                pendingIo = context.runIo(Executors.callable(join::buildImage));
            }
        } else if (splitter == null) {
            startNextPartition();
        } else if (splitter.flush()) {
            splitter.finish().forEach(pendingPartitions::push);
            startNextPartition();
        }
    }

    private void startNextPartition() {
        join.close();
        join = new StagedJoin(node, true, context);
        splitter = null;
        hasImage = false;
        partition = pendingPartitions.remove();
        partition.sources().forEach((side, source) -> replays.add(new Replay(side, source, source::close)));
    }
}
