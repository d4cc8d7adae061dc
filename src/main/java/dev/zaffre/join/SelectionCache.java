package dev.zaffre.join;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.join.image.Image;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RowSelection}s of recent build filters on one worker. A filter is evaluated for each match until the joins
 * of all queries have spent on it what a pass over the image costs; only then is it evaluated for the whole image, in
 * the background. A filter that never recurs therefore costs at most about twice what the better choice would.
 */
public final class SelectionCache {
    private static final int MAX_ENTRY_COUNT = 4096;
    /** How many times faster a filter is on consecutive rows than on the random rows of matches. */
    private static final int SEQUENTIAL_SPEEDUP = 4;
    /** Clearing a {@link FilterMemo} costs as much as evaluating the filter for one in this many image rows. */
    private static final int ROWS_PER_MEMO_EVALUATION = 4096;

    /** A smaller image is filtered faster than another thread starts. */
    private static final int MAX_SYNCHRONOUS_ROW_COUNT = 4096;

    /** {@code filter} is over {@code sectionIds}, because queries number the columns of one image differently. */
    private record Key(List<Object> sectionIds, Expression filter) {}

    private static final class Entry {
        final AtomicLong evaluationCount = new AtomicLong();
        final AtomicBoolean started = new AtomicBoolean();
        final CompletableFuture<RowSelection> selection = new CompletableFuture<>();
        final MemoryContext memory;
        volatile @Nullable FilterMemo memo;
        int referenceCount;

        Entry(MemoryContext memory) {
            this.memory = memory;
        }
    }

    /** The filter of one join. Its tasks share it. */
    public final class BuildFilter {
        private final Key key;
        private final Entry entry;
        private final Expression filter;
        private final List<Type> imageTypes;
        private final boolean shared;
        private volatile boolean isComputing;

        private BuildFilter(Key key, Entry entry, Expression filter, List<Type> imageTypes, boolean shared) {
            this.key = key;
            this.entry = entry;
            this.filter = filter;
            this.imageTypes = imageTypes;
            this.shared = shared;
        }

        RowSelection getSelection() {
            return entry.selection.getNow(RowSelection.NONE);
        }

        PairFilter createPairFilter(Image image, MemoryContext memory) {
            return new PairFilter(filter, List.of(), imageTypes, image, memory);
        }

        /** Returns the results so far, which all users of the filter share; absent while it has seldom been evaluated. */
        @Nullable
        FilterMemo findMemo(Image image) {
            int rowCount = image.index().getRowCount();
            if (entry.memo == null && entry.evaluationCount.get() > rowCount / ROWS_PER_MEMO_EVALUATION) {
                synchronized (SelectionCache.this) {
                    entry.memo = entry.memo != null ? entry.memo : new FilterMemo(rowCount, entry.memory.createChild());
                }
            }
            return entry.memo;
        }

        CompletableFuture<?> whenSelected() {
            return entry.selection;
        }

        /** Counts {@code count} more evaluations, and returns whether the selection is being computed or is known. */
        boolean addEvaluations(long count, Image image) {
            int rowCount = image.index().getRowCount();
            if (entry.evaluationCount.addAndGet(count) < rowCount / SEQUENTIAL_SPEEDUP) {
                return false;
            }
            if (!entry.started.getAndSet(true)) {
                isComputing = true;
                Executor selectedExecutor = rowCount <= MAX_SYNCHRONOUS_ROW_COUNT ? Runnable::run : executor;
                var _ = entry.selection.completeAsync(() -> computeSelection(image), selectedExecutor);
            }
            return true;
        }

        /** Releases the filter, and runs {@code action} once it no longer reads the image. */
        void close(Runnable action) {
            CompletableFuture<?> computation = isComputing ? entry.selection : CompletableFuture.completedFuture(null);
            var _ = computation.whenComplete((_, _) -> {
                release(key, entry, shared);
                action.run();
            });
        }

        private RowSelection computeSelection(Image image) {
            try {
                return RowSelection.compute(image, imageTypes, filter, entry.memory);
            } catch (ZaffreException _) {
                // An error, such as a division by zero, counts only for a row that some probe row matches.
                return RowSelection.NONE;
            }
        }
    }

    private final MemoryPool pool = new MemoryPool("worker.cache_limit", Long.MAX_VALUE);
    private final long limit;
    private final Executor executor;

    /** In order of last use. */
    @GuardedBy("this")
    private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    public SelectionCache(long limit, Executor executor) {
        this.limit = limit;
        this.executor = executor;
    }

    /**
     * Returns the state of {@code filter}. {@code sectionIds} identify the contents of the image's columns, followed by
     * its index. The state outlives its users only if the image is {@code shared}.
     */
    public synchronized BuildFilter acquire(
            Expression filter, List<Type> imageTypes, List<?> sectionIds, boolean shared) {
        int[] columnIndexes = Expressions.findColumns(filter).stream().toArray();
        List<Object> usedSectionIds = new ArrayList<>();
        Arrays.stream(columnIndexes).forEach(columnIndex -> usedSectionIds.add(sectionIds.get(columnIndex)));
        usedSectionIds.add(sectionIds.getLast());
        Key key = new Key(
                usedSectionIds, Expressions.remapColumns(filter, index -> Arrays.binarySearch(columnIndexes, index)));
        Entry entry = entries.computeIfAbsent(key, _ -> new Entry(pool.createContext()));
        entry.referenceCount++;
        return new BuildFilter(key, entry, filter, imageTypes, shared);
    }

    /** Returns the memory of the selections. Those in use may take it above the limit. */
    public long getAllocatedBytes() {
        return pool.getUsedBytes();
    }

    /** Frees every selection that is not in use. */
    public synchronized void clear() {
        evictDownTo(0);
    }

    private synchronized void release(Key key, Entry entry, boolean shared) {
        if (--entry.referenceCount == 0 && !shared) {
            entries.remove(key);
            entry.memory.close();
        }
        evictDownTo(MAX_ENTRY_COUNT);
    }

    @GuardedBy("this")
    private void evictDownTo(int entryCount) {
        Iterator<Entry> iterator = entries.values().iterator();
        while ((entries.size() > entryCount || pool.getUsedBytes() > limit) && iterator.hasNext()) {
            Entry entry = iterator.next();
            if (entry.referenceCount == 0) {
                iterator.remove();
                entry.memory.close();
            }
        }
        pool.trim();
    }
}
