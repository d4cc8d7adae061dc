package dev.zaffre.table.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.catalog.TableReservations;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The uncommitted writes of one session, or of one statement without a session. Each statement stores its files and stages an {@link
 * Operation}. It reads the latest committed tables with the staged operations applied, and one commit publishes them all. After a
 * commit or a rollback, the object holds the session's next transaction. Thread-safe.
 */
public final class WriteTransaction implements SqlStatement.TransactionHandle, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WriteTransaction.class);

    /** A rollback invalidates it, so that a cancelled statement that is still running stages nothing. */
    public record Ticket(
            long rollbackCount,
            boolean commitsStatement,
            @Nullable UploadedRows upload) {}

    /** The Parquet {@code file} with the rows of a COPY FROM STDIN. */
    public record UploadedRows(Path file, UploadTarget target) {}

    private record DiscardedSchema(String name, boolean isCommitted) {}

    private final CoordinatorCatalog catalog;
    private final TablePins pins;
    private final BlobReader blobs;
    private final RevisionCommitter committer;
    private final AtomicBoolean isEvacuating = new AtomicBoolean();

    @GuardedBy("this")
    private final List<Operation> operations = new ArrayList<>();

    /** For each of {@link #operations}, the estimated heap of it and the preceding ones. */
    @GuardedBy("this")
    private final List<Long> totalByteCounts = new ArrayList<>();

    @GuardedBy("this")
    private TransactionHeap heap = TransactionHeap.NONE;

    /** The tables that the operations change, including some that were rolled back. */
    @GuardedBy("this")
    private final Set<String> lockNames = new HashSet<>();

    /** See {@link RewriteHolds}. */
    @GuardedBy("this")
    private final Map<Long, CatalogChange> holdsByTableId = new HashMap<>();

    /** Keeps the stored files from being deleted. */
    @GuardedBy("this")
    private @Nullable CatalogChange change;

    /** Those of the latest {@link #change}, for a reader that must not wait for a replay. */
    private volatile @Nullable TableReservations latestReservations;

    /** The ids of {@link #change} and of the holds. */
    @GuardedBy("this")
    private final List<Long> changeIds = new ArrayList<>();

    @GuardedBy("this")
    private StagedFiles stagedFiles = new StagedFiles();

    /** The result of {@link #operations}, if it is known. */
    @GuardedBy("this")
    private @Nullable CatalogDraft draft;

    /** Present while {@link #change} is. */
    @GuardedBy("this")
    private @Nullable RetainedDefinitions retainedDefinitions;

    @GuardedBy("this")
    private int runningStatementCount;

    @GuardedBy("this")
    private long rollbackCount;

    @GuardedBy("this")
    private boolean commitsNextStatement = true;

    @GuardedBy("this")
    private @Nullable UploadedRows nextUpload;

    @GuardedBy("this")
    private @Nullable String temporarySchema;

    @GuardedBy("this")
    private boolean isTemporarySchemaCommitted;

    /** The schema that this transaction has discarded, and that its rollback restores. */
    @GuardedBy("this")
    private @Nullable DiscardedSchema discardedSchema;

    public WriteTransaction(CoordinatorCatalog catalog, TablePins pins, RevisionCommitter committer) {
        this.catalog = catalog;
        this.pins = pins;
        this.committer = committer;
        blobs = catalog::fetchBlob;
    }

    /** Takes ownership of {@code account}. Call it before the first statement. */
    public synchronized void setHeapAccount(TransactionHeap account) {
        heap = account;
    }

    /** Says whether the next write is the last statement of its transaction, and so commits it. */
    public synchronized void setCommitsNextStatement(boolean commits) {
        commitsNextStatement = commits;
    }

    /** Supplies the rows of the next statement, which is a COPY FROM STDIN. */
    public synchronized void setNextUpload(@Nullable UploadedRows rows) {
        nextUpload = rows;
    }

    public synchronized Ticket createTicket() {
        return new Ticket(rollbackCount, commitsNextStatement, nextUpload);
    }

    /** Returns a value for {@link #rollBackTo}, which is 0 if there is nothing to commit. */
    public synchronized int getOperationCount() {
        return operations.size();
    }

    /** Returns whether the statement of {@code ticket} commits, and no earlier one has written. */
    public boolean isOnlyStatement(Ticket ticket) {
        return ticket.commitsStatement() && !hasWrites();
    }

    @Override
    public boolean hasWrites() {
        return getOperationCount() > 0;
    }

    public synchronized boolean hasOpenChange() {
        return change != null;
    }

    public synchronized boolean hasReservations() {
        return change != null && !change.getReservations().isEmpty();
    }

    /** Returns whether a statement waits for another write's reservation. It does not block. */
    public boolean isAwaitingReservation() {
        TableReservations reservations = latestReservations;
        return reservations != null && reservations.isWaiting();
    }

    /** Returns the tables to which the transaction may commit. */
    public synchronized Set<String> listTableNames() {
        return Set.copyOf(lockNames);
    }

    /** Returns the name for the session's temporary relations. The first of them creates the schema. */
    public synchronized String reserveTemporarySchema() {
        if (temporarySchema == null) {
            temporarySchema = catalog.getTemporarySchemas().reserveName();
        }
        return temporarySchema;
    }

    public synchronized @Nullable String findTemporarySchema() {
        return temporarySchema;
    }

    /** Hides the temporary relations from the session, until {@link #finishDiscard} drops or restores them. */
    public synchronized void discardTemporarySchema() {
        if (temporarySchema != null && discardedSchema == null) {
            discardedSchema = new DiscardedSchema(temporarySchema, isTemporarySchemaCommitted);
            temporarySchema = null;
        }
        releaseTemporarySchema();
    }

    /** Ends the transaction of {@link #discardTemporarySchema}, if there was one. */
    public synchronized void finishDiscard(boolean isCommitted) {
        DiscardedSchema discarded = discardedSchema;
        discardedSchema = null;
        if (discarded != null && isCommitted) {
            catalog.getTemporarySchemas().releaseName(discarded.name());
        } else if (discarded != null) {
            releaseTemporarySchema();
            temporarySchema = discarded.name();
            isTemporarySchemaCommitted = discarded.isCommitted();
        }
    }

    /** The background drops the temporary relations. */
    private synchronized void releaseTemporarySchema() {
        if (temporarySchema != null) {
            catalog.getTemporarySchemas().releaseName(temporarySchema);
        }
        temporarySchema = null;
        isTemporarySchemaCommitted = false;
    }

    /** Returns what a statement reads, in place of {@code committed}. Throws WRITE_CONFLICT if the transaction can no longer commit. */
    public synchronized TableSnapshot addOwnWrites(TableSnapshot committed) {
        if (operations.isEmpty() && !isTemporarySchemaCommitted) {
            return committed;
        }
        try (committed) {
            requireTemporarySchema(committed.getTables().getState());
            return new TableSnapshot(
                    pins,
                    operations.isEmpty()
                            ? null
                            : rebaseDraft(committed.getTables()).getTables());
        }
    }

    /** Runs a write statement, and returns its result. Between statements, the transaction keeps only its own files from deletion. */
    public <T> T runStatement(Supplier<T> statement) {
        StagedFiles files = beginStatement();
        try {
            return files.runActivity(catalog.getGeneration(), statement);
        } finally {
            endStatement();
        }
    }

    /**
     * Charges the definitions that others have dropped since the transaction read them. If they exceed its limit between two statements, it
     * frees them, and each later use of its operations is WRITE_CONFLICT.
     */
    synchronized void chargeDroppedDefinitions() {
        try {
            if (runningStatementCount == 0) {
                heap.setByteCount(getByteCount());
            }
        } catch (ZaffreException e) {
            ZaffreException failure = new ZaffreException(
                    ErrorCode.WRITE_CONFLICT,
                    "The transaction was rolled back, because too many tables and views were dropped while it was idle: "
                            + e.getMessage());
            List<Operation> failures = Collections.nCopies(operations.size(), (_, _) -> {
                throw failure;
            });
            rollBack();
            // The session's savepoints count the operations.
            operations.addAll(failures);
            totalByteCounts.addAll(Collections.nCopies(failures.size(), 0L));
        }
    }

    /** Blocks until the files that a statement then stores are safe from the garbage collector. */
    public void beginChange(Ticket ticket) {
        synchronized (this) {
            requireValid(ticket);
            if (change != null) {
                return;
            }
        }
        long changeId = ThreadLocalRandom.current().nextLong();
        CatalogChange opened = catalog.beginChange(changeId);
        synchronized (this) {
            if (change == null && ticket.rollbackCount() == rollbackCount) {
                change = opened;
                retainedDefinitions =
                        RetainedDefinitions.ofVersion(opened.getSnapshot().getTables());
                catalog.getOpenTransactions().add(this);
                latestReservations = opened.getReservations();
                changeIds.add(changeId);
                opened.getSnapshot().setDrainListener(this::startEvacuation);
                return;
            }
            opened.close();
            requireValid(ticket);
        }
    }

    /** Call it after {@link #beginChange}. The reservations end with the transaction at the latest. */
    public synchronized TableReservations getReservations(Ticket ticket) {
        requireValid(ticket);
        return requireNonNull(change).getReservations();
    }

    /** Blocks until no compaction starts to replace the files of the table, up to the end of the transaction. */
    public void holdRewrites(Ticket ticket, long tableId) {
        synchronized (this) {
            if (holdsByTableId.containsKey(tableId)) {
                return;
            }
        }
        long changeId = RewriteHolds.createChangeId(tableId);
        CatalogChange hold = catalog.beginChange(changeId);
        hold.getSnapshot().setDrainListener(this::startEvacuation);
        synchronized (this) {
            if (ticket.rollbackCount() != rollbackCount || holdsByTableId.putIfAbsent(tableId, hold) != null) {
                hold.close();
            } else {
                changeIds.add(changeId);
            }
        }
    }

    /** Throws, and stages nothing, if {@code operation} refuses the latest tables, or if {@link #heap} refuses its bytes. */
    public synchronized void stageOperation(Ticket ticket, Operation operation, Set<String> tableNames) {
        requireValid(ticket);
        Operation retained = draft == null ? operation : draft.detachOperation(operation);
        CatalogDraft previous = rebaseDraft(pins.getCurrent());
        CatalogDraft next = applyOperation(previous, operation, stagedFiles);
        long addedByteCount = operation.estimateHeapBytes() + next.estimateAddedBytes(previous);
        heap.setByteCount(getByteCount() + addedByteCount);
        draft = next;
        operations.add(retained);
        totalByteCounts.add(getStagedByteCount() + addedByteCount);
        lockNames.addAll(tableNames);
    }

    /**
     * Commits the staged operations and then {@code last}, and blocks until every later statement on every coordinator sees them. If
     * it throws before the attempt to commit, the transaction is as it was.
     *
     * @param tableNames those of {@code last}. This coordinator's commits to one table wait for each other instead of conflicting
     * @param prepareChange adds the precondition and the extensions
     */
    public void commitOperations(
            Ticket ticket, Operation last, Set<String> tableNames, Consumer<CatalogChange> prepareChange) {
        List<Operation> staged;
        CatalogChange open;
        Set<String> allNames;
        synchronized (this) {
            requireValid(ticket);
            staged = List.copyOf(operations);
            allNames = Set.copyOf(Sets.union(lockNames, tableNames));
            open = requireNonNull(change);
            stagedFiles.markIncomplete();
        }
        prepareChange.accept(open);
        try {
            List<Operation> all = Stream.concat(staged.stream(), Stream.of(last))
                    .filter(operation -> !operation.equals(Operation.NONE))
                    .toList();
            boolean isCommitted = allNames.size() == 1
                    && !all.isEmpty()
                    && all.stream().allMatch(operation -> operation.countAppendedRows() > 0)
                    && committer.tryCommitInGroup(
                            open,
                            allNames.iterator().next(),
                            all,
                            (latest, appends) -> replayOperations(latest, appends, CatalogDraft::applyOperation)
                                    .createUpdate());
            if (!isCommitted) {
                RevisionCommitter.UpdateSource source =
                        latest -> replayOperations(latest, staged, CatalogDraft::applyOperation)
                                .applyOperation(last)
                                .createUpdate();
                try {
                    committer.commitUpdate(open, allNames, source);
                } catch (AbsentRackException e) {
                    e.awaitRestart(open.getReservations()::checkCancellation);
                    committer.commitUpdate(open, allNames, source);
                }
            }
        } catch (IOException e) {
            throw CatalogDraft.createManifestError(e);
        } finally {
            // A refusal may depend on a commit that other coordinators do not use yet.
            open.awaitConfirmation();
        }
        synchronized (this) {
            isTemporarySchemaCommitted |= temporarySchema != null
                    && pins.getCurrent().getState().findEntry(EntryKind.SCHEMA, temporarySchema) != null;
            if (ticket.rollbackCount() == rollbackCount) {
                rollBack();
            }
        }
    }

    /** Discards the operations after the first {@code operationCount}. Their files are deleted when the transaction ends. */
    public synchronized void rollBackTo(int operationCount) {
        rollbackCount++;
        if (operationCount < operations.size()) {
            operations.subList(operationCount, operations.size()).clear();
            totalByteCounts.subList(operationCount, totalByteCounts.size()).clear();
            heap.setByteCount(getStagedByteCount());
            draft = null;
        }
    }

    /** Ends the transaction without a commit, unless one has begun. It does not block. */
    public synchronized void rollBack() {
        rollBackTo(0);
        draft = null;
        retainedDefinitions = null;
        latestReservations = null;
        heap.setByteCount(0);
        catalog.getOpenTransactions().remove(this);
        changeIds.forEach(catalog::untrackFiles);
        changeIds.clear();
        stagedFiles = new StagedFiles();
        holdsByTableId.values().forEach(CatalogChange::endChange);
        holdsByTableId.clear();
        lockNames.clear();
        if (change != null) {
            change.endChange();
            change = null;
        }
    }

    @Override
    public void close() {
        rollBack();
        discardTemporarySchema();
        finishDiscard(/* isCommitted= */ true);
        synchronized (this) {
            heap.close();
        }
    }

    @GuardedBy("this")
    private long getByteCount() {
        return getStagedByteCount()
                + (retainedDefinitions == null ? 0 : retainedDefinitions.estimateBytes(pins.getCurrent()));
    }

    @GuardedBy("this")
    private long getStagedByteCount() {
        return totalByteCounts.isEmpty() ? 0 : totalByteCounts.getLast();
    }

    private synchronized StagedFiles beginStatement() {
        runningStatementCount++;
        return stagedFiles;
    }

    private synchronized List<CatalogChange> listChanges() {
        return Stream.concat(Stream.ofNullable(change), holdsByTableId.values().stream())
                .toList();
    }

    private synchronized void endStatement() {
        runningStatementCount--;
        recordReadVersion();
        changeIds.forEach(id -> catalog.trackFiles(id, stagedFiles));
        listChanges().forEach(each -> each.getSnapshot().unpinTables());
    }

    private void startEvacuation() {
        if (isEvacuating.compareAndSet(false, true)) {
            BlockingTasks.start(() -> {
                try {
                    evacuateStagedFiles();
                } catch (ZaffreException e) {
                    LOGGER.warn("A drain waits for a transaction whose files cannot be copied: {}", e.getMessage());
                } finally {
                    isEvacuating.set(false);
                }
            });
        }
    }

    /**
     * Lets the drained workers stop while the session is idle. A replay copies the files of the staged operations from them, as the
     * commit would. A running statement has its own snapshot, and its files are copied when it is staged.
     */
    private void evacuateStagedFiles() {
        try (TableSnapshot latest = new TableSnapshot(pins, null)) {
            List<Operation> staged;
            List<CatalogChange> changes;
            StagedFiles files;
            synchronized (this) {
                staged = List.copyOf(operations);
                changes = listChanges();
                files = stagedFiles;
            }
            try {
                var _ = replayAndTrack(latest.getTables(), staged, files);
            } catch (ZaffreException e) {
                // After a conflict, no commit needs the remaining files.
                if (e.getCode() != ErrorCode.WRITE_CONFLICT) {
                    throw e;
                }
            }
            Set<String> drainedIds = latest.getTables().getState().drainedWorkerIds();
            changes.forEach(each -> each.getSnapshot().releaseWorkers(drainedIds));
        }
    }

    @GuardedBy("this")
    private CatalogDraft rebaseDraft(TableSet latest) {
        CatalogDraft rebased = draft == null ? null : draft.tryRebase(latest);
        draft = rebased == null ? replayAndTrack(latest, operations, stagedFiles) : rebased;
        recordReadVersion();
        return requireNonNull(draft);
    }

    @GuardedBy("this")
    private void recordReadVersion() {
        retainedDefinitions = retainedDefinitions == null ? null : retainedDefinitions.addVersion(pins.getCurrent());
    }

    /** An operation may store further files when it is replayed, and keep them for the next replay, even if it then fails. */
    private CatalogDraft replayAndTrack(TableSet latest, List<Operation> staged, StagedFiles files) {
        return files.runActivity(catalog.getGeneration(), () -> {
            try {
                return replayOperations(latest, staged, (base, operation) -> applyOperation(base, operation, files));
            } catch (RuntimeException | Error e) {
                files.markIncomplete();
                throw e;
            }
        });
    }

    private static CatalogDraft applyOperation(CatalogDraft base, Operation operation, StagedFiles files) {
        CatalogDraft result = base.applyOperation(operation);
        files.addFiles(base.getTables(), result.getTables());
        return result;
    }

    /** Each of {@code staged} has succeeded once, so a refusal is the result of a concurrent change. */
    private CatalogDraft replayOperations(
            TableSet latest, List<Operation> staged, BiFunction<CatalogDraft, Operation, CatalogDraft> applyOperation) {
        CatalogDraft result = new CatalogDraft(latest, blobs);
        try {
            for (Operation operation : Operation.mergeAll(staged)) {
                result = applyOperation.apply(result, operation);
            }
        } catch (ZaffreException e) {
            throw Set.of(ErrorCode.INVALID_SQL, ErrorCode.INVALID_REQUEST, ErrorCode.UNSUPPORTED)
                            .contains(e.getCode())
                    ? new ZaffreException(
                            ErrorCode.WRITE_CONFLICT,
                            "A concurrent change has invalidated an earlier statement of the transaction: "
                                    + e.getMessage(),
                            e)
                    : e;
        }
        return result;
    }

    /** Without this error, the name of a lost temporary table could denote a permanent one. */
    @GuardedBy("this")
    private void requireTemporarySchema(CatalogState state) {
        if (isTemporarySchemaCommitted && state.findEntry(EntryKind.SCHEMA, requireNonNull(temporarySchema)) == null) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE,
                    "The temporary tables of this session were dropped while its coordinator had no catalog lease. Reconnect, or run DISCARD ALL");
        }
    }

    @GuardedBy("this")
    private void requireValid(Ticket ticket) {
        if (ticket.rollbackCount() != rollbackCount) {
            throw new ZaffreException(ErrorCode.CANCELLED, "The transaction was rolled back; no table was changed");
        }
    }
}
