package dev.zaffre.storage;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.storage.manifest.CatalogState;
import dev.zaffre.storage.replica.CatalogStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The current tables of a coordinator, and the earlier ones that queries still use. Thread-safe. */
final class TablePins {
    private final CatalogStore store;
    private final Runnable retirementListener;
    /** Manifests are loaded under a lock of their own, so that queries start meanwhile. */
    private final Object loadLock = new Object();

    private volatile TableSet current = TableSet.EMPTY;

    @GuardedBy("this")
    private final Map<TableSet, Integer> pinCounts = new HashMap<>();

    /** {@code retirementListener} runs when the current tables change, and when earlier ones lose their last pin. */
    TablePins(CatalogStore store, Runnable retirementListener) {
        this.store = store;
        this.retirementListener = retirementListener;
    }

    TableSet getCurrent() {
        return current;
    }

    /** Makes the stored catalog the current one. */
    void activateStoredCatalog() throws IOException {
        synchronized (loadLock) {
            CatalogState state = store.getState();
            if (state.generation() == current.getState().generation()) {
                return;
            }
            current = current.advanceTo(state, store);
        }
        retirementListener.run();
    }

    synchronized TableSet pinCurrent() {
        return pin(current);
    }

    /** Pins a set that has this version of a table, if one is pinned already. */
    synchronized @Nullable TableSet pinSetWithVersion(String tableName, String version) {
        for (TableSet tables : pinCounts.keySet()) {
            if (tables.findVersion(tableName, version) != null) {
                return pin(tables);
            }
        }
        return null;
    }

    void unpin(TableSet tables) {
        if (decrementPinCount(tables)) {
            retirementListener.run();
        }
    }

    /** Returns whether the file belongs to a current or a pinned table. */
    synchronized boolean isReferenced(long fileId) {
        return current.findEntry(fileId) != null
                || pinCounts.keySet().stream().anyMatch(tables -> tables.findEntry(fileId) != null);
    }

    synchronized boolean hasPins() {
        return !pinCounts.isEmpty();
    }

    private synchronized TableSet pin(TableSet tables) {
        pinCounts.merge(tables, 1, Integer::sum);
        return tables;
    }

    /** Returns whether that was the last use of an earlier set. */
    private synchronized boolean decrementPinCount(TableSet tables) {
        return pinCounts.computeIfPresent(tables, (_, count) -> count == 1 ? null : count - 1) == null
                && !tables.equals(current);
    }
}
