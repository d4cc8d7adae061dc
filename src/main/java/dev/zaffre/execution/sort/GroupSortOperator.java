package dev.zaffre.execution.sort;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.CountingSort;
import dev.zaffre.columnar.LongBounds;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.InputMeter;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.rows.ScratchArrays;
import dev.zaffre.execution.spill.FrameQueue;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link PlanNode.GroupSort}. The rows of the first group go straight to a sort. Those of the others wait as encoded frames, which
 * take a third of a sort's memory and move to disk unchanged. So only a group that exceeds the memory by itself needs a merge.
 * Each waiting group has a buffer for each column, so several groups of a wide input wait and are sorted together.
 */
public final class GroupSortOperator implements Operator {
    private static final int FRAME_ROW_COUNT = 2_048;
    private static final int FRAME_BYTE_COUNT = 256 << 10;

    /** Frames spill while this much memory is still free, so that the running sort need not. */
    private static final long SORT_RESERVE_BYTES = 4L * Batch.MAX_BYTE_COUNT;

    /** The Java heap of one column of a {@link BatchBuilder}. */
    private static final int COLUMN_HEAP_BYTES = 400;

    private static final int MAX_BUFFER_HEAP_BYTES = 8 << 20;

    /** The index of the {@link WaitingGroup} that has only the rows of {@link #firstKey}. */
    private static final long FIRST_INDEX = -1;

    private final PlanNode.GroupSort node;
    private final List<Type> types;
    private final OperatorContext context;
    private final BatchEncoder encoder;
    private final BatchDecoder decoder;
    private final NavigableMap<Long, WaitingGroup> groupsByIndex = new TreeMap<>();
    private final Map<Long, Long> indexesByKey = new HashMap<>();
    private final int maxGroupCount;
    private Buffer frame = Buffer.EMPTY;
    private int[] buckets = {};
    private int[] bucketEnds = {};
    private int[] rows = {};

    private SortOperator sort;
    private OperatorContext sortContext;
    private @Nullable Long firstKey;

    /** The group whose frames {@link #sort} is receiving. */
    private @Nullable FrameQueue sortInput;

    private @Nullable CompletableFuture<?> transfer;
    private boolean isInputFinished;
    private boolean isSortInputFinished;

    public GroupSortOperator(PlanNode.GroupSort node, OperatorContext context) {
        this.node = node;
        this.context = context;
        types = node.getOutputTypes();
        maxGroupCount = Math.max(1, MAX_BUFFER_HEAP_BYTES / COLUMN_HEAP_BYTES / types.size());
        encoder = new BatchEncoder(context.getMemory());
        decoder = new BatchDecoder(
                types, context.getMemory(), context.getFragment().memory());
        sortContext = context.createChild();
        sort = new SortOperator(types, node.order(), Long.MAX_VALUE, sortContext);
    }

    @Override
    public boolean needsInput() {
        return !isInputFinished && transfer == null && sort.needsInput();
    }

    @Override
    public void addInput(Batch batch) {
        int rowCount = batch.rowCount();
        Buffer keys = batch.getColumn(node.groupColumn()).values();
        LongBounds bounds = LongBounds.compute(keys, rowCount);
        if (firstKey == null) {
            firstKey = bounds.minimum();
        }
        if (bounds.minimum() == firstKey && bounds.maximum() == firstKey) {
            sort.addInput(batch);
        } else {
            distributeRows(batch, keys, bounds);
        }
        relieveMemory();
    }

    @Override
    public void finishInput() {
        isInputFinished = true;
    }

    @Override
    public @Nullable Batch getOutput() {
        if (transfer != null) {
            if (transfer.isDone()) {
                transfer = null;
                relieveMemory();
            }
        } else if (sort.isFinished()) {
            startNextGroup();
        } else if (!sort.needsInput()) {
            return sort.getOutput();
        } else if (isInputFinished) {
            feedSort();
        }
        return null;
    }

    @Override
    public boolean isFinished() {
        return isSortInputFinished && sort.isFinished() && groupsByIndex.isEmpty();
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return transfer != null ? transfer : sort.getBlocker();
    }

    @Override
    public long computeMaxGrowth(InputMeter meter) {
        return meter.computeMaxGrowth();
    }

    @Override
    public boolean releaseMemory() {
        if (transfer != null && !transfer.isDone()) {
            return true;
        }
        transfer = null;
        return spillFrames() || sort.releaseMemory();
    }

    private void distributeRows(Batch batch, Buffer keys, LongBounds bounds) {
        int rowCount = batch.rowCount();
        int bucketCount = Math.toIntExact(bounds.maximum() - bounds.minimum() + 1);
        buckets = ScratchArrays.ensureLength(buckets, rowCount);
        rows = ScratchArrays.ensureLength(rows, rowCount);
        bucketEnds = ScratchArrays.ensureLength(bucketEnds, bucketCount + 1);
        for (int row = 0; row < rowCount; row++) {
            buckets[row] = (int) (keys.getLong(row) - bounds.minimum());
        }
        CountingSort.sortRows(buckets, rowCount, bucketEnds, bucketCount, rows);
        for (int bucket = 0, start = 0; bucket < bucketCount; start = bucketEnds[bucket++]) {
            int count = bucketEnds[bucket] - start;
            if (count > 0) {
                System.arraycopy(rows, start, buckets, 0, count);
                findGroup(bounds.minimum() + bucket).appendRows(batch, buckets, count);
            }
        }
    }

    private WaitingGroup findGroup(long key) {
        long index = key == requireNonNull(firstKey)
                ? FIRST_INDEX
                : indexesByKey.computeIfAbsent(key, _ -> (long) indexesByKey.size() % maxGroupCount);
        WaitingGroup group = groupsByIndex.computeIfAbsent(index, _ -> new WaitingGroup(key));
        group.hasOtherKeys |= key != group.key;
        return group;
    }

    private void feedSort() {
        relieveMemory();
        if (transfer != null) {
            return;
        }
        WaitingGroup firstGroup = groupsByIndex.remove(FIRST_INDEX);
        if (firstGroup != null) {
            sortInput = firstGroup.finishFrames();
        }
        FrameQueue frames = sortInput;
        if (frames == null || frames.isEmpty()) {
            sort.finishInput();
            isSortInputFinished = true;
            return;
        }
        transfer = frames.loadFirst();
        if (transfer == null) {
            var _ = frames.removeFirst(bytes -> {
                sort.addInput(decoder.decode(bytes));
                return true;
            });
        }
    }

    private void startNextGroup() {
        if (!groupsByIndex.isEmpty()) {
            sortContext.getMemory().close();
            sortContext = context.createChild();
            WaitingGroup group = groupsByIndex.pollFirstEntry().getValue();
            List<SortKey> order = new ArrayList<>(node.order());
            if (group.hasOtherKeys) {
                order.addAll(0, SortKey.listAscending(List.of(node.groupColumn())));
            }
            sort = new SortOperator(types, order, Long.MAX_VALUE, sortContext);
            sortInput = group.finishFrames();
            isSortInputFinished = false;
        }
    }

    /** Many groups may hold more memory in their incomplete frames than in the complete ones. */
    private void relieveMemory() {
        if (!context.getMemory().canGrow(SORT_RESERVE_BYTES)
                && !spillFrames()
                && countBufferBytes() > SORT_RESERVE_BYTES) {
            groupsByIndex.values().forEach(WaitingGroup::finishFrames);
            var _ = spillFrames();
        }
    }

    private long countBufferBytes() {
        return groupsByIndex.values().stream()
                .mapToLong(group -> group.bufferMemory.getUsedBytes())
                .sum();
    }

    /** Starts one write, of the group that will be sorted last, and returns whether it has. */
    private boolean spillFrames() {
        for (WaitingGroup group : groupsByIndex.descendingMap().values()) {
            if (group.frames.getResidentBytes() > 0 && group.frames.spillFrames(0)) {
                CompletableFuture<?> write = group.frames.getBlocker();
                transfer = write != null ? write : CompletableFuture.completedFuture(true);
                return true;
            }
        }
        return false;
    }

    /** The rows that no sort has received, of the group {@code key} and perhaps of others. */
    private final class WaitingGroup {
        private final long key;
        private final FrameQueue frames = new FrameQueue(context);
        private MemoryContext bufferMemory = context.getMemory().createChild();
        private BatchBuilder buffer = new BatchBuilder(types, bufferMemory);
        private boolean hasOtherKeys;

        WaitingGroup(long key) {
            this.key = key;
            context.getMemory().reserveHeap((long) COLUMN_HEAP_BYTES * types.size());
        }

        void appendRows(Batch batch, int[] groupRows, int count) {
            buffer.appendRows(batch, groupRows, count);
            if (buffer.getRowCount() < FRAME_ROW_COUNT && buffer.getByteCount() < FRAME_BYTE_COUNT) {
                return;
            }
            if (key == requireNonNull(firstKey)) {
                sort.addInput(buffer.build(Batch.NO_SOURCE));
            } else {
                encodeRows(buffer.build(Batch.NO_SOURCE));
            }
            buffer.reset();
        }

        /** Returns the frames of all rows so far. */
        FrameQueue finishFrames() {
            if (buffer.getRowCount() > 0) {
                encodeRows(buffer.build(Batch.NO_SOURCE));
            }
            bufferMemory.close();
            bufferMemory = context.getMemory().createChild();
            buffer = new BatchBuilder(types, bufferMemory);
            return frames;
        }

        /** Halves a batch whose dictionaries expand to many bytes. */
        private void encodeRows(Batch batch) {
            long maxSize = BatchEncoder.getMaxEncodedSize(batch);
            int half = batch.rowCount() / 2;
            if (maxSize > Batch.MAX_BYTE_COUNT && half > 0) {
                encodeRows(batch.slice(0, half));
                encodeRows(batch.slice(half, batch.rowCount() - half));
            } else {
                frame = context.getMemory().grow(frame, maxSize);
                frames.add(frame.slice(0, encoder.encode(batch, frame)));
            }
        }
    }
}
