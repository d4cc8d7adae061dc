package dev.zaffre.lookup;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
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
 * are merged before they are probed.
 */
final class LookupJoinOperator implements Operator {
    private static final CompletableFuture<?> READY = CompletableFuture.completedFuture(true);
    private static final int SMALL_BATCH_DIVISOR = 4;

    private final List<Type> inputTypes;
    private final int keyColumnIndex;
    private final int batchSize;
    private final long maxQueuedBytes;
    private final MemoryContext memory;
    private final CacheLease lease;
    private final CacheProber prober;
    private final JoinOutput output;

    private final Deque<HeldBatch> queue = new ArrayDeque<>();
    private final Deque<HeldBatch> spareBatches = new ArrayDeque<>();
    /** Small batches that come after the queue and are not probed yet. */
    private @Nullable HeldBatch mergedBatch;
    /** The batch that the last output refers to. */
    private @Nullable HeldBatch emittedBatch;

    private long queuedInputBytes;
    private long queuedRowCount;
    private boolean isInputFinished;
    /** Whether the first queued batch was probed behind another, and no output has waited for it yet. */
    private boolean isHeadPrefetched;

    LookupJoinOperator(
            PlanNode.LookupJoin node,
            CacheLease lease,
            LookupMetrics metrics,
            long maxQueuedBytes,
            OperatorContext context) {
        this.inputTypes = node.input().getOutputTypes();
        this.keyColumnIndex = node.probeKey();
        this.batchSize = context.getBatchSize();
        this.maxQueuedBytes = maxQueuedBytes;
        this.memory = context.getMemory();
        this.lease = lease;
        this.prober = new CacheProber(metrics, context.getFragment().cpuAccount());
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
                && cache.canBufferMoreKeys();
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
            held.reset();
            held.copyInput(batch);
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
            HeldBatch held = queue.remove();
            isHeadPrefetched = !queue.isEmpty();
            emittedBatch = held;
            countQueuedBatch(held, -1);
            resolveRows(held.getProbeResult());
            Batch batch = output.joinRows(held.getInput(), held.getProbeResult());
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
        CompletableFuture<?> blocker = findBlocker();
        if (blocker == null) {
            return READY;
        }
        // With a full window, the batch that is awaited was requested long ago, and later keys can fill their request.
        if (needsInput() || isInputFinished || queue.size() == 1) {
            flushRequests();
        }
        return blocker;
    }

    /** Frees the spare batches, and the worker's buffers of the lookups that have completed. */
    @Override
    public boolean releaseMemory() {
        spareBatches.forEach(HeldBatch::close);
        spareBatches.clear();
        for (HeldBatch held : queue) {
            if (held.getProbeResult().hasSucceeded()) {
                resolveRows(held.getProbeResult());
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
        ProbeResult result = queue.element().getProbeResult();
        if (isHeadPrefetched && result.hasFailed()) {
            // Behind a slow client, the failure may be from an outage that has long ended.
            isHeadPrefetched = false;
            reprobeQueue(ProbeResult::hasFailed);
        }
        while (true) {
            CacheLease.Binding binding = lease.getBinding();
            if (!result.getCache().equals(binding.cache())) {
                reprobeQueue(queued -> !queued.getCache().equals(binding.cache()));
                continue;
            }
            CompletableFuture<?> blocker = result.findBlocker();
            if (blocker != null && blocker.isCompletedExceptionally()) {
                // The failure may have ended the sharing of a cache with columns that this join does not read.
                if (getCache().equals(binding.cache())) {
                    ProbeResult.throwIfFailed(blocker);
                }
                continue;
            }
            if (blocker != null || lease.isFresh(binding.cache())) {
                return blocker;
            }
            if (!binding.versionCheck().isDone()) {
                return binding.versionCheck();
            }
            ProbeResult.throwIfFailed(binding.versionCheck());
        }
    }

    private void reprobeQueue(Predicate<ProbeResult> isUnusable) {
        for (HeldBatch held : queue) {
            if (isUnusable.test(held.getProbeResult())) {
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

    private void probeBatch(HeldBatch held) {
        Batch input = held.getInput();
        prober.probeKeys(getCache(), input.getColumn(keyColumnIndex), input.rowCount(), held.getProbeResult());
    }

    private void resolveRows(ProbeResult result) {
        prober.installRows(result);
        result.resolveRows();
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

    private void flushRequests() {
        getCache().getPacker().flushRequests();
    }

    private RowCache getCache() {
        return lease.getBinding().cache();
    }
}
