package dev.zaffre.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.scan.ColumnCache.Entry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One scan on one worker. Its tasks take splits from one queue, and emit each split's rows in file order with
 * the split's id as {@code sourceId}. Chunks that the cache does not admit are read into the query's memory.
 */
public final class ScanFactory implements OperatorFactory {
    private static final int DICTIONARY_CAPACITY = 1 << 14;
    private static final int DICTIONARY_BYTE_COUNT = 1 << 20;
    private static final int DICTIONARY_SIZE_ESTIMATE = DICTIONARY_BYTE_COUNT + 32 * DICTIONARY_CAPACITY;

    /** A dictionary outlives table versions, so one that has overflowed is replaced: its strings may be obsolete. */
    private record DictionaryKey(String tableName, Column column) implements ColumnCache.Key<Dictionary> {
        @Override
        public boolean isComplete(Dictionary dictionary) {
            return !dictionary.hasOverflowed();
        }
    }

    /** {@code entry} is absent if the dictionary is in the query's memory. */
    private record ColumnDictionary(
            Dictionary dictionary, @Nullable Entry<Dictionary> entry) {}

    private final PlanNode.Scan scan;

    private final List<DerivedColumn> derivedColumns;
    private final List<ScanKeyFilter> keyFilters;
    private final List<ScanCondition> conditions;
    private final SplitQueue splits;
    private final @Nullable TopNThreshold threshold;
    private final FragmentContext fragment;
    private final ScanResources resources;
    private final AtomicInteger taskCount = new AtomicInteger();

    @GuardedBy("this")
    private final Map<Column, ColumnDictionary> dictionaries = new HashMap<>();

    /** Reading an element of {@code splits} throws if this worker has no copy of it. {@link SplitQueue} defines lanes. */
    public ScanFactory(
            PlanNode.Scan scan,
            List<DerivedColumn> derivedColumns,
            List<ScanKeyFilter> keyFilters,
            @Nullable TopNThreshold threshold,
            List<ScanSplit> splits,
            int laneCount,
            FragmentContext fragment,
            ScanResources resources) {
        this.scan = scan;
        this.derivedColumns = derivedColumns;
        this.keyFilters = keyFilters;
        conditions = ScanCondition.analyzeFilter(scan.filter());
        this.threshold = threshold;
        boolean hasStatistics =
                threshold != null && threshold.getColumnIndex() < scan.columns().size() - derivedColumns.size();
        this.splits = new SplitQueue(splits, hasStatistics ? threshold : null, laneCount);
        this.fragment = fragment;
        this.resources = resources;
    }

    /** Returns whether a scan cannot test {@code condition} on packed values. */
    public static boolean needsDecodedRows(Expression condition) {
        return ScanCondition.analyzeFilter(condition).stream().anyMatch(ScanCondition.Residual.class::isInstance);
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        int taskIndex = taskCount.getAndIncrement();
        List<ScanColumn> columns = ScanColumn.createAll(scan.columns(), derivedColumns, context);
        for (ScanColumn column : columns) {
            if (column.derivation() != null && column.identity() != null) {
                resources.derivedStore.recordUse(column.identity().family());
            }
        }
        List<BlockSelector> blockSelectors = derivedColumns.isEmpty()
                ? List.of()
                : BlockSelector.createAll(conditions, columns, resources.derivedStore, context.getMemory());
        int storedColumnCount = columns.size() - derivedColumns.size();
        return new ScanOperator(
                this,
                taskIndex,
                context,
                columns,
                new SplitReader(
                        blockSelectors, conditions, keyFilters, storedColumnCount, threshold, scan.outputs(), context));
    }

    /** Returns the splits whose every selected row has been emitted. */
    public int getCompletedSplitCount() {
        return splits.getCompletedCount();
    }

    @Override
    public synchronized void close() {
        for (ColumnDictionary dictionary : dictionaries.values()) {
            if (dictionary.entry() != null) {
                resources.cache.release(dictionary.entry());
            }
        }
        dictionaries.clear();
    }

    @Nullable
    ScanSplit takeSplit(int taskIndex) {
        return splits.takeSplit(taskIndex);
    }

    /** Returns whether a task may take a split early without leaving another task idle. */
    boolean canReadAhead() {
        return splits.getRemainingCount() >= Math.max(2, taskCount.get());
    }

    void completeSplit() {
        splits.completeSplit();
    }

    ScanResources getResources() {
        return resources;
    }

    synchronized Dictionary getDictionary(Column column) {
        return dictionaries.computeIfAbsent(column, this::acquireDictionary).dictionary();
    }

    private ColumnDictionary acquireDictionary(Column column) {
        Entry<Dictionary> entry = resources.cache.acquire(
                new DictionaryKey(scan.tableName(), column), DICTIONARY_SIZE_ESTIMATE, ScanFactory::createDictionary);
        return new ColumnDictionary(entry != null ? entry.getValue() : createDictionary(fragment.memory()), entry);
    }

    private static Dictionary createDictionary(MemoryContext memory) {
        return new Dictionary(memory, DICTIONARY_CAPACITY, DICTIONARY_BYTE_COUNT);
    }
}
