package dev.zaffre.lookup;

import com.google.common.collect.Iterables;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SpanEvent;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.CpuAccount;
import dev.zaffre.execution.LookupWaits;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.lookup.table.RowBlock;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Joins its input with a lookup table, in input order. Each batch is probed on arrival and then waits in a queue while
 * later batches are probed, so their round trips overlap. A batch that waits for nothing is not copied. Small batches
 * are merged before they are probed. A batch whose looked-up rows are large is probed and emitted in several ranges.
 */
final class LookupJoinOperator implements Operator {
    private static final CompletableFuture<?> READY = CompletableFuture.completedFuture(true);
    private static final int SMALL_BATCH_DIVISOR = 4;
    /** The expected size of the looked-up rows of one range. The rest of a block is for rows above the average. */
    private static final long RANGE_BYTE_COUNT = RowBlock.MAX_BOUNDED_BYTE_COUNT / 4;

    /** The heap of the arrays of {@link #prober} and {@link #output}, for each row of a range. */
    private static final int HEAP_BYTES_PER_ROW = 80;

    private final List<Type> inputTypes;
    private final int keyColumnIndex;
    private final String attemptId;
    private final LookupWaits lookupWaits;
    private final int batchSize;
    private final long maxQueuedBytes;
    private final MemoryContext memory;
    private final CacheLease lease;
    private final KeyDemand demand;
    private final MissRate missRate;
    private final ProbeOptions.Route route;
    private final CpuAccount cpuAccount;
    private final CacheProber prober;
    private final JoinOutput output;

    private final Deque<HeldBatch> queue = new ArrayDeque<>();
    private final Deque<HeldBatch> spareBatches = new ArrayDeque<>();
    /** Small batches that come after the queue and are not probed yet. */
    private @Nullable HeldBatch mergedBatch;
    /** The batch that the last output refers to. */
    private @Nullable HeldBatch emittedBatch;

    /** The most rows of a range, once its heap is reserved. Until then it is 0. */
    private int maxRangeRowCount;

    /** The probes since {@link #flushRequests}. */
    private int unflushedProbeCount;

    private long queuedInputBytes;
    private long queuedRowCount;
    private boolean isInputFinished;
    /** Whether the first queued batch was probed behind another, and no output has waited for it yet. */
    private boolean isHeadPrefetched;
    /** Whether {@link #balancePrefetches} has left queued batches without a probe. */
    private boolean hasDeferredProbes;

    LookupJoinOperator(
            PlanNode.LookupJoin node,
            CacheLease lease,
            KeyDemand demand,
            MissRate missRate,
            ProbeOptions.Route route,
            LookupMetrics metrics,
            long maxQueuedBytes,
            OperatorContext context) {
        this.inputTypes = node.input().getOutputTypes();
        this.keyColumnIndex = node.probeKey();
        this.attemptId = context.getFragment().queryId();
        this.lookupWaits = context.getFragment().cpuAccount().getLookupWaits();
        this.batchSize = context.getBatchSize();
        this.maxQueuedBytes = maxQueuedBytes;
        this.memory = context.getMemory();
        this.lease = lease;
        this.demand = demand;
        this.missRate = missRate;
        this.route = route;
        this.prober = new CacheProber(metrics);
        this.cpuAccount = context.getFragment().cpuAccount();
        this.output = new JoinOutput(node, memory);
    }

    @Override
    public boolean needsInput() {
        HeldBatch last = queue.peekLast();
        if (last == null || isInputFinished) {
            return !isInputFinished;
        }
        // A row may be held twice: in its key group and in the probe result.
        RowCache cache = last.getProbeResult().getCache();
        long lookupBytes = 2 * queuedRowCount * cache.estimateRowBytes();
        return !last.isBorrowed()
                && queuedInputBytes + lookupBytes < maxQueuedBytes
                && memory.canGrow(0)
                && cache.canBufferMoreKeys(getPriority());
    }

    @Override
    public void addInput(Batch batch) {
        if (mergedBatch != null && !mergedBatch.canAppend(batch, batchSize)) {
            probeMergedBatch();
        }
        if (mergedBatch != null || batch.rowCount() < batchSize / SMALL_BATCH_DIVISOR) {
            mergedBatch = mergedBatch != null ? mergedBatch : acquireBatch();
            mergedBatch.copyInput(batch);
            if (mergedBatch.getRowCount() >= batchSize / SMALL_BATCH_DIVISOR) {
                probeMergedBatch();
            }
            return;
        }
        HeldBatch held = acquireBatch();
        held.borrowInput(batch);
        queue.add(held);
        probeBatch(held);
        ProbeResult result = held.getProbeResult();
        if (queue.size() > 1 || result.findBlocker() != null || !lease.isFresh(result.getCache())) {
            held.copyBorrowedInput();
        }
        countQueuedBatch(held, 1);
    }

    @Override
    public void finishInput() {
        isInputFinished = true;
        probeMergedBatch();
        flushRequests();
    }

    @Override
    public @Nullable Batch getOutput() {
        recycleEmittedBatch();
        while (!queue.isEmpty() && findBlocker() == null) {
            HeldBatch held = queue.element();
            resolveRows(held);
            if (!held.isProbed()) {
                continue;
            }
            Batch batch = output.joinRows(held.getProbedInput(), held.getProbeResult());
            if (held.finishRange()) {
                emittedBatch = queue.remove();
                isHeadPrefetched = !queue.isEmpty();
                countQueuedBatch(held, -1);
            }
            if (batch != null) {
                return batch;
            }
            recycleEmittedBatch();
        }
        isHeadPrefetched = false;
        return null;
    }

    @Override
    public boolean isFinished() {
        return isInputFinished && queue.isEmpty();
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        probeMergedBatch();
        if (queue.isEmpty()) {
            return null;
        }
        // The last output may refer to the previous range, which the next probe overwrites.
        CompletableFuture<?> blocker = queue.element().isProbed() ? findBlocker() : null;
        if (blocker == null) {
            return READY;
        }
        // Keys can still fill their request while a large join awaits its input, or once those of the awaited batch
        // have left.
        if (needsInput()
                ? getPriority() != KeyPriority.BULK
                : isInputFinished || queue.size() == 1 || unflushedProbeCount >= queue.size()) {
            flushRequests();
        }
        lookupWaits.recordWait(blocker);
        SpanEvent.recordWait(lease.isBarrier(blocker) ? "barrier" : "store", attemptId, blocker);
        return blocker;
    }

    /** Frees the spare batches, and the worker's buffers of the lookups that have completed. */
    @Override
    public boolean releaseMemory() {
        spareBatches.forEach(HeldBatch::close);
        spareBatches.clear();
        balancePrefetches();
        for (HeldBatch held : queue) {
            if (held.getProbeResult().hasSucceeded() && !held.getProbeResult().hasExpiredRows()) {
                resolveRows(held);
            }
        }
        return false;
    }

    @Override
    public void close() {
        queue.forEach(HeldBatch::close);
        if (emittedBatch != null) {
            emittedBatch.close();
        }
    }

    /** Returns what the first queued batch waits for, if anything. Freshness is decided after its rows have arrived. */
    private @Nullable CompletableFuture<?> findBlocker() {
        HeldBatch head = queue.element();
        ProbeResult result = head.getProbeResult();
        balancePrefetches();
        if (isHeadPrefetched && result.hasFailed()) {
            // Behind a slow client, the failure may be from an outage that has long ended.
            isHeadPrefetched = false;
            reprobeQueue(held -> held.getProbeResult().hasFailed());
        }
        while (true) {
            while (!head.isProbed()) {
                probeBatch(head);
                flushRequests();
            }
            CacheLease.Binding binding = lease.getBinding();
            if (!result.getCache().equals(binding.cache())) {
                reprobeQueue(held -> !held.getProbeResult().getCache().equals(binding.cache()));
                continue;
            }
            boolean isFresh = lease.isFresh(binding.cache());
            if (isFresh && result.isSpeculative()) {
                reprobeQueue(held -> !confirmRows(held));
                continue;
            }
            CompletableFuture<?> blocker = result.findBlocker();
            if (blocker != null && blocker.isCompletedExceptionally()) {
                // The failure may have ended the sharing of a cache with columns that this join does not read.
                if (getCache().equals(binding.cache())) {
                    handleFailure(head, ZaffreException.from(blocker.exceptionNow()));
                }
                continue;
            }
            if (blocker != null) {
                return blocker;
            }
            if (!binding.barrier().isDone() && !isFresh) {
                return binding.barrier();
            }
            if (result.hasExpiredRows()) {
                head.cancelProbe();
            } else if (isFresh && lease.isFresh(binding.cache())) {
                // The rows that have just arrived can have ended the lifetime of the cache.
                return null;
            }
        }
    }

    private boolean confirmRows(HeldBatch held) {
        ProbeResult result = held.getProbeResult();
        Batch input = held.getProbedInput();
        return !result.isSpeculative()
                || (lease.isFresh(result.getCache())
                        && prober.confirmRows(input.getColumn(keyColumnIndex), input.rowCount(), result));
    }

    /** Cancels the probe of {@code held} if another may succeed, and throws {@code failure} of its blocker otherwise. */
    private static void handleFailure(HeldBatch held, ZaffreException failure) {
        boolean dependsOnKeys =
                failure instanceof RefusedLookupException || failure.getCode() == ErrorCode.MEMORY_LIMIT_EXCEEDED;
        if (dependsOnKeys && held.getProbeResult().isBlockedByOtherBatch()) {
            held.cancelProbe();
        } else {
            held.shrinkRange(failure);
        }
    }

    /** If the rows prove far larger than was expected when the queue filled, defers the probes beyond the window. */
    private void balancePrefetches() {
        long rowBytes = getCache().estimateRowBytes();
        if (!hasDeferredProbes && queuedRowCount * rowBytes <= 2 * maxQueuedBytes) {
            return;
        }
        hasDeferredProbes = false;
        long byteCount = 0;
        for (HeldBatch held : Iterables.skip(queue, 1)) {
            if (byteCount > 2 * maxQueuedBytes) {
                held.cancelProbe();
            } else if (!held.isProbed()
                    && 2 * byteCount < maxQueuedBytes
                    && getCache().canBufferMoreKeys(getPriority())) {
                probeBatch(held);
            }
            byteCount += held.getProbedRowCount() * rowBytes;
            hasDeferredProbes |= !held.isProbed();
        }
    }

    private void reprobeQueue(Predicate<HeldBatch> isUnusable) {
        for (HeldBatch held : queue) {
            if (held.isProbed() && isUnusable.test(held)) {
                probeBatch(held);
            }
        }
        flushRequests();
    }

    private void probeMergedBatch() {
        HeldBatch held = mergedBatch;
        if (held != null) {
            mergedBatch = null;
            queue.add(held);
            countQueuedBatch(held, 1);
            probeBatch(held);
        }
    }

    /** Probes the next range of {@code held}. If its rows do not fit, the batch is left without a probe. */
    private void probeBatch(HeldBatch held) {
        RowCache cache = getCache();
        if (maxRangeRowCount == 0) {
            maxRangeRowCount = memory.reserveHeapRows(batchSize, HEAP_BYTES_PER_ROW);
        }
        held.selectRange(Math.clamp(RANGE_BYTE_COUNT / cache.estimateRowBytes(), 1, maxRangeRowCount));
        Batch input = held.getProbedInput();
        unflushedProbeCount++;
        try {
            ProbeOptions options = new ProbeOptions(lease.getFreshNanos(), getPriority(), route);
            prober.probeKeys(cache, input.getColumn(keyColumnIndex), input.rowCount(), options, held.getProbeResult());
            KeyGroup requestedKeys = held.getProbeResult().getOwnGroup();
            int missCount = requestedKeys == null ? 0 : requestedKeys.getRows().getRowCount();
            missRate.recordProbe(input.rowCount(), missCount);
            if (missCount > 0) {
                demand.addKeys(missCount);
            }
        } catch (ZaffreException e) {
            held.shrinkRange(e);
        }
    }

    /** Copies the rows that have arrived. If they do not fit, {@code held} is left without a probe. */
    private void resolveRows(HeldBatch held) {
        try {
            prober.installRows(held.getProbeResult());
            held.getProbeResult().resolveRows();
        } catch (ZaffreException e) {
            held.shrinkRange(e);
        }
    }

    private void countQueuedBatch(HeldBatch held, int sign) {
        queuedInputBytes += sign * held.getInputByteCount();
        queuedRowCount += (long) sign * held.getRowCount();
    }

    private void recycleEmittedBatch() {
        if (emittedBatch != null) {
            emittedBatch.reset();
            spareBatches.push(emittedBatch);
            emittedBatch = null;
        }
    }

    private HeldBatch acquireBatch() {
        return spareBatches.isEmpty() ? new HeldBatch(inputTypes, getCache(), memory) : spareBatches.pop();
    }

    private KeyPriority getPriority() {
        return cpuAccount.isInteractive() ? demand.getPriority() : KeyPriority.BULK;
    }

    private void flushRequests() {
        unflushedProbeCount = 0;
        getCache().getRouter().flushRequests(getPriority());
    }

    private RowCache getCache() {
        return lease.getBinding().cache();
    }
}
