package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.lookup.table.PackedKeys;
import dev.zaffre.lookup.table.RowHeader;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/** Keys whose rows are to be copied. No query waits for them, so those beyond the capacity are dropped. Thread-safe. */
final class KeyQueue {
    private final int capacity;

    @GuardedBy("this")
    private final LongArrayFIFOQueue keys = new LongArrayFIFOQueue();

    KeyQueue(int capacity) {
        this.capacity = capacity;
    }

    synchronized int getSize() {
        return keys.size();
    }

    synchronized void addKey(long key) {
        if (keys.size() < capacity) {
            keys.enqueue(key);
        }
    }

    /** Adds the keys whose {@code entries} are resolved. */
    synchronized void addKeys(PackedKeys addedKeys, long[] entries, int rowCount) {
        for (int row = 0; row < rowCount && keys.size() < capacity; row++) {
            if (RowHeader.isResolved(entries[row])) {
                keys.enqueue(addedKeys.getKey(row));
            }
        }
    }

    /** Moves keys to {@code target} until that has {@code maxRowCount}. */
    synchronized void takeKeys(VectorBuilder target, int maxRowCount) {
        for (int count = Math.min(keys.size(), maxRowCount - target.getRowCount()); count > 0; count--) {
            target.appendLong(keys.dequeueLong());
        }
    }
}
