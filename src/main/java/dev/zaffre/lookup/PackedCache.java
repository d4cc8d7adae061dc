package dev.zaffre.lookup;

import dev.zaffre.columnar.Layout;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.table.PackedLayout;
import dev.zaffre.lookup.table.PackedRowTable;
import dev.zaffre.lookup.table.ScanPosition;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link PackedRowTable} of a {@link RowCache}, with its locks and its pages of the budget. It closes for good when a row
 * does not fit one word. The writer's lock is taken before the structure's, and readers never wait for the former.
 */
final class PackedCache implements CacheBudget.Member, AutoCloseable {
    /** Keys that arrive in the order of a scan may stay in one half through this many splits. */
    private static final int MAX_ADDED_PAGE_COUNT = 8;

    /** The cache still adopts a new working set, at this multiple of the misses. */
    static final int BATCHES_PER_ADMISSION = 8;

    static final int MAX_UPWARD_KEY_COUNT = (1 << 20) - 1;

    private final CacheBudget budget;
    private final MemoryContext memory;
    private final Lock writerLock = new ReentrantLock();
    private final ReadWriteLock structureLock = new ReentrantReadWriteLock();
    private final KeyLog keyLog;
    private final KeyQueue upwardKeys = new KeyQueue(MAX_UPWARD_KEY_COUNT);
    private volatile @Nullable PackedRowTable table;
    private final AtomicInteger pageCount = new AtomicInteger();
    private final AtomicLong bypassCandidateCount = new AtomicLong();
    private volatile boolean isFull;
    private volatile long lastProbeNanos;

    /** It is closed from the start if the types cannot fit, or if the budget has no page. */
    PackedCache(Projection projection, CacheBudget budget, MemoryPool pool) {
        this.budget = budget;
        keyLog = new KeyLog(budget::getNanos);
        lastProbeNanos = budget.getNanos();
        memory = pool.createContext();
        if (supportsTypes(projection) && budget.tryAddMember(this)) {
            pageCount.set(1);
            try {
                table = new PackedRowTable(projection.columns().size(), memory);
            } catch (RuntimeException e) {
                close();
                throw e;
            }
        }
    }

    static boolean supportsTypes(Projection projection) {
        return projection.keyType().getLayout() == Layout.LONG
                && projection.getColumnTypes().stream()
                        .allMatch(type -> type.getLayout() == Layout.LONG || type.getLayout() == Layout.STRING);
    }

    boolean isOpen() {
        return table != null;
    }

    KeyLog getKeyLog() {
        return keyLog;
    }

    /** Returns the keys that this worker or its descendants have read, and that its parent has not taken yet. */
    KeyQueue getUpwardKeys() {
        return upwardKeys;
    }

    /** Returns whether most further rows would evict none. */
    boolean hasRoom() {
        return writeTable(PackedRowTable::hasRoom);
    }

    /** Returns whether the table had no room after the last rows were added. It takes no lock. */
    boolean isFull() {
        return isFull;
    }

    /** The writer calls this after it has added rows. */
    void updateFullness(PackedRowTable open) {
        isFull = !open.hasRoom();
    }

    /** Returns whether a batch that could bypass the full table is cached nevertheless. */
    boolean admitBatch() {
        return bypassCandidateCount.incrementAndGet() % BATCHES_PER_ADMISSION == 0;
    }

    /** Adds pages, evenly over all keys, until the table has {@code minPageCount} or the budget has none. */
    void growTable(int minPageCount) {
        boolean hasGrown = true;
        while (hasGrown && pageCount.get() < minPageCount) {
            hasGrown = runLocked(writerLock, open -> {
                if (!open.canSplitWidestPage() || !budget.tryAcquirePage(this)) {
                    return false;
                }
                pageCount.incrementAndGet();
                open.splitWidestPage();
                return true;
            });
        }
    }

    long countEntries() {
        return readLocked(PackedRowTable::countEntries, 0L);
    }

    /** See {@link PackedRowTable#listKeys}. */
    ScanPosition listKeys(ScanPosition position, LongConsumer keys) {
        return readLocked(open -> open.listKeys(position, keys), ScanPosition.END);
    }

    /** Returns the result of {@code reader}, which runs beside other readers and a writer, or false if this is closed. */
    boolean readTable(Predicate<PackedRowTable> reader) {
        lastProbeNanos = budget.getNanos();
        return runLocked(structureLock.readLock(), reader);
    }

    /** As {@link #readTable}, for the only writer. */
    boolean writeTable(Predicate<PackedRowTable> writer) {
        return runLocked(writerLock, open -> {
            int addedCount = 0;
            while (open.needsPage() && addedCount++ < MAX_ADDED_PAGE_COUNT && budget.tryAcquirePage(this)) {
                pageCount.incrementAndGet();
                open.addPage();
            }
            return writer.test(open);
        });
    }

    /** Lets the writer change the layout. Returns false, and changes nothing, if {@code layout} is absent. */
    boolean trySetLayout(PackedRowTable open, @Nullable PackedLayout layout) {
        return layout != null
                && runLocked(layout.hasSameBits(open.getLayout()) ? writerLock : structureLock.writeLock(), _ -> {
                    open.setLayout(layout);
                    return true;
                });
    }

    @Override
    public int getPageCount() {
        return pageCount.get();
    }

    @Override
    public long getLastProbeNanos() {
        return lastProbeNanos;
    }

    @Override
    public boolean tryFreePage() {
        if (!writerLock.tryLock()) {
            return false;
        }
        try {
            return pageCount.get() > 1
                    && runLocked(structureLock.writeLock(), open -> {
                        open.dropPage();
                        pageCount.decrementAndGet();
                        return true;
                    });
        } finally {
            writerLock.unlock();
        }
    }

    @Override
    public void close() {
        runLocked(
                writerLock,
                _ -> runLocked(structureLock.writeLock(), _ -> {
                    table = null;
                    return true;
                }));
        memory.close();
        budget.removeMember(this, pageCount.getAndSet(0));
    }

    private <T> T readLocked(Function<PackedRowTable, T> reader, T closedResult) {
        writerLock.lock();
        try {
            PackedRowTable open = table;
            return open == null ? closedResult : reader.apply(open);
        } finally {
            writerLock.unlock();
        }
    }

    private boolean runLocked(Lock lock, Predicate<PackedRowTable> action) {
        lock.lock();
        try {
            PackedRowTable open = table;
            return open != null && action.test(open);
        } finally {
            lock.unlock();
        }
    }
}
