package dev.zaffre.storage.scan;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.scan.ColumnCache.Entry;
import dev.zaffre.storage.segment.ByteSource;
import dev.zaffre.storage.segment.RowMask;
import dev.zaffre.storage.segment.Rows;
import dev.zaffre.storage.segment.SegmentLayout.StoredChunk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One split in one task: the rows that have passed the conditions so far, and the columns that have been loaded for them. */
final class SplitLoad {
    private final ScanSplit split;
    private final RowMask mask;
    private final List<ScanColumn> columns;
    private final ScanFactory factory;
    private final PageCache pageCache;
    private final OperatorContext context;
    private final @Nullable ColumnLoad[] columnLoads;
    private final @Nullable ColumnLoad[] summaryLoads;
    private final List<Entry<?>> pinnedEntries = new ArrayList<>();
    private final List<CompletableFuture<?>> pendingReads = new ArrayList<>();

    private @Nullable MemoryContext memory;

    /** The conditions before this index have been applied. */
    private int conditionIndex;

    /** The earlier rows have been tested by the current condition or, after the last, emitted. */
    private int nextRow;

    private boolean isSparse;

    SplitLoad(
            ScanSplit split,
            RowMask mask,
            List<ScanColumn> columns,
            ScanFactory factory,
            PageCache pageCache,
            OperatorContext context) {
        this.pageCache = pageCache;
        this.split = split;
        this.mask = mask;
        this.columns = columns;
        this.factory = factory;
        this.context = context;
        columnLoads = new ColumnLoad[columns.size()];
        summaryLoads = new ColumnLoad[columns.size()];
        mask.reset(split.getRowCount());
    }

    ScanSplit getSplit() {
        return split;
    }

    RowMask getMask() {
        return mask;
    }

    ScanResources getResources() {
        return factory.getResources();
    }

    PageCache getPageCache() {
        return pageCache;
    }

    int getBatchSize() {
        return context.getBatchSize();
    }

    /** Returns the dictionary that the scan's splits share for {@code column}. */
    Dictionary getDictionary(Column column) {
        return factory.getDictionary(column);
    }

    /** Returns memory of the task that is freed with this load. */
    MemoryContext getMemory() {
        memory = memory != null ? memory : context.getMemory().createChild();
        return memory;
    }

    ColumnLoad getColumn(int columnIndex) {
        ColumnLoad columnLoad = columnLoads[columnIndex];
        if (columnLoad == null) {
            ScanColumn column = columns.get(columnIndex);
            columnLoad = column.derivation() == null ? new StoredLoad(this, column) : new DerivedLoad(this, column);
            columnLoads[columnIndex] = columnLoad;
            StoredChunk stored = column.derivation() == null ? split.findStoredChunk(column.column()) : null;
            if (stored != null) {
                context.getFragment()
                        .cpuAccount()
                        .addScannedBytes(stored.extent().size());
            }
        }
        return columnLoad;
    }

    /** Returns the {@link SummaryLoad} of a joined column. */
    ColumnLoad getSummary(int columnIndex) {
        ColumnLoad summary = summaryLoads[columnIndex];
        if (summary == null) {
            summary = new SummaryLoad(this, columns.get(columnIndex));
            summaryLoads[columnIndex] = summary;
        }
        return summary;
    }

    /** Records that a summary has removed most blocks, so that this read is no reason to compute a derived column for all. */
    void markSparse() {
        isSparse = true;
    }

    boolean isSparse() {
        return isSparse;
    }

    /** Takes a step for each of the columns, and returns whether the selected rows of all are readable. */
    boolean prepareColumns(List<Integer> columnIndexes) {
        boolean isPrepared = true;
        for (int columnIndex : columnIndexes) {
            isPrepared &= getColumn(columnIndex).prepareRows(false);
        }
        return isPrepared;
    }

    int getConditionIndex() {
        return conditionIndex;
    }

    void finishCondition() {
        conditionIndex++;
        nextRow = 0;
    }

    /** Returns the next selected rows, as {@link RowMask#findRows} does. */
    @Nullable
    Rows takeRows(int maxCount, int[] indexes) {
        Rows rows = mask.findRows(nextRow, maxCount, indexes);
        nextRow = rows == null ? split.getRowCount() : rows.getEndRow();
        return rows;
    }

    void addPinnedEntry(Entry<?> entry) {
        pinnedEntries.add(entry);
    }

    /** Starts a read, during which the mask does not change. */
    <T> CompletableFuture<T> runIo(Callable<T> operation) {
        CompletableFuture<T> read = context.runIo(operation);
        pendingReads.add(read);
        return read;
    }

    /** Starts a read of a file of the {@link DerivedStore}. Whatever cannot be read is absent. */
    <T> CompletableFuture<Optional<T>> readDerivedFile(Path path, ByteSource.Reader<Optional<T>> reader) {
        try {
            return CompletableFuture.completedFuture(pageCache.readFile(path, reader));
        } catch (PageCache.MissException _) {
            return runIo(() -> {
                try {
                    return ByteSource.readFile(path, reader);
                } catch (IOException _) {
                    return Optional.empty();
                }
            });
        } catch (IOException _) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
    }

    /** Returns a read that must end before the next step. */
    @Nullable
    CompletableFuture<?> getBlocker() {
        while (!pendingReads.isEmpty() && pendingReads.getLast().isDone()) {
            var _ = pendingReads.removeLast();
        }
        return pendingReads.isEmpty() ? null : pendingReads.getLast();
    }

    /** Frees the columns, while no read is pending. They are loaded again if they are prepared again. */
    void releaseColumns() {
        Arrays.fill(columnLoads, null);
        Arrays.fill(summaryLoads, null);
        getResources().cache.releaseAll(pinnedEntries);
        pinnedEntries.clear();
        if (memory != null) {
            memory.close();
            memory = null;
        }
    }
}
