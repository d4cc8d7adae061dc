package dev.zaffre.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.storage.scan.ColumnCache.Entry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ColumnCacheTest {
    private static final int LIMIT = 1 << 20;
    private static final int ENTRY_SIZE = 60_000;

    /** The value of a negative id never completes, and that of -2 has failed. */
    private record TestKey(int id) implements ColumnCache.Key<Buffer> {
        @Override
        public boolean isComplete(Buffer value) {
            return id >= 0;
        }

        @Override
        public boolean hasFailed(Buffer value) {
            return id == -2;
        }
    }

    private final MemoryPool pool = new MemoryPool("worker.cache_limit", LIMIT);
    private final ColumnCache cache = new ColumnCache(pool, LIMIT);
    private int loadCount;

    @AfterEach
    void closeCache() {
        cache.close();
        assertThat(pool.getUsedBytes()).isZero();
        pool.trim();
    }

    @Test
    void longScanDoesNotEvictEntriesThatWereUsedTwice() {
        useRange(0, 8);
        useRange(0, 8);
        useRange(100, 300);
        loadCount = 0;

        useRange(0, 8);

        assertThat(loadCount).isZero();
        assertThat(pool.getUsedBytes()).isBetween(LIMIT * 3L / 4, (long) LIMIT);
    }

    @Test
    void newWorkingSetReplacesTheOldOne() {
        for (int first = 0; first < 100; first += 10) {
            for (int repetition = 0; repetition < 6; repetition++) {
                loadCount = 0;
                useRange(first, first + 3);
            }
            assertThat(loadCount).isZero();
        }
    }

    @Test
    void pinnedEntriesStayAndFurtherOnesAreNotAdmitted() {
        List<Entry<Buffer>> pinned = new ArrayList<>();
        for (Entry<Buffer> entry = acquire(0); entry != null; entry = acquire(pinned.size())) {
            pinned.add(entry);
        }

        assertThat(pinned).hasSize(16);
        assertThat(acquire(0)).isSameAs(pinned.getFirst());
        cache.release(pinned.getFirst());
        pinned.forEach(cache::release);
    }

    @Test
    void incompleteValueIsDiscardedByItsLastUser() {
        useRange(-1, 0);
        useRange(-1, 0);

        assertThat(loadCount).isEqualTo(2);
        assertThat(pool.getUsedBytes()).isZero();
    }

    @Test
    void failedValueIsNotSharedWhileItIsPinned() {
        Entry<Buffer> failed = acquire(-2);
        useRange(-2, -1);
        cache.release(failed);

        assertThat(loadCount).isEqualTo(2);
    }

    @Test
    void lentMemoryIsFreedUntilItReturns() {
        useRange(0, 100);
        cache.setLentBytes(LIMIT / 2);
        assertThat(pool.getUsedBytes()).isBetween(LIMIT / 4L, LIMIT / 2L);

        cache.setLentBytes(0);
        useRange(100, 200);
        assertThat(pool.getUsedBytes()).isBetween(LIMIT * 3L / 4, (long) LIMIT);
    }

    private void useRange(int firstId, int endId) {
        for (int id = firstId; id < endId; id++) {
            cache.release(acquire(id));
        }
    }

    private Entry<Buffer> acquire(int id) {
        return cache.acquire(new TestKey(id), ENTRY_SIZE, memory -> {
            loadCount++;
            return memory.allocate(ENTRY_SIZE);
        });
    }
}
