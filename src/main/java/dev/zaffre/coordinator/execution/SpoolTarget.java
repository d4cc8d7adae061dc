package dev.zaffre.coordinator.execution;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.FrameTag;
import dev.zaffre.exchange.RowHasher;
import dev.zaffre.exchange.SplitCoverage;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.spool.ResultWriter;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Writes a client's result to the spool. A new attempt restarts it if it can, and otherwise resumes it exactly. */
final class SpoolTarget implements ResultTarget {
    private static final int FIRST_FRAME_SIZE = 64 << 10;
    private static final int FRAME_SIZE = 512 << 10;
    /** A client that has freed no spool space for this long is idle. */
    private static final Duration IDLE_TIME = Duration.ofSeconds(2);

    private final QueryPlan plan;
    private final ResultWriter writer;
    private final MemoryShortage memoryShortage;
    private final boolean hasSequencePerSplit;
    /** A subquery may give other rows when it runs again, and then every spooled row has to be checked. */
    private final boolean skipsCompleteSplits;

    private final RowLedger ledger = new RowLedger();
    private final Set<Integer> completeSplitIds = ConcurrentHashMap.newKeySet();
    private volatile boolean hasRows;
    private volatile boolean complete;

    SpoolTarget(QueryPlan plan, ResultWriter writer, MemoryShortage memoryShortage) {
        this.memoryShortage = memoryShortage;
        this.plan = plan;
        this.writer = writer;
        hasSequencePerSplit = keepsSplitOrder(plan);
        skipsCompleteSplits =
                hasSequencePerSplit && plan.images().stream().allMatch(ImageSpec.TableImage.class::isInstance);
    }

    @Override
    public FrameSink openSink(OperatorContext context) {
        return new Sink(context.getMemory());
    }

    @Override
    public boolean isComplete() {
        return complete;
    }

    @Override
    public void prepareRetry() {
        if (writer.tryReset()) {
            ledger.clear();
            completeSplitIds.clear();
            hasRows = false;
        } else {
            ledger.beginResume();
        }
    }

    @Override
    public boolean isRetrySafe() {
        return !hasRows || hasSequencePerSplit || plan.ordered();
    }

    @Override
    public boolean isAwaited() {
        return writer.isAwaited();
    }

    @Override
    public Set<Integer> getCompleteSplitIds() {
        return Collections.unmodifiableSet(completeSplitIds);
    }

    /** Returns whether each result row comes from one split, in an order that depends on that split alone. */
    private static boolean keepsSplitOrder(QueryPlan plan) {
        Fragment source = plan.fragments().getFirst();
        return plan.fragments().size() == 2
                && plan.getRoot().root() instanceof PlanNode.RemoteSource
                && source.placement() == Fragment.Placement.SOURCE
                && source.output().equals(new Output.Gather(null))
                && source.listSteps().stream().allMatch(step -> switch (step) {
                    case PlanNode.Scan _, PlanNode.Project _, PlanNode.LookupJoin _ -> true;
                    case PlanNode.BroadcastJoin join -> join.joinType() != JoinType.MATCHED_ROWS;
                    default -> false;
                });
    }

    private final class Sink implements FrameSink {
        private final MemoryContext memory;
        private long lastWriteNanos = System.nanoTime();

        Sink(MemoryContext memory) {
            this.memory = memory;
        }

        @Override
        public int getFrameSize() {
            return hasRows ? FRAME_SIZE : FIRST_FRAME_SIZE;
        }

        @Override
        public void write(Buffer frame, FrameTag tag) {
            lastWriteNanos = System.nanoTime();
            int sequence = hasSequencePerSplit ? tag.sourceId() : Batch.NO_SOURCE;
            long dropCount = ledger.countRowsToDrop(sequence);
            if (dropCount == 0) {
                append(sequence, frame, tag.rowCount(), tag.rowHash());
            } else if (dropCount >= tag.rowCount()) {
                ledger.recordDropped(sequence, tag.rowCount(), tag.rowHash());
            } else {
                appendRemainder(sequence, frame, tag, (int) dropCount);
            }
            if (skipsCompleteSplits && tag.endsSource() && ledger.countRowsToDrop(sequence) == 0) {
                completeSplitIds.add(sequence);
                ledger.removeSequence(sequence);
            }
        }

        @Override
        public void finish(SplitCoverage coverage) {
            ledger.checkAllDropped();
            complete = true;
            writer.finish();
        }

        @Override
        public @Nullable CompletableFuture<?> flush() {
            CompletableFuture<?> blocker = complete ? null : writer.getBlocker();
            if (blocker != null && tryPrepareSuspension()) {
                throw new SuspensionException();
            }
            return blocker;
        }

        /** Only a result that keeps split order, or that has delivered no row, can be recomputed without risk. */
        private boolean tryPrepareSuspension() {
            return memoryShortage.requiresSuspension()
                    && System.nanoTime() - lastWriteNanos > IDLE_TIME.toNanos()
                    && !writer.isAwaited()
                    && (skipsCompleteSplits || writer.tryReset());
        }

        private void append(int sequence, Buffer frame, int rowCount, long rowHash) {
            ledger.recordSpooled(sequence, rowCount, rowHash);
            hasRows = true;
            writer.append(frame);
        }

        private void appendRemainder(int sequence, Buffer frame, FrameTag tag, int dropCount) {
            try (MemoryContext scratch = memory.createChild()) {
                Batch batch = new BatchDecoder(plan.getRoot().root().getOutputTypes(), scratch).decode(frame);
                long droppedHash = new RowHasher().sumHashes(batch.slice(0, dropCount));
                ledger.recordDropped(sequence, dropCount, droppedHash);
                Batch remainder = batch.slice(dropCount, batch.rowCount() - dropCount);
                Buffer encoded = new BatchEncoder(scratch).encode(remainder);
                append(sequence, encoded, remainder.rowCount(), tag.rowHash() - droppedHash);
            }
        }
    }
}
