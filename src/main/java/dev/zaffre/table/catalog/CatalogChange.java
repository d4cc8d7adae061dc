package dev.zaffre.table.catalog;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.RelationName;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.transport.Connection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One change of the catalog. While it is open, no node deletes a file that was stored for it. It ends with its first
 * commit that writes an entry, or is aborted by {@link #close}. Changes run concurrently, on any coordinator. Its methods block.
 */
public final class CatalogChange implements AutoCloseable {
    private final CatalogPublisher publisher;
    private final long id;
    private final TablePins pins;

    /** Like a query's, it delays the stop of a worker that is drained while the change may assign files to it. */
    private final TableSnapshot snapshot;

    private final TableReservations reservations;
    private @Nullable Runnable pendingConfirmation;
    private Runnable precondition = () -> {};
    private CommittedChange.@Nullable Author author;
    private final Set<UpdateExtension> updateExtensions = new LinkedHashSet<>();

    CatalogChange(CatalogPublisher publisher, long id, TablePins pins) {
        this.id = id;
        this.pins = pins;
        snapshot = new TableSnapshot(pins, null);
        this.publisher = publisher;
        reservations = new TableReservations(publisher, id);
    }

    public TableReservations getReservations() {
        return reservations;
    }

    public TableSnapshot getSnapshot() {
        return snapshot;
    }

    /** Makes each later commit depend on a {@link ClientProbe} of {@code connection}. */
    public void setClient(Connection connection) {
        addPrecondition(() -> ClientProbe.requireResponse(connection));
    }

    /**
     * {@code check} runs before each attempt to commit, and throws to prevent it. The attempt fails if another command on one
     * of its tables is confirmed after that check.
     */
    public void addPrecondition(Runnable check) {
        Runnable earlier = precondition;
        precondition = () -> {
            earlier.run();
            check.run();
        };
    }

    /** Makes the history of table changes record each later commit. */
    public void setAuthor(CommittedChange.Author newAuthor) {
        author = newAuthor;
    }

    public void addUpdateExtension(UpdateExtension extension) {
        updateExtensions.add(extension);
    }

    /** Like {@link #setClient}, with the client of {@code parent}. */
    public void inheritClient(CatalogChange parent) {
        precondition = parent.precondition;
    }

    /** Returns tables that include every change that was confirmed before this call, and every conflicting one. */
    public TableSet readLatestTables() {
        return pins.getCurrent();
    }

    /**
     * Creates or replaces a table, or drops it if {@code manifest} is null. Other coordinators may not see the result before
     * {@link #awaitConfirmation}. Returns false, and changes nothing, if the table is no longer as it was in {@code base}.
     */
    public boolean commitTable(TableSet base, String tableName, @Nullable Manifest manifest) throws IOException {
        CatalogUpdate update = new CatalogUpdate(base.getState());
        if (manifest == null) {
            update.dropTable(tableName);
        } else {
            if (!RelationName.parseKey(tableName).isPublic()) {
                var _ = new Definitions(update).reserveKey(tableName, /* ifNotExists= */ true);
            }
            update.createTable(tableName, manifest);
        }
        return commitUpdate(update);
    }

    /** Like {@link #commitTable}, for {@code manifests} that only assign the same files to other workers. */
    public boolean commitPlacement(TableSet base, Collection<Manifest> manifests, Set<String> drainedWorkerIds)
            throws IOException {
        CatalogUpdate update = new CatalogUpdate(base.getState());
        update.setDrainedWorkerIds(drainedWorkerIds);
        for (Manifest manifest : manifests) {
            update.moveTable(manifest.schema().name(), manifest);
        }
        // A move invalidates no work of a statement, and the caller continues with other changes after a conflict.
        boolean isCommitted = publishUpdate(update, null, _ -> {}, () -> false);
        awaitConfirmation();
        return isCommitted;
    }

    /**
     * Returns false, and changes nothing, if {@code update} conflicts with another commit or a reservation. It then
     * first waits for the turn of this change. Other coordinators may not see the result before {@link #awaitConfirmation}.
     */
    public boolean commitUpdate(CatalogUpdate update) throws IOException {
        return commitUpdate(update, Stopwatch.createStarted(), () -> {});
    }

    /** {@code attemptTime} includes the derivation of {@code update}. {@code releaseLocks} runs before any slow work or wait. */
    public boolean commitUpdate(CatalogUpdate update, Stopwatch attemptTime, Runnable releaseLocks) throws IOException {
        if (attemptCommit(update, null, releaseLocks)) {
            return true;
        }
        prepareRetry(update, attemptTime, releaseLocks);
        return false;
    }

    /** Like {@link #commitUpdate}, but without the wait after a failure. With a {@code group}, which has this change, it commits all its members. */
    public boolean attemptCommit(CatalogUpdate update, @Nullable ChangeGroup group, Runnable releaseLocks)
            throws IOException {
        Consumer<String> beginAggregation = factTableName -> {
            releaseLocks.run();
            reservations.beginAggregation(factTableName);
        };
        BooleanSupplier isBlocked = () -> reservations.isBlocked(update);
        boolean isCommitted = !isBlocked.getAsBoolean() && publishUpdate(update, group, beginAggregation, isBlocked);
        if (isCommitted) {
            listMembers(group).forEach(member -> member.reservations.releaseAll());
        }
        return isCommitted;
    }

    /** Blocks until it is the turn of this change, after {@link #attemptCommit} has failed. */
    public void prepareRetry(CatalogUpdate update, Stopwatch attemptTime, Runnable releaseLocks) {
        reservations.prepareRetry(update, readLatestTables().getState(), attemptTime.elapsed(), releaseLocks);
    }

    long getId() {
        return id;
    }

    CatalogPublisher getPublisher() {
        return publisher;
    }

    private boolean publishUpdate(
            CatalogUpdate update,
            @Nullable ChangeGroup group,
            Consumer<String> beginAggregation,
            BooleanSupplier isBlocked)
            throws IOException {
        for (UpdateExtension extension : updateExtensions) {
            extension.extendUpdate(update, beginAggregation);
        }
        TableSet before = readLatestTables();
        List<CatalogChange> members = listMembers(group);
        CatalogPublisher.LocalCommit commit =
                publisher.commitUpdate(group == null ? id : group.getOldestChangeId(), update, isBlocked, () -> {
                    update.checkLimits(readLatestTables());
                    members.forEach(member -> member.precondition.run());
                });
        pendingConfirmation = commit.awaitConfirmation();
        if (commit.isCommitted()) {
            members.forEach(member -> member.pendingConfirmation = commit.awaitConfirmation());
            try {
                describeCommit(update, group, before).forEach(publisher.getChangeListener());
            } catch (ZaffreException e) {
                // No caller may take this for a refusal, and repeat the update.
                throw createInDoubtException(e);
            }
        }
        return commit.isCommitted();
    }

    private List<CatalogChange> listMembers(@Nullable ChangeGroup group) {
        return group == null ? List.of(this) : Lists.transform(group.getMembers(), ChangeGroup.Member::change);
    }

    /** The members of a group appear in the history as if they had committed one after the other. */
    private List<CommittedChange> describeCommit(CatalogUpdate update, @Nullable ChangeGroup group, TableSet before) {
        if (group == null) {
            return author == null
                    ? List.of()
                    : CommittedChange.describeUpdate(author, update, before, readLatestTables());
        }
        List<CommittedChange> changes = new ArrayList<>();
        long precedingRowCount = 0;
        for (ChangeGroup.Member member : group.getMembers()) {
            if (member.change().author != null) {
                for (CommittedChange whole :
                        CommittedChange.describeUpdate(member.change().author, update, before, before)) {
                    changes.add(whole.selectAppend(precedingRowCount, member.rowCount()));
                }
            }
            precedingRowCount += member.rowCount();
        }
        return changes;
    }

    /** Keeps an abandoned drain or addition of the worker from committing after this change, even if that changes nothing. */
    public void fenceWorker(String workerId) throws IOException {
        CatalogUpdate update;
        do {
            update = new CatalogUpdate(readLatestTables().getState());
            update.fenceEntry(EntryKind.WORKER, workerId);
        } while (!publisher.commitUpdate(id, update, () -> false, () -> {}).isCommitted());
    }

    /** Blocks until every later statement on every coordinator sees the last commit, or the one that it conflicted with. */
    public void awaitConfirmation() {
        try {
            if (pendingConfirmation != null) {
                pendingConfirmation.run();
            }
        } catch (ZaffreException e) {
            throw createInDoubtException(e);
        } finally {
            pendingConfirmation = null;
        }
    }

    /** Also a refusal may depend on tables that other coordinators do not use yet, so it awaits the confirmation. */
    @Override
    public void close() {
        endChange();
        awaitConfirmation();
    }

    /** Like {@link #close}, without the wait. Any thread may call it. */
    public void endChange() {
        reservations.close();
        publisher.endChange(id);
        snapshot.close();
    }

    /** Returns the error of a change whose outcome is unknown after {@code failure}. */
    public static ZaffreException createInDoubtException(ZaffreException failure) {
        return new ZaffreException(
                ErrorCode.COMMIT_UNKNOWN,
                "The change is not confirmed, but may take effect. " + failure.getCode() + ": " + failure.getMessage(),
                failure);
    }
}
