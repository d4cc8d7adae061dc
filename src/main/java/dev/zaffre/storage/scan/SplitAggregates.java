package dev.zaffre.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.aggregate.AggregateFactory;
import dev.zaffre.execution.expression.LongRange;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.PlanChains;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.scan.ColumnCache.Entry;
import dev.zaffre.storage.scan.ScanCondition.RangeTest;
import dev.zaffre.transport.codec.RecordCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The cached partial aggregates of the splits of one scan. A result is keyed by the immutable split, by the steps from the scan
 * to the aggregation, and by the content of every image that they read. A range that holds for all rows of a split is not part of
 * its key, so queries of overlapping periods share results. A result is cached when it is requested again, if it is small.
 */
public final class SplitAggregates implements AutoCloseable {
    private static final int MIN_ROWS_PER_GROUP = 64;
    private static final int MAX_FRAME_SIZE = 4 << 10;
    private static final int REQUEST_COUNT_TO_ADMIT = 2;

    private record Fingerprint(PlanNode steps, List<Long> imageHashes) {}

    private record ColumnRange(int columnIndex, long minimum, long maximum, boolean negated) {}

    private record ResultKey(long fileId, int indexInFile, String fingerprint, List<ColumnRange> ranges)
            implements ColumnCache.FileKey<Buffer> {
        @Override
        public boolean isComplete(Buffer frame) {
            return true;
        }
    }

    private record Request(ResultKey key, int maxGroupCount) {}

    private final ScanResources resources;
    private final String fingerprint;
    private final List<ScanSplit> uncachedSplits = new ArrayList<>();
    private final List<Entry<Buffer>> cachedResults = new ArrayList<>();
    private final Map<Integer, Request> requestsBySplitId = new HashMap<>();
    private final AtomicInteger takenCount = new AtomicInteger();

    /**
     * Pins the cached results of {@code splits}.
     *
     * @param aggregate a partial aggregation whose chain starts with the scan, is deterministic and keeps the source of batches
     * @param imageHashes the content hashes of all that the chain reads besides the scanned table
     */
    public SplitAggregates(
            PlanNode.Aggregate aggregate, List<Long> imageHashes, List<ScanSplit> splits, ScanResources resources) {
        this.resources = resources;
        PlanNode.Scan scan = (PlanNode.Scan) aggregate.listSteps().getFirst();
        List<RangeTest> ranges = new ArrayList<>();
        List<Expression> otherConjuncts = new ArrayList<>();
        for (ScanCondition condition : ScanCondition.analyzeFilter(scan.filter())) {
            if (condition instanceof RangeTest range) {
                ranges.add(range);
            } else {
                otherConjuncts.add(condition.expression());
            }
        }
        PlanNode anyVersion =
                new PlanNode.Scan("", "", scan.columns(), Expressions.combineConjuncts(otherConjuncts), scan.outputs());
        fingerprint = ContentHash.compute(
                RecordCodec.encodeValue(new Fingerprint(PlanChains.replaceSource(aggregate, anyVersion), imageHashes)));
        Boolean hasSmallResults = resources.hasSmallAggregates.getIfPresent(fingerprint);
        // Copying resolves every split, which may throw, before any entry is pinned.
        for (ScanSplit split : List.copyOf(splits)) {
            if (Objects.equals(hasSmallResults, false)) {
                uncachedSplits.add(split);
            } else {
                // One split shows how large the results of unknown steps are.
                addSplit(split, createKey(split, scan, ranges), hasSmallResults != null || requestsBySplitId.isEmpty());
            }
        }
        resources.metrics.aggregateHits().add(cachedResults.size());
        resources.metrics.aggregateMisses().add(uncachedSplits.size());
    }

    /** Returns the splits that must be scanned. */
    public List<ScanSplit> getUncachedSplits() {
        return uncachedSplits;
    }

    /** Returns how many cached results the tasks have taken. */
    public int getCompletedSplitCount() {
        return Math.min(takenCount.get(), cachedResults.size());
    }

    /** Returns a factory whose operators do what those of {@code aggregation} do, and also emit and fill the cache. */
    public OperatorFactory addCaching(AggregateFactory aggregation) {
        return cachedResults.isEmpty() && requestsBySplitId.isEmpty()
                ? aggregation
                : context -> new CachingAggregateOperator(this, aggregation, context);
    }

    @Override
    public void close() {
        resources.cache.releaseAll(cachedResults);
    }

    /** Returns a cached result that no task has taken yet. */
    @Nullable
    Buffer takeFrame() {
        int index = takenCount.getAndIncrement();
        return index < cachedResults.size() ? cachedResults.get(index).getValue() : null;
    }

    boolean isRequested(int splitId) {
        return requestsBySplitId.containsKey(splitId);
    }

    /** Returns whether {@code groups} of a requested split are few enough to be worth encoding. */
    boolean mayCache(int splitId, Batch groups) {
        return groups.rowCount()
                <= requireNonNull(requestsBySplitId.get(splitId)).maxGroupCount();
    }

    /** Takes the whole result of a requested split; absent if it has too many groups. */
    void addResult(int splitId, @Nullable Buffer frame) {
        boolean isSmall = frame != null && frame.size() <= MAX_FRAME_SIZE;
        resources.hasSmallAggregates.put(fingerprint, isSmall);
        if (frame != null && isSmall) {
            ResultKey key = requireNonNull(requestsBySplitId.get(splitId)).key();
            Entry<Buffer> entry = resources.cache.acquire(key, frame.size(), memory -> memory.allocateCopy(frame));
            if (entry != null) {
                resources.cache.release(entry);
            }
        }
    }

    private void addSplit(ScanSplit split, ResultKey key, boolean mayRequest) {
        Entry<Buffer> entry = resources.cache.acquireComplete(key);
        if (entry != null) {
            cachedResults.add(entry);
            return;
        }
        uncachedSplits.add(split);
        ChunkKey demandKey = new ChunkKey(key.fileId(), key.indexInFile(), key.hashCode());
        if (mayRequest && resources.derivationDemand.addCost(demandKey, 1.0 / REQUEST_COUNT_TO_ADMIT)) {
            requestsBySplitId.put(split.id(), new Request(key, split.getRowCount() / MIN_ROWS_PER_GROUP));
        }
    }

    private ResultKey createKey(ScanSplit split, PlanNode.Scan scan, List<RangeTest> tests) {
        List<ColumnRange> ranges = new ArrayList<>();
        for (RangeTest test : tests) {
            LongRange range = test.range();
            if (!split.isWithin(scan.columns().get(test.columnIndex()), range)) {
                ranges.add(new ColumnRange(test.columnIndex(), range.minimum(), range.maximum(), range.negated()));
            }
        }
        return new ResultKey(split.getFileId(), split.indexInFile(), fingerprint, ranges);
    }
}
