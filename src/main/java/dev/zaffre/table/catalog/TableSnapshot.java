package dev.zaffre.table.catalog;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.PartFiles;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.table.metadata.SplitSelection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The table versions that one query sees. No worker deletes their files until it is closed. Thread-safe. */
public final class TableSnapshot implements AutoCloseable {
    private final TablePins pins;
    /** The set that was current, followed by the earlier ones that scans have named. */
    private final List<TableSet> pinnedSets = new CopyOnWriteArrayList<>();

    /** The drained workers that need not wait for the query. */
    private final Set<String> releasedWorkerIds = ConcurrentHashMap.newKeySet();

    private volatile Runnable drainListener = () -> {};

    @GuardedBy("this")
    private boolean isUnpinned;

    /** Pins {@code proposed}, which is not published yet, or else the current tables. */
    public TableSnapshot(TablePins pins, @Nullable TableSet proposed) {
        this.pins = pins;
        if (proposed != null) {
            pins.retainProposal(proposed);
        }
        // A count of the open snapshots must not find this one without its set.
        synchronized (pins) {
            pinnedSets.add(pins.addSnapshot(this, proposed));
        }
    }

    /** Returns the tables that were current, or proposed. */
    public TableSet getTables() {
        return pinnedSets.getFirst();
    }

    /** Returns the stored tables. The list is the same object in every snapshot until a table changes. */
    public List<TableSchema> listTables() {
        return pinnedSets.getFirst().getSchemas();
    }

    /** Returns the stored tables whose names equal {@code name}, ignoring case. */
    public List<TableSchema> findTables(String name) {
        TableSet tables = pinnedSets.getFirst();
        return tables.listSchemas(tables.getState().findNames(EntryKind.TABLE, name));
    }

    /** Returns the table versions of a proposed set that are not current. */
    public List<TableSchema> listProposedVersions() {
        TableSet tables = pinnedSets.getFirst();
        return tables.listVersions(tables.getChangedNames()).stream()
                .map(table -> table.getManifest().schema())
                .filter(schema -> pins.getCurrent().findVersion(schema.name(), schema.version()) == null)
                .toList();
    }

    /** Returns whether a command has added or changed the table, so that no data directory has the same rows. */
    public boolean isChangedByCommand(String tableName) {
        return pinnedSets.getFirst().getState().isChangedByCommand(tableName);
    }

    /**
     * Returns, in table order, the splits that the filter of {@code scan} does not exclude by their statistics. Those
     * outside the manifest's sample have the statistics of their whole file, so a worker may prune more. The scan
     * may name an earlier version that another snapshot still pins, which this one then pins too.
     */
    public SplitSelection listSplits(PlanNode.Scan scan) {
        TableVersion table = getReadableVersion(scan);
        return table.restrictSplits(table.getAllSplits().listCandidates(scan));
    }

    /** Returns every split of the table version of {@code scan}, in table order. */
    public List<Split> listAllSplits(PlanNode.Scan scan) {
        return listSplits(new PlanNode.Scan(scan.tableName(), scan.tableVersion(), scan.columns(), null, List.of()));
    }

    /** Returns the selection of {@code splits}, which belong to the table version of {@code scan}. */
    public SplitSelection selectSplits(PlanNode.Scan scan, List<Split> splits) {
        return getReadableVersion(scan).getAllSplits().selectSplits(splits);
    }

    /** Returns the files of the table version of {@code scan}, or a superset for a scope; the same object on each call. */
    public ManifestIndex getManifestIndex(PlanNode.Scan scan) {
        return getReadableVersion(scan).getIndex();
    }

    /** Returns the rows of the splits that workers do not prune; an estimate if the sample is not the whole table. */
    public long countCandidateRows(PlanNode.Scan scan) {
        return scan.filter() == null
                ? getManifestIndex(scan).getManifest().schema().rowCount()
                : listSplits(scan).getEstimatedRowCount();
    }

    /**
     * Returns the drained workers that wait for the query, although {@code locations} has others for each of their files of
     * {@code tableNames}. A drain copies only the files of the current tables, so any other file must keep its replica count without them.
     */
    public Set<String> findAvoidableDrainedWorkers(Set<String> tableNames, ReplicaLocations locations) {
        Set<String> drainedIds = pins.getCurrent().getState().drainedWorkerIds();
        return drainedIds.stream()
                .filter(this::mayUseWorker)
                .filter(workerId -> {
                    Set<PartFiles> dependentParts = locations.findDependentParts(workerId, drainedIds);
                    return pinnedSets.stream()
                            .flatMap(tables -> tableNames.stream().flatMap(name -> tables.findTable(name).stream()))
                            .flatMap(table -> table.getManifest().parts().stream())
                            .noneMatch(part -> dependentParts.contains(part.files()));
                })
                .collect(Collectors.toSet());
    }

    /** Lets the drained workers {@code workerIds} stop. No attempt of the query may be running. */
    public void releaseWorkers(Set<String> workerIds) {
        releasedWorkerIds.addAll(workerIds);
    }

    /** {@code listener}, which must not block, runs repeatedly while a drained worker waits for this snapshot. */
    public void setDrainListener(Runnable listener) {
        drainListener = listener;
    }

    void notifyOfDrain() {
        drainListener.run();
    }

    /** The query may again use a worker whose drain is cancelled. */
    void retainReleasedWorkers(Set<String> drainedIds) {
        releasedWorkerIds.retainAll(drainedIds);
    }

    boolean mayUseWorker(String workerId) {
        return !releasedWorkerIds.contains(workerId)
                && pinnedSets.stream()
                        .anyMatch(
                                tables -> !tables.getState().drainedWorkerIds().contains(workerId));
    }

    /** Lets the workers delete the files of the tables. Drained workers still wait for the snapshot. */
    public synchronized void unpinTables() {
        if (!isUnpinned) {
            isUnpinned = true;
            pins.unpinSnapshot(this, pinnedSets);
        }
    }

    @Override
    public void close() {
        pins.removeSnapshot(this);
        unpinTables();
    }

    private TableVersion getReadableVersion(PlanNode.Scan scan) {
        TableVersion table = findVersion(scan);
        table.requireReadable();
        return table;
    }

    private synchronized TableVersion findVersion(PlanNode.Scan scan) {
        for (TableSet tables : pinnedSets) {
            TableVersion table = tables.findVersion(scan.tableName(), scan.tableVersion());
            if (table != null) {
                return table;
            }
        }
        TableSet other = isUnpinned ? null : pins.pinSetWithVersion(scan.tableName(), scan.tableVersion());
        if (other == null) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "Version " + scan.tableVersion() + " of table " + scan.tableName() + " no longer exists");
        }
        pinnedSets.add(other);
        return findVersion(scan);
    }
}
