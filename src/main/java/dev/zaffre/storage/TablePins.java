package dev.zaffre.storage;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.storage.manifest.CatalogState;
import dev.zaffre.storage.manifest.ManifestIndex;
import dev.zaffre.storage.manifest.StorageDirectory;
import dev.zaffre.storage.replica.CatalogStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The current tables of a coordinator, and the earlier ones that queries still use. Thread-safe. */
final class TablePins {
    private final CatalogStore store;
    private final StorageDirectory directory;
    private final Runnable retirementListener;
    /** Manifests are loaded under a lock of their own, so that queries start meanwhile. */
    private final Object loadLock = new Object();

    private volatile TableSet current = TableSet.EMPTY;
    private final AtomicLong missedGeneration = new AtomicLong();

    @GuardedBy("this")
    private final Map<TableSet, Integer> pinCounts = new HashMap<>();

    /** The open snapshots, oldest first. */
    @GuardedBy("this")
    private final SequencedMap<TableSnapshot, Long> startNanosBySnapshot = new LinkedHashMap<>();

    /** {@code retirementListener} runs when the current tables change, and when earlier ones lose their last pin. */
    TablePins(CatalogStore store, StorageDirectory directory, Runnable retirementListener) {
        this.store = store;
        this.directory = directory;
        this.retirementListener = retirementListener;
    }

    TableSet getCurrent() {
        return current;
    }

    /** Records a catalog that may have been confirmed while the coordinator was cut off from the workers. */
    void recordMissedCatalog(long generation) {
        missedGeneration.accumulateAndGet(generation, Math::max);
    }

    long getMissedGeneration() {
        return missedGeneration.get();
    }

    /** Returns whether a catalog of {@link #recordMissedCatalog} has replaced {@code tables}. */
    boolean precedesMissedCatalog(TableSet tables) {
        return tables.getState().generation()
                < Math.min(missedGeneration.get(), current.getState().generation());
    }

    /** Makes the stored catalog the current one. */
    void activateStoredCatalog() throws IOException {
        synchronized (loadLock) {
            CatalogState state = store.getState();
            if (state.generation() == current.getState().generation()) {
                return;
            }
            current = current.advanceTo(state, directory::readBlob);
        }
        retirementListener.run();
    }

    /** Pins {@code proposed}, or else the current set, for a new {@code snapshot}, which counts as open until {@link #removeSnapshot}. */
    synchronized TableSet addSnapshot(TableSnapshot snapshot, @Nullable TableSet proposed) {
        startNanosBySnapshot.put(snapshot, System.nanoTime());
        return pin(proposed != null ? proposed : current);
    }

    synchronized void removeSnapshot(TableSnapshot snapshot) {
        startNanosBySnapshot.remove(snapshot);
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

    /** Returns the manifests of {@code tables}, followed by those of the other pinned sets. */
    synchronized List<ManifestIndex> listManifestsInUse(TableSet tables) {
        return Stream.concat(Stream.of(tables), pinCounts.keySet().stream())
                .flatMap(set -> set.listManifestIndexes().stream())
                .distinct()
                .toList();
    }

    /** Returns whether the file belongs to a current or a pinned table. */
    boolean isReferenced(long fileId) {
        return current.findEntry(fileId) != null || isPinned(fileId);
    }

    /** Tests {@link #current} again, because it may have changed since the caller read it without the lock. */
    private synchronized boolean isPinned(long fileId) {
        return current.findEntry(fileId) != null
                || pinCounts.keySet().stream().anyMatch(tables -> tables.findEntry(fileId) != null);
    }

    /** Returns whether an open snapshot pins an earlier set, or was taken by the {@link System#nanoTime} {@code nanos}. */
    synchronized boolean hasSnapshotFromBefore(long nanos) {
        Map.Entry<TableSnapshot, Long> oldest = startNanosBySnapshot.firstEntry();
        return (oldest != null && oldest.getValue() - nanos <= 0)
                || pinCounts.keySet().stream().anyMatch(tables -> !tables.equals(current));
    }

    /** Counts the pins of the sets in which the worker is not drained. */
    synchronized int countPinsThatMayUse(String workerId) {
        return pinCounts.entrySet().stream()
                .filter(pin -> !pin.getKey().getState().drainedWorkerIds().contains(workerId))
                .mapToInt(Map.Entry::getValue)
                .sum();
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
