package dev.zaffre.protocol.postgres;

import com.google.common.collect.Lists;
import dev.zaffre.common.SqlState;
import dev.zaffre.sql.ast.SessionStatement;
import dev.zaffre.sql.ast.SessionStatement.TransactionMode;
import dev.zaffre.sql.binder.TableResolver;
import dev.zaffre.sql.system.SessionParameter;
import dev.zaffre.storage.postgres.PostgresException;
import dev.zaffre.table.transaction.WriteTransaction;
import java.util.ArrayList;
import java.util.List;

/** A session's transaction: its {@code writes}, and how long portals, parameter values and {@code now()} last. */
final class Transaction {
    private static final int MAX_SAVEPOINT_COUNT = 10_000;

    private record Savepoint(
            String name,
            SessionParameters.Snapshot values,
            int operationCount,
            long cursorNumber,
            boolean followsDiscard) {}

    /** {@code count} consecutive equal savepoints, as a driver sets before each statement. */
    private record SavepointRun(Savepoint savepoint, long count) {}

    private final SessionObjects objects;
    private final SessionParameters parameters;
    private final WriteTransaction writes;
    private final List<SavepointRun> savepoints = new ArrayList<>();
    private TransactionStatus status = TransactionStatus.IDLE;
    private boolean hasDiscardedTables;

    Transaction(SessionObjects objects, SessionParameters parameters, WriteTransaction writes) {
        this.writes = writes;
        this.objects = objects;
        this.parameters = parameters;
    }

    TransactionStatus getStatus() {
        return status;
    }

    void checkAllowed(Command command) {
        if (status == TransactionStatus.FAILED && !endsFailure(command)) {
            throw new PostgresException(
                    SqlState.IN_FAILED_TRANSACTION,
                    "A statement of this transaction has failed; end the transaction with ROLLBACK");
        }
    }

    boolean hasWrites() {
        return writes.hasWrites();
    }

    /** Precedes the start of {@code write}. */
    void beginWrite(Command.Write write, boolean isLastStatement) {
        if (parameters.isReadOnly() && !write.isReadOnly()) {
            throw new PostgresException(
                    SqlState.READ_ONLY_TRANSACTION, write.commandName() + " is not allowed in a read-only transaction");
        }
        prepareCommand(write);
        writes.setCommitsNextStatement(status == TransactionStatus.IDLE && (isLastStatement || write.commitsItself()));
    }

    /** Precedes the planning of {@code command}. */
    void prepareCommand(Command command) {
        if (command instanceof Command.Write write
                && (write.createsTemporary()
                        || (write.commandName().startsWith("CREATE")
                                && TableResolver.mayDefaultToTemporarySchema(parameters.createSession(null))))) {
            var _ = writes.reserveTemporarySchema();
        }
    }

    /** Precedes the start of {@link Command.Write#COMMIT}. Its failure ends the transaction too. */
    void beginCommit() {
        status = TransactionStatus.IDLE;
        writes.setCommitsNextStatement(true);
    }

    /** The tables stay hidden until the transaction ends. A rollback can restore one set of them. */
    void discardTemporaryRelations() {
        if (writes.findTemporarySchema() == null) {
            return;
        }
        if (hasDiscardedTables && (status != TransactionStatus.IDLE || hasWrites())) {
            throw new PostgresException(
                    SqlState.ACTIVE_TRANSACTION, "DISCARD cannot drop temporary tables twice in one transaction");
        }
        hasDiscardedTables = true;
        writes.discardTemporarySchema();
    }

    void checkDiscardAll() {
        if (writes.findTemporarySchema() != null && (status != TransactionStatus.IDLE || hasWrites())) {
            throw new PostgresException(
                    SqlState.ACTIVE_TRANSACTION, "DISCARD ALL cannot drop temporary tables inside a transaction block");
        }
    }

    /** Returns the action that follows the end of this transaction. If it {@code isChained}, that begins one with the same modes. */
    Runnable prepareChain(boolean isChained) {
        if (!isChained) {
            return () -> {};
        }
        requireBlock("AND CHAIN");
        TransactionMode mode = parameters.isReadOnly() ? TransactionMode.READ_ONLY : TransactionMode.READ_WRITE;
        return () -> beginBlock(List.of(mode));
    }

    void rollBack(boolean isChained) {
        Runnable beginNext = prepareChain(isChained);
        endTransaction(/* isCommitted= */ false);
        beginNext.run();
    }

    void requireBlock(String subject) {
        if (status == TransactionStatus.IDLE) {
            throw new PostgresException(
                    SqlState.NO_ACTIVE_TRANSACTION, subject + " requires a transaction; start one with BEGIN");
        }
    }

    void beginBlock(List<TransactionMode> modes) {
        applyModes(modes, /* isSessionDefault= */ false);
        status = TransactionStatus.ACTIVE;
    }

    void applyModes(List<TransactionMode> modes, boolean isSessionDefault) {
        SessionParameter readOnly = isSessionDefault
                ? SessionParameter.DEFAULT_TRANSACTION_READ_ONLY
                : SessionParameter.TRANSACTION_READ_ONLY;
        for (TransactionMode mode : modes) {
            switch (mode) {
                case ISOLATION_LEVEL_REPEATABLE_READ, ISOLATION_LEVEL_SERIALIZABLE ->
                    throw new PostgresException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "Only the isolation level READ COMMITTED is supported: each statement reads the latest table versions");
                case READ_ONLY, READ_WRITE ->
                    parameters.setValue(
                            readOnly.getKey(), String.valueOf(mode == TransactionMode.READ_ONLY), !isSessionDefault);
                default -> {}
            }
        }
    }

    void addSavepoint(String name) {
        requireBlock("A savepoint");
        Savepoint savepoint = new Savepoint(
                name,
                parameters.getSnapshot(),
                writes.getOperationCount(),
                objects.getLastCursorNumber(),
                hasDiscardedTables);
        long count = 1;
        if (!savepoints.isEmpty() && savepoints.getLast().savepoint().equals(savepoint)) {
            count += savepoints.removeLast().count();
        } else if (savepoints.size() == MAX_SAVEPOINT_COUNT) {
            throw new PostgresException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "The transaction has " + MAX_SAVEPOINT_COUNT + " savepoints; release some");
        }
        savepoints.add(new SavepointRun(savepoint, count));
    }

    void releaseSavepoint(String name) {
        removeSavepointsAfter(name);
        SavepointRun run = savepoints.removeLast();
        if (run.count() > 1) {
            savepoints.add(new SavepointRun(run.savepoint(), run.count() - 1));
        }
    }

    void rollBackToSavepoint(String name) {
        removeSavepointsAfter(name);
        Savepoint savepoint = savepoints.getLast().savepoint();
        objects.closeCursorsAfter(savepoint.cursorNumber());
        parameters.restoreSnapshot(savepoint.values());
        writes.rollBackTo(savepoint.operationCount());
        if (!savepoint.followsDiscard()) {
            finishDiscard(/* isCommitted= */ false);
        }
        status = TransactionStatus.ACTIVE;
    }

    void recordFailure() {
        objects.closePortal("");
        if (status == TransactionStatus.IDLE) {
            endTransaction(/* isCommitted= */ false);
        } else {
            status = TransactionStatus.FAILED;
            // Without a savepoint it can never commit, so it need not keep its files or delay compaction.
            if (savepoints.isEmpty()) {
                writes.rollBack();
            }
        }
    }

    void commitUnlessInBlock() {
        if (status == TransactionStatus.IDLE) {
            endTransaction(/* isCommitted= */ true);
        }
    }

    /** The writes of a transaction that {@code isCommitted} are committed already. */
    void endTransaction(boolean isCommitted) {
        writes.rollBack();
        finishDiscard(isCommitted);
        status = TransactionStatus.IDLE;
        savepoints.clear();
        objects.closePortals(portal -> !portal.retainAfterTransaction(isCommitted));
        parameters.endTransaction(isCommitted);
    }

    private void finishDiscard(boolean isCommitted) {
        hasDiscardedTables = false;
        writes.finishDiscard(isCommitted);
    }

    private void removeSavepointsAfter(String name) {
        requireBlock("A savepoint");
        int index = Lists.transform(savepoints, run -> run.savepoint().name()).lastIndexOf(name);
        if (index < 0) {
            throw new PostgresException(SqlState.INVALID_SAVEPOINT, "The savepoint '" + name + "' does not exist");
        }
        savepoints.subList(index + 1, savepoints.size()).clear();
    }

    private static boolean endsFailure(Command command) {
        return command instanceof Command.SessionCommand(SessionStatement statement)
                && (statement instanceof SessionStatement.Commit
                        || statement instanceof SessionStatement.Rollback
                        || statement instanceof SessionStatement.RollbackToSavepoint);
    }
}
