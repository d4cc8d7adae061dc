package dev.zaffre.table.transaction;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.ChangeGroup;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.transaction.AppendQueue.Append;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Commits one append together with those that wait for the same table, as one revision; journal/group-commit.md. Each append has its own
 * thread, and whichever gets the lock first commits the others.
 *
 * @param deriveUpdate applies operations to the latest tables
 */
record GroupCommit(
        String tableName,
        Append own,
        AppendQueue queue,
        CommitLocks locks,
        BiFunction<TableSet, List<Operation>, CatalogUpdate> deriveUpdate) {
    /**
     * Blocks until the append is committed, or returns false if its group was refused. The caller then commits it alone, which tells whose
     * error that was. It throws if the outcome is unknown, or if a wait for a reservation fails.
     */
    boolean tryCommit() {
        CatalogChange change = own.change;
        while (true) {
            if (!locks.isHeld() && awaitTurn()) {
                return true;
            }
            Stopwatch attemptTime = Stopwatch.createStarted();
            if (change.getReservations().isAppendBlocked(tableName)) {
                change.getReservations().prepareAppend(tableName, locks::releaseLocks);
                continue;
            }
            CompletableFuture<Boolean> outcome = new CompletableFuture<>();
            List<Append> appends = queue.takeGroup(own, outcome);
            CatalogUpdate update;
            try (ChangeGroup group = new ChangeGroup(Lists.transform(appends, GroupCommit::createMember))) {
                update = deriveUpdate.apply(
                        change.readLatestTables(),
                        appends.stream()
                                .flatMap(append -> append.operations.stream())
                                .toList());
                if (change.attemptCommit(update, group, locks::releaseLocks)) {
                    outcome.complete(true);
                    return true;
                }
            } catch (IOException _) {
                return false;
            } catch (ZaffreException e) {
                if (e.getCode() != ErrorCode.COMMIT_UNKNOWN) {
                    return false;
                }
                outcome.completeExceptionally(e);
                throw e;
            } catch (RuntimeException | Error e) {
                outcome.completeExceptionally(CatalogChange.createInDoubtException(ZaffreException.from(e)));
                throw e;
            } finally {
                if (!outcome.isDone()) {
                    queue.returnGroup(appends, outcome);
                }
            }
            change.prepareRetry(update, attemptTime, locks::releaseLocks);
        }
    }

    /** Blocks until this thread has the lock, or returns true once another one has committed the append. */
    private boolean awaitTurn() {
        while (true) {
            queue.addAppend(own);
            locks.acquireLocks();
            CompletableFuture<Boolean> outcome = queue.withdrawAppend(own);
            if (outcome.isDone()) {
                return Futures.getResult(outcome);
            }
            // That attempt maintains a view, and has let other commits pass meanwhile.
            locks.releaseLocks();
            if (Futures.getResult(outcome)) {
                return true;
            }
        }
    }

    private static ChangeGroup.Member createMember(Append append) {
        return new ChangeGroup.Member(
                append.change,
                append.operations.stream()
                        .mapToLong(Operation::countAppendedRows)
                        .sum());
    }
}
