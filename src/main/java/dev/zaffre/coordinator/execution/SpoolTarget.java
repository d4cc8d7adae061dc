package dev.zaffre.coordinator.execution;

import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.execution.ResultSequences.Group;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.FrameTag;
import dev.zaffre.exchange.ResultSources;
import dev.zaffre.exchange.RowHasher;
import dev.zaffre.exchange.SplitCoverage;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.spool.ResultWriter;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a client's result to the spool. A new attempt restarts it if it can, and otherwise resumes it exactly. */
final class SpoolTarget implements ResultTarget {
    private static final int FIRST_FRAME_SIZE = 64 << 10;
    private static final int FRAME_SIZE = 512 << 10;
    /** A client that has freed no spool space for this long is idle. */
    private static final Duration IDLE_TIME = Duration.ofSeconds(2);

    /** A sink appends at most this much to a full spool to reach one of the {@link SortBoundaries}. */
    private static final int MAX_BOUNDARY_SEARCH_BYTES = 4 * FRAME_SIZE;

    /** A result with a limit of up to this many rows is expected to be spooled without a fetch. */
    private static final int MAX_SMALL_ROW_COUNT = 10_000;

    private final QueryPlan plan;
    private final ResultWriter writer;
    private final MemoryShortage memoryShortage;
    private final ResultSequences sequences;
    private final SortBoundaries boundaries;

    /** The distinct contents of the subqueries' images in the attempts that have spooled rows. */
    private final Set<List<Long>> subqueryHashes = new HashSet<>();

    private final Map<Group, RowLedger> ledgersByGroup = new HashMap<>();
    private final Map<Integer, BitSet> completeSplitsByFragment = new HashMap<>();
    private volatile boolean hasRows;
    private volatile boolean hasProgressed;
    private volatile boolean endsAtBoundary;
    private volatile boolean complete;
    private volatile boolean expectsPrefix;
    private volatile boolean hasPrefix;
    private volatile long prefixRowCount;

    SpoolTarget(QueryPlan plan, ResultWriter writer, MemoryShortage memoryShortage) {
        this.memoryShortage = memoryShortage;
        this.plan = plan;
        this.writer = writer;
        sequences = new ResultSequences(plan);
        boundaries = new SortBoundaries(plan);
    }

    @Override
    public QueryPlan adaptPlan(QueryPlan attemptPlan) {
        return sequences.removeOffset(attemptPlan);
    }

    @Override
    public void recordImages(Map<Integer, ImageDescriptor> descriptors) {
        subqueryHashes.add(plan.images().stream()
                .filter(ImageSpec.QueryImage.class::isInstance)
                .flatMap(image -> Objects.requireNonNull(descriptors.get(image.id())).listSections().stream())
                .flatMap(section -> Stream.of(
                        section.id().contentHash(), (long) section.id().index().rowCount()))
                .toList());
    }

    @Override
    public boolean hasProgressed() {
        return hasProgressed;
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
        hasProgressed = false;
        if (writer.tryReset()) {
            subqueryHashes.clear();
            ledgersByGroup.clear();
            completeSplitsByFragment.clear();
            hasRows = false;
            hasPrefix = false;
            prefixRowCount = 0;
        } else {
            ledgersByGroup.values().forEach(RowLedger::beginResume);
        }
    }

    @Override
    public boolean isRetrySafe() {
        return sequences.hasRepeatableRows();
    }

    @Override
    public boolean tryExpectPrefix() {
        expectsPrefix = true;
        return true;
    }

    @Override
    public boolean hasPrefix() {
        return hasPrefix;
    }

    @Override
    public boolean hasSpace() {
        return writer.getBlocker() == null;
    }

    @Override
    public boolean isAwaited() {
        return writer.isAwaited();
    }

    @Override
    public Map<Integer, BitSet> getCompleteSplits() {
        return completeSplitsByFragment;
    }

    @Override
    public boolean mayRetainWorkers() {
        return !sequences.hasRepeatableOrder()
                && !boundaries.areKnown()
                && plan.getRoot().listSteps().stream().noneMatch(SpoolTarget::hasSmallLimit);
    }

    private static boolean hasSmallLimit(PlanNode step) {
        return (step instanceof PlanNode.Sort sort && sort.limit() <= MAX_SMALL_ROW_COUNT)
                || (step instanceof PlanNode.Limit limit && limit.limit() <= MAX_SMALL_ROW_COUNT);
    }

    private boolean hasUnchangedImages() {
        return subqueryHashes.size() == 1 || plan.images().stream().allMatch(ImageSpec.TableImage.class::isInstance);
    }

    private RowLedger getLedger(int sequence) {
        return ledgersByGroup.computeIfAbsent(sequences.getGroup(sequence), _ -> new RowLedger());
    }

    private final class Sink implements FrameSink {
        private final MemoryContext memory;
        private final RowHasher hasher = new RowHasher();
        private long lastWriteNanos = System.nanoTime();
        private boolean searchesBoundary;
        /** The bytes that the search has appended since the spool last had space. */
        private long searchedBytes;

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
            int sequence = sequences.getSequence(tag.sourceId());
            Group group = sequences.getGroup(sequence);
            RowLedger ledger = getLedger(sequence);
            int repeatedCount = (int) Math.min(tag.rowCount(), ledger.countRowsToDrop(sequence));
            int newCount = tag.rowCount() - repeatedCount;
            int startRow = repeatedCount + Math.clamp(group.startOffset() - ledger.getRowCount(), 0, newCount);
            int endRow = repeatedCount + Math.clamp(group.endOffset() - ledger.getRowCount(), 0, newCount);
            if (newCount == 0) {
                ledger.recordDropped(sequence, repeatedCount, tag.rowHash());
            } else if (endRow - startRow == tag.rowCount()) {
                if (searchesBoundary) {
                    suspendAtFirstBoundary(sequence, frame);
                }
                append(frame);
                ledger.recordSpooled(sequence, newCount, tag.rowHash());
            } else {
                try (MemoryContext scratch = memory.createChild()) {
                    Batch batch = decodeFrame(frame, scratch);
                    ledger.recordDropped(sequence, repeatedCount, hasher.sumHashes(batch.slice(0, repeatedCount)));
                    recordRows(sequence, batch.slice(repeatedCount, startRow - repeatedCount));
                    appendRows(sequence, batch.slice(startRow, endRow - startRow), new BatchEncoder(scratch));
                    recordRows(sequence, batch.slice(endRow, tag.rowCount() - endRow));
                }
            }
            if (sequences.completesSplit(tag) && ledger.countRowsToDrop(sequence) == 0) {
                completeSplitsByFragment
                        .computeIfAbsent(ResultSources.getFragmentId(sequence), _ -> new BitSet())
                        .set(ResultSources.getSplitId(sequence));
                ledger.removeSequence(sequence);
            }
        }

        @Override
        public void finish(SplitCoverage coverage) {
            long expectedCount = prefixRowCount;
            for (Map.Entry<Group, RowLedger> entry : ledgersByGroup.entrySet()) {
                Group group = entry.getKey();
                long rowCount = entry.getValue().getRowCount();
                // An attempt that satisfies the limit may have taken its rows from other sequences.
                if (rowCount < group.endOffset() || !hasUnchangedImages()) {
                    entry.getValue().checkAllDropped();
                }
                expectedCount += Math.clamp(rowCount, group.startOffset(), group.endOffset()) - group.startOffset();
            }
            long appendedCount = writer.getAppendedRowCount();
            if (appendedCount != expectedCount) {
                // The counts also differ for a result that has failed, which keeps its own error.
                writer.fail(new ZaffreException(
                        ErrorCode.INTERNAL_ERROR,
                        "The spool received %d rows instead of %d".formatted(appendedCount, expectedCount)));
            } else if (expectsPrefix && !hasPrefix) {
                prefixRowCount = expectedCount;
                ledgersByGroup.clear();
                hasPrefix = true;
                return;
            }
            complete = true;
            writer.finish();
        }

        @Override
        public @Nullable CompletableFuture<?> flush() {
            CompletableFuture<?> blocker = complete ? null : writer.getBlocker();
            hasProgressed = hasProgressed || blocker != null;
            if (blocker == null) {
                searchesBoundary = false;
                searchedBytes = 0;
            } else if (needsSuspension()) {
                // Only a result that another attempt continues exactly, or that has delivered no row, can be
                // recomputed.
                if (sequences.hasRepeatableOrder() || endsAtBoundary || writer.tryReset()) {
                    throw new SuspensionException();
                }
                searchesBoundary = boundaries.areKnown() && memoryShortage.requiresSortSuspension();
            }
            return searchesBoundary && searchedBytes < MAX_BOUNDARY_SEARCH_BYTES ? null : blocker;
        }

        /** Returns only if {@code frame} has no boundary. */
        private void suspendAtFirstBoundary(int sequence, Buffer frame) {
            searchedBytes += frame.size();
            try (MemoryContext scratch = memory.createChild()) {
                Batch batch = decodeFrame(frame, scratch);
                OptionalInt boundary = boundaries.findFirstBoundary(batch);
                if (boundary.isPresent()) {
                    appendRows(sequence, batch.slice(0, boundary.getAsInt()), new BatchEncoder(scratch));
                    endsAtBoundary = true;
                    throw new SuspensionException();
                }
            }
        }

        private Batch decodeFrame(Buffer frame, MemoryContext scratch) {
            return new BatchDecoder(plan.getRoot().root().getOutputTypes(), scratch).decode(frame);
        }

        private boolean needsSuspension() {
            return memoryShortage.requiresSuspension()
                    && System.nanoTime() - lastWriteNanos > IDLE_TIME.toNanos()
                    && !writer.isAwaited();
        }

        /** Encoding can fail for lack of memory, so each frame enters the ledger only after the spool has it. */
        private void appendRows(int sequence, Batch rows, BatchEncoder encoder) {
            int rowCount = rows.rowCount();
            if (rowCount > 1 && BatchEncoder.getMaxEncodedSize(rows) > FRAME_SIZE) {
                appendRows(sequence, rows.slice(0, rowCount / 2), encoder);
                appendRows(sequence, rows.slice(rowCount / 2, rowCount - rowCount / 2), encoder);
            } else if (rowCount > 0) {
                append(encoder.encode(rows));
                recordRows(sequence, rows);
            }
        }

        private void recordRows(int sequence, Batch rows) {
            if (rows.rowCount() > 0) {
                getLedger(sequence).recordSpooled(sequence, rows.rowCount(), hasher.sumHashes(rows));
            }
        }

        private void append(Buffer frame) {
            hasRows = true;
            hasProgressed = true;
            endsAtBoundary = false;
            writer.append(frame);
        }
    }
}
