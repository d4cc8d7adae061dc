package dev.zaffre.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Layout;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.manifest.DataFile;
import dev.zaffre.storage.parquet.ChunkLocation;
import dev.zaffre.storage.scan.ColumnCache.Entry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One scan on one worker. Its tasks take splits from one queue, and emit each split's rows in file order with
 * the split's id as {@code sourceId}. Chunks that the cache does not admit are decoded in the query's memory.
 */
public final class ScanFactory implements OperatorFactory {
    private static final int DICTIONARY_CAPACITY = 1 << 14;
    private static final int DICTIONARY_BYTE_COUNT = 1 << 20;
    private static final int DICTIONARY_SIZE_ESTIMATE = DICTIONARY_BYTE_COUNT + 32 * DICTIONARY_CAPACITY;

    /** The codes of a chunk belong to one dictionary, so a chunk is not found once its dictionary is evicted. */
    private record ChunkKey(
            long fileId,
            int indexInFile,
            Column column,
            @Nullable Dictionary dictionary) implements ColumnCache.Key<ChunkLoad> {
        @Override
        public boolean isComplete(ChunkLoad load) {
            return load.getChunk() != null;
        }

        @Override
        public boolean hasFailed(ChunkLoad load) {
            return load.hasFailed();
        }
    }

    private record DictionaryKey(String tableVersion, Column column) implements ColumnCache.Key<Dictionary> {
        @Override
        public boolean isComplete(Dictionary dictionary) {
            return true;
        }
    }

    /** {@code entry} is absent if the dictionary is in the query's memory. */
    private record ColumnDictionary(
            Dictionary dictionary, @Nullable Entry<Dictionary> entry) {}

    private final PlanNode.Scan scan;
    private final List<Column> storedColumns;
    private final List<DerivedColumn> derivedColumns;
    private final ScanFilter filter;
    private final SplitQueue splits;
    private final @Nullable TopNThreshold threshold;
    private final FragmentContext fragment;
    private final ColumnCache cache;
    private final ScanMetrics metrics;
    private final AtomicInteger taskCount = new AtomicInteger();

    @GuardedBy("this")
    private final Map<Column, ColumnDictionary> dictionaries = new HashMap<>();

    /** Reading an element of {@code splits} throws if this worker has no copy of it. */
    public ScanFactory(
            PlanNode.Scan scan,
            List<DerivedColumn> derivedColumns,
            @Nullable TopNThreshold threshold,
            List<ScanSplit> splits,
            FragmentContext fragment,
            ColumnCache cache,
            ScanMetrics metrics) {
        this.scan = scan;
        this.derivedColumns = derivedColumns;
        this.storedColumns = scan.columns().subList(0, scan.columns().size() - derivedColumns.size());
        this.filter = ScanFilter.analyze(scan.filter());
        this.threshold = threshold;
        boolean hasStatistics = threshold != null && threshold.getColumnIndex() < storedColumns.size();
        this.splits = new SplitQueue(splits, hasStatistics ? threshold : null);
        this.fragment = fragment;
        this.cache = cache;
        this.metrics = metrics;
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        taskCount.incrementAndGet();
        return new ScanOperator(
                this,
                context,
                new SplitReader(scan, filter, threshold, context.getBatchSize(), context.getMemory()),
                new ChunkDeriver(scan.columns(), derivedColumns, cache, context));
    }

    /** Returns the splits whose every selected row has been emitted. */
    public int getCompletedSplitCount() {
        return splits.getCompletedCount();
    }

    @Override
    public synchronized void close() {
        for (ColumnDictionary dictionary : dictionaries.values()) {
            if (dictionary.entry() != null) {
                cache.release(dictionary.entry());
            }
        }
        dictionaries.clear();
    }

    @Nullable
    ScanSplit takeSplit() {
        return splits.takeSplit();
    }

    /** Returns whether a task may take a split early without leaving another task idle. */
    boolean canReadAhead() {
        return splits.getRemainingCount() >= Math.max(2, taskCount.get());
    }

    void completeSplit() {
        splits.completeSplit();
    }

    void countMisses(int missCount) {
        metrics.cacheMisses().add(missCount);
        metrics.cacheHits().add(storedColumns.size() - (long) missCount);
    }

    /** Adds a chunk for each column of the scan to {@code load}. */
    void acquireChunks(SplitLoad load, MemoryContext taskMemory) {
        ScanSplit split = load.getSplit();
        metrics.scannedRows().add(split.getLayout().rowCount());
        for (Column column : storedColumns) {
            int columnIndex = split.file().getLayout().findColumn(column.name());
            ChunkLocation location =
                    columnIndex < 0 ? null : split.getLayout().chunks().get(columnIndex);
            boolean isCoded =
                    column.type().getLayout() == Layout.STRING && (location == null || location.dictionaryEncoded());
            ColumnDictionary codes = isCoded ? getDictionary(column) : null;
            Dictionary dictionary = codes == null ? null : codes.dictionary();
            Entry<ChunkLoad> entry = codes != null && codes.entry() == null
                    ? null
                    : cache.acquire(
                            new ChunkKey(split.file().getFile().id(), split.indexInFile(), column, dictionary),
                            estimatePeakBytes(column, split.getLayout().rowCount(), location),
                            memory -> new ChunkLoad(split, column, dictionary, memory));
            if (entry != null) {
                load.addChunk(entry.getValue(), () -> cache.release(entry));
            } else {
                MemoryContext memory = taskMemory.createChild();
                load.addChunk(new ChunkLoad(split, column, dictionary, memory), memory::close);
            }
        }
    }

    /** Returns the bytes of the pages, the wide values, and the narrow values or the strings. */
    private static long estimatePeakBytes(Column column, int rowCount, @Nullable ChunkLocation location) {
        long valueBytes = (8L * column.type().getLayout().getWordCount() + 5) * rowCount;
        if (location == null) {
            return valueBytes;
        }
        long pageBytes =
                location.dictionaryPage().length() + location.dataPages().length() + 2L * DataFile.BLOCK_SIZE;
        return valueBytes + pageBytes + (column.type().getLayout() == Layout.STRING ? location.uncompressedSize() : 0);
    }

    private synchronized ColumnDictionary getDictionary(Column column) {
        return dictionaries.computeIfAbsent(column, _ -> {
            Entry<Dictionary> entry = cache.acquire(
                    new DictionaryKey(scan.tableVersion(), column),
                    DICTIONARY_SIZE_ESTIMATE,
                    ScanFactory::createDictionary);
            return new ColumnDictionary(entry != null ? entry.getValue() : createDictionary(fragment.memory()), entry);
        });
    }

    private static Dictionary createDictionary(MemoryContext memory) {
        return new Dictionary(memory, DICTIONARY_CAPACITY, DICTIONARY_BYTE_COUNT);
    }
}
