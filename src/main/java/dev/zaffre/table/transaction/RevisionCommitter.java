package dev.zaffre.table.transaction;

import com.google.common.base.Stopwatch;
import com.google.common.collect.MapMaker;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.AccessEntries;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.TableEffect;
import dev.zaffre.table.catalog.TableEntry;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestRevision;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Commits changes of some files of a table, and derives them again after a conflict. Thread-safe. */
public final class RevisionCommitter {
    private static final int MAX_FAILURE_COUNT = 5;

    /** Derives a change from the latest {@code table}, which is one of {@code tables}. */
    public interface Reviser {
        ManifestRevision reviseTable(TableSet tables, TableVersion table);
    }

    /** Derives an update from the latest {@code tables}. */
    public interface UpdateSource {
        /** Returns null if {@code tables} have proved to be outdated. */
        @Nullable
        CatalogUpdate deriveUpdate(TableSet tables) throws IOException;
    }

    /** The changes of one coordinator wait for each other instead of conflicting. None waits for a reservation with a lock. */
    private final Map<String, Semaphore> locksByTableName =
            new MapMaker().weakValues().makeMap();

    private final Map<String, AppendQueue> appendsByTableName =
            new MapMaker().weakValues().makeMap();

    private final WorkerCalls workerCalls;

    public RevisionCommitter(WorkerCalls workerCalls) {

        this.workerCalls = workerCalls;
    }

    /** Blocks until a revision is confirmed, and returns it. An empty one only fences the abandoned commands on the table. */
    public ManifestRevision commitRevision(CatalogChange change, String tableName, Reviser reviser) throws IOException {
        return commitRevision(change, tableName, reviser, _ -> {});
    }

    private ManifestRevision commitRevision(
            CatalogChange change, String tableName, Reviser reviser, Consumer<TableSet> checkTables)
            throws IOException {
        AtomicReference<@Nullable ManifestRevision> lastRevision = new AtomicReference<>();
        AtomicInteger failureCount = new AtomicInteger();
        commitUpdate(change, tableName, base -> {
            checkTables.accept(base);
            TableVersion table = base.getReadableTable(tableName);
            ManifestRevision revision;
            try {
                revision = reviser.reviseTable(base, table);
            } catch (ZaffreException e) {
                // A change on another coordinator may have removed a file that the reviser read.
                if (failureCount.incrementAndGet() == MAX_FAILURE_COUNT
                        || change.readLatestTables().getReadableTable(tableName).equals(table)) {
                    throw e;
                }
                return null;
            }
            lastRevision.set(revision);
            return createUpdate(base.getState(), table.getManifest().schema().name(), revision);
        });
        return Objects.requireNonNull(lastRevision.get());
    }

    /** Like {@link #commitRevision}, but throws if the table of {@code base} has been dropped or replaced. */
    public ManifestRevision commitAppend(CatalogChange change, TableSet base, String tableName, Reviser reviser)
            throws IOException {
        return commitRevision(change, tableName, reviser, tables -> {
            if (!findTableId(tables, tableName).equals(findTableId(base, tableName))) {
                throw new ZaffreException(
                        ErrorCode.WRITE_CONFLICT,
                        "Table " + tableName + " was dropped or replaced during the write, which had no effect");
            }
        });
    }

    private static Optional<Long> findTableId(TableSet tables, String tableName) {
        CatalogState state = tables.getState();
        return state.findTableName(tableName)
                .map(name -> state.findEntry(EntryKind.TABLE, name))
                .map(TableEntry::id);
    }

    /** Blocks until an update of the table {@code tableName}, and of any other entries, is confirmed. */
    public void commitUpdate(CatalogChange change, String tableName, UpdateSource source) throws IOException {
        commitUpdate(change, Set.of(tableName), source);
    }

    /** Blocks until an update of {@code tableNames}, and of any other entries, is confirmed. */
    void commitUpdate(CatalogChange change, Set<String> tableNames, UpdateSource source) throws IOException {
        change.getReservations().cancelDelayedRelease();
        try (CommitLocks locks = createLocks(tableNames)) {
            while (true) {
                locks.acquireLocks();
                Stopwatch attemptTime = Stopwatch.createStarted();
                CatalogUpdate update = source.deriveUpdate(change.readLatestTables());
                if (update != null && change.commitUpdate(update, attemptTime, locks::releaseLocks)) {
                    break;
                }
            }
        }
        // Without the lock, so that the changes of one table share the wait for a lost coordinator.
        change.awaitConfirmation();
    }

    /** See {@link GroupCommit#tryCommit}. Each of {@code appends} only adds rows to the table {@code tableName}. */
    boolean tryCommitInGroup(
            CatalogChange change,
            String tableName,
            List<Operation> appends,
            BiFunction<TableSet, List<Operation>, CatalogUpdate> deriveUpdate) {
        change.getReservations().cancelDelayedRelease();
        AppendQueue queue = appendsByTableName.computeIfAbsent(tableName, _ -> new AppendQueue());
        try (CommitLocks locks = createLocks(Set.of(tableName))) {
            return new GroupCommit(tableName, new AppendQueue.Append(change, appends), queue, locks, deriveUpdate)
                    .tryCommit();
        }
    }

    private CommitLocks createLocks(Set<String> tableNames) {
        return new CommitLocks(tableNames.stream().sorted().map(this::getLock).toList());
    }

    private Semaphore getLock(String tableName) {
        return locksByTableName.computeIfAbsent(tableName, _ -> new Semaphore(1, true));
    }

    private CatalogUpdate createUpdate(CatalogState base, String tableName, ManifestRevision revision)
            throws IOException {
        CatalogUpdate update = new CatalogUpdate(base);
        addRevision(update, tableName, revision);
        return update;
    }

    /** Blocks until the new files of {@code revision} are on eligible workers, and makes it the table's next version. */
    public void addRevision(CatalogUpdate update, String tableName, ManifestRevision revision) throws IOException {
        CatalogState base = update.getBase();
        if (revision.isEmpty()) {
            update.fenceTable(tableName);
            return;
        }
        revision.reassignNewFiles(
                (inputs, outputs) -> workerCalls.evacuateReplacements(inputs, outputs, base.drainedWorkerIds()));
        update.recordRewrites(tableName, revision.listRewrites());
        update.recordFileOrigins(revision.getFileOrigins());
        Manifest manifest = revision.createManifest();
        if (manifest.schema().columns().size()
                > revision.getBaseSchema().columns().size()) {
            // The release of cluster version 10 keeps the grants on a column that a replacement removes.
            AccessEntries.retainColumnGrants(update, tableName, revision.getBaseSchema());
        }
        if (manifest.isModified()) {
            update.putTable(tableName, manifest);
        } else {
            update.moveTable(tableName, manifest);
        }
        if (revision.isAppend()) {
            update.setEffect(tableName, revision.isMove() ? TableEffect.MOVE : TableEffect.APPEND);
        }
    }
}
