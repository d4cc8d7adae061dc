package dev.zaffre.storage.scan;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.aggregate.AggregateFactory;
import dev.zaffre.memory.Buffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A partial aggregation over a scan with {@link SplitAggregates}. It delegates to one aggregation at a time: to a separate one
 * for each split whose result is requested, to a common one for all other splits, and at the end to a merge of cached results.
 */
final class CachingAggregateOperator implements Operator {
    private final SplitAggregates results;
    private final AggregateFactory aggregation;
    private final OperatorContext context;
    private final Operator common;
    private final Operator merge;
    private final BatchDecoder decoder;

    private Operator current;
    private @Nullable SplitAggregation split;
    private @Nullable Batch input;
    private boolean isInputFinished;

    /** The aggregation of one split, and its result if that is one small batch. */
    private final class SplitAggregation {
        final int splitId;
        final OperatorContext splitContext = new OperatorContext(context.getFragment());
        int batchCount;

        @Nullable
        Buffer frame;

        SplitAggregation(int splitId) {
            this.splitId = splitId;
        }

        void addOutput(Batch groups) {
            frame = batchCount++ == 0 && results.mayCache(splitId, groups)
                    ? new BatchEncoder(splitContext.getMemory()).encode(groups)
                    : null;
        }
    }

    CachingAggregateOperator(SplitAggregates results, AggregateFactory aggregation, OperatorContext context) {
        this.results = results;
        this.aggregation = aggregation;
        this.context = context;
        common = aggregation.createOperator(context);
        merge = aggregation.createMergeOperator(context);
        decoder = new BatchDecoder(aggregation.getOutputTypes(), context.getMemory());
        current = common;
    }

    @Override
    public boolean needsInput() {
        return input == null && !isInputFinished && current.needsInput();
    }

    @Override
    public void addInput(Batch batch) {
        input = batch;
    }

    @Override
    public void finishInput() {
        isInputFinished = true;
    }

    @Override
    public @Nullable Batch getOutput() {
        if (current.isFinished()) {
            startNextDelegate();
            return null;
        }
        Batch groups = current.getOutput();
        if (groups != null && split != null) {
            split.addOutput(groups);
        } else if (groups == null && current.needsInput()) {
            feedDelegate();
        }
        return groups;
    }

    @Override
    public boolean isFinished() {
        return merge.isFinished();
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return current.getBlocker();
    }

    /** The aggregation of one split is small and never spills, so nothing has to wait for I/O of its context. */
    @Override
    public boolean releaseMemory() {
        return split == null && current.releaseMemory();
    }

    @Override
    public void releaseBuffers() {
        current.releaseBuffers();
    }

    @Override
    public void close() {
        closeSplit();
        common.close();
        merge.close();
    }

    private void feedDelegate() {
        if (input != null) {
            routeInput(input);
        } else if (isInputFinished) {
            Buffer frame = common.isFinished() ? results.takeFrame() : null;
            if (frame != null) {
                merge.addInput(decoder.decode(frame));
            } else {
                current.finishInput();
            }
        }
    }

    private void routeInput(Batch batch) {
        if (split != null && split.splitId != batch.sourceId()) {
            current.finishInput();
            return;
        }
        if (split == null && results.isRequested(batch.sourceId())) {
            split = new SplitAggregation(batch.sourceId());
            current = aggregation.createOperator(split.splitContext);
        }
        current.addInput(batch);
        input = null;
    }

    private void startNextDelegate() {
        if (split != null) {
            results.addResult(split.splitId, split.frame);
            closeSplit();
        } else {
            current = merge;
        }
    }

    private void closeSplit() {
        if (split != null) {
            current.close();
            split.splitContext.getMemory().close();
            split = null;
            current = common;
        }
    }
}
