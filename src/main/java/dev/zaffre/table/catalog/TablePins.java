package dev.zaffre.table.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.table.metadata.ManifestIndex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The current tables of a coordinator, and the earlier ones that queries still use. Thread-safe. */
public final class TablePins {
    /** Follows the table versions in use. It is called without the lock of the pins. */
    public interface Listener {
        /** Precedes the use of {@code table}. Each call is matched by one occurrence in {@link #releaseTables}. */
        void retainTable(ManifestIndex table);

        /** The retained versions {@code added} become current in place of {@code removed}. */
        void replaceTables(List<ManifestIndex> added, List<ManifestIndex> removed, Set<String> changedBlobIds);

        /** Follows each change of the current set, and the last unpinning of another one, on a background thread. */
        void releaseTables(List<ManifestIndex> tables);
    }

    /** Releasing a dropped table takes time for each of its files, for which the query that unpins it must not wait. */
    private final Executor releaser = MoreExecutors.newSequentialExecutor(BlockingTasks::start);

    private final Multiset<String> blobIds = ConcurrentHashMultiset.create();
    private volatile @Nullable Listener listener;
    private volatile TableSet current = TableSet.EMPTY;

    @GuardedBy("this")
    private final Map<TableSet, Integer> pinCounts = new HashMap<>();

    /** The versions that are retained for a replaced or a proposed set, once for each time. */
    @GuardedBy("this")
    private final List<TableVersion> inactiveVersions = new ArrayList<>();

    @GuardedBy("this")
    private final Set<TableSnapshot> openSnapshots = new HashSet<>();

    /** The open snapshots that pin their tables, oldest first. */
    @GuardedBy("this")
    private final SequencedMap<TableSnapshot, Long> startNanosBySnapshot = new LinkedHashMap<>();

    /** The open snapshots of {@link #pinWithBlobs}. */
    private final Map<TableSnapshot, Supplier<Set<String>>> blobIdsBySnapshot = new ConcurrentHashMap<>();

    /** Call it before {@link #setCurrent}. */
    public void setListener(Listener tableListener) {
        listener = tableListener;
    }

    public TableSet getCurrent() {
        return current;
    }

    /** Returns a live view of the blobs of the current tables and entries. Of a table that is not loaded, it has only the root. */
    public Set<String> getBlobIds() {
        return Collections.unmodifiableSet(blobIds.elementSet());
    }

    /** Pins the current set. Unlike another snapshot, the result also keeps the blobs of that set on this coordinator. */
    public synchronized TableSnapshot pinWithBlobs() {
        TableSnapshot snapshot = new TableSnapshot(this, null);
        TableSet tables = snapshot.getTables();
        blobIdsBySnapshot.put(
                snapshot,
                Suppliers.memoize(() -> ImmutableSet.copyOf(listBlobIds(
                        tables,
                        List.copyOf(tables.listTables()),
                        tables.getState().listChangedKeys(CatalogState.EMPTY)))));
        return snapshot;
    }

    /** Returns those of {@code storedIds} that neither the current set nor a snapshot of {@link #pinWithBlobs} has. */
    public Set<String> selectUnusedBlobIds(Set<String> storedIds) {
        Set<String> unusedIds = new HashSet<>(storedIds);
        unusedIds.removeIf(blobIds::contains);
        blobIdsBySnapshot
                .values()
                .forEach(pinnedIds -> unusedIds.removeIf(id -> pinnedIds.get().contains(id)));
        return unusedIds;
    }

    /** {@code tables} is derived from the current set. Calls do not overlap. */
    public void setCurrent(TableSet tables) {
        TableSet previous = current;
        List<TableVersion> added = tables.listVersions(tables.getChangedNames());
        List<TableVersion> removed = previous.listVersions(tables.getChangedNames());
        added.forEach(table -> getListener().retainTable(table.getIndex()));
        List<String> changedKeys = tables.getState().listChangedKeys(previous.getState());
        getListener()
                .replaceTables(
                        listIndexes(added),
                        listIndexes(removed),
                        replaceBlobs(
                                listBlobIds(tables, added, changedKeys), listBlobIds(previous, removed, changedKeys)));
        synchronized (this) {
            current = tables;
            openSnapshots.forEach(
                    snapshot -> snapshot.retainReleasedWorkers(tables.getState().drainedWorkerIds()));
            inactiveVersions.addAll(removed);
            releaseUnusedVersions(previous);
        }
    }

    /** Returns whether an open snapshot was taken by the {@link System#nanoTime} {@code nanos}. */
    public synchronized boolean hasSnapshotFromBefore(long nanos) {
        Map.Entry<TableSnapshot, Long> oldest = startNanosBySnapshot.firstEntry();
        return oldest != null && oldest.getValue() - nanos <= 0;
    }

    /** Counts the open snapshots for which the drained worker must wait, and notifies them. */
    public synchronized int countPinsThatMayUse(String workerId) {
        List<TableSnapshot> snapshots = openSnapshots.stream()
                .filter(snapshot -> snapshot.mayUseWorker(workerId))
                .toList();
        snapshots.forEach(TableSnapshot::notifyOfDrain);
        return snapshots.size();
    }

    /** Call it without the lock, and then {@link #addSnapshot} with the same set. */
    void retainProposal(TableSet proposed) {
        proposed.listVersions(proposed.getChangedNames())
                .forEach(table -> getListener().retainTable(table.getIndex()));
    }

    /** Pins {@code proposed}, or else the current set, for a new {@code snapshot}, which counts as open until {@link #removeSnapshot}. */
    synchronized TableSet addSnapshot(TableSnapshot snapshot, @Nullable TableSet proposed) {
        openSnapshots.add(snapshot);
        startNanosBySnapshot.put(snapshot, System.nanoTime());
        if (proposed == null) {
            return pin(current);
        }
        inactiveVersions.addAll(proposed.listVersions(proposed.getChangedNames()));
        return pin(proposed);
    }

    synchronized void removeSnapshot(TableSnapshot snapshot) {
        openSnapshots.remove(snapshot);
    }

    synchronized void unpinSnapshot(TableSnapshot snapshot, List<TableSet> pinnedSets) {
        startNanosBySnapshot.remove(snapshot);
        blobIdsBySnapshot.remove(snapshot);
        pinnedSets.forEach(this::unpin);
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

    private synchronized void unpin(TableSet tables) {
        if (pinCounts.computeIfPresent(tables, (_, count) -> count == 1 ? null : count - 1) == null
                && !tables.equals(current)) {
            releaseUnusedVersions(tables);
        }
    }

    private synchronized TableSet pin(TableSet tables) {
        pinCounts.merge(tables, 1, Integer::sum);
        return tables;
    }

    /** Releases the inactive versions of {@code tables} that no pinned set has. */
    private synchronized void releaseUnusedVersions(TableSet tables) {
        List<TableVersion> unused = inactiveVersions.stream()
                .filter(table -> tables.containsVersion(table) && !isPinned(table))
                .toList();
        inactiveVersions.removeAll(Set.copyOf(unused));
        releaser.execute(() -> getListener().releaseTables(listIndexes(unused)));
    }

    private synchronized boolean isPinned(TableVersion table) {
        return pinCounts.keySet().stream().anyMatch(tables -> tables.containsVersion(table));
    }

    /** Returns the ids that have entered or left {@link #getBlobIds}. */
    private Set<String> replaceBlobs(Iterable<String> addedIds, Iterable<String> removedIds) {
        Set<String> changedIds = new HashSet<>();
        for (String id : addedIds) {
            if (blobIds.add(id, 1) == 0) {
                changedIds.add(id);
            }
        }
        for (String id : removedIds) {
            if (blobIds.remove(id, 1) == 1) {
                changedIds.add(id);
            }
        }
        return changedIds;
    }

    private static Iterable<String> listBlobIds(TableSet tables, List<TableVersion> versions, List<String> keys) {
        return Iterables.concat(
                Iterables.concat(Lists.transform(versions, TableVersion::listBlobIds)),
                tables.getState().listEntryBlobIds(keys));
    }

    private Listener getListener() {
        return requireNonNull(listener);
    }

    private static List<ManifestIndex> listIndexes(List<TableVersion> tables) {
        return Lists.transform(tables, TableVersion::getIndex);
    }
}
