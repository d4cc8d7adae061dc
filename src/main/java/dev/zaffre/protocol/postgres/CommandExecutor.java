package dev.zaffre.protocol.postgres;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Shorts;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.SqlState;
import dev.zaffre.protocol.postgres.Command.Copy;
import dev.zaffre.protocol.postgres.Command.Declare;
import dev.zaffre.protocol.postgres.Command.EmptyCommand;
import dev.zaffre.protocol.postgres.Command.Select;
import dev.zaffre.protocol.postgres.Command.SessionCommand;
import dev.zaffre.protocol.postgres.Command.Write;
import dev.zaffre.protocol.postgres.MessageWriter.Signal;
import dev.zaffre.sql.ast.SessionStatement;
import dev.zaffre.sql.ast.SessionStatement.Begin;
import dev.zaffre.sql.ast.SessionStatement.CloseCursor;
import dev.zaffre.sql.ast.SessionStatement.Commit;
import dev.zaffre.sql.ast.SessionStatement.Deallocate;
import dev.zaffre.sql.ast.SessionStatement.DeclareCursor;
import dev.zaffre.sql.ast.SessionStatement.DiscardAll;
import dev.zaffre.sql.ast.SessionStatement.Fetch;
import dev.zaffre.sql.ast.SessionStatement.ReleaseSavepoint;
import dev.zaffre.sql.ast.SessionStatement.Reset;
import dev.zaffre.sql.ast.SessionStatement.Rollback;
import dev.zaffre.sql.ast.SessionStatement.RollbackToSavepoint;
import dev.zaffre.sql.ast.SessionStatement.Savepoint;
import dev.zaffre.sql.ast.SessionStatement.SetParameter;
import dev.zaffre.sql.ast.SessionStatement.SetTransaction;
import dev.zaffre.sql.ast.SessionStatement.Unlisten;
import dev.zaffre.storage.postgres.BinaryCopyDecoder;
import dev.zaffre.storage.postgres.CopyOptions;
import dev.zaffre.storage.postgres.PostgresException;
import dev.zaffre.table.transaction.UploadTarget;
import dev.zaffre.table.transaction.WriteTransaction;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Executes the portals of one session, and writes their rows and command tags. Whatever may wait is added as {@link Steps}. */
final class CommandExecutor {
    private final QueryRunner runner;
    private final SessionObjects objects;
    private final SessionParameters parameters;
    private final Transaction transaction;
    private final Steps steps;
    private final MessageWriter writer;

    /** Present during COPY FROM STDIN. */
    private @Nullable CopyUpload upload;

    CommandExecutor(
            QueryRunner runner,
            SessionObjects objects,
            SessionParameters parameters,
            Transaction transaction,
            Steps steps,
            MessageWriter writer) {
        this.steps = steps;
        this.runner = runner;
        this.objects = objects;
        this.parameters = parameters;
        this.transaction = transaction;
        this.writer = writer;
    }

    /** Adds {@code portal} to the session. A query starts now, because its column types depend on its values. */
    void openPortal(String name, Portal portal) {
        objects.addPortal(name, portal);
        if (portal.getStatement().getCommand() instanceof Select) {
            steps.addGuardedStep(() -> portal.startQuery(runner), () -> objects.closePortal(name));
        }
    }

    /** Returns no columns if {@code portal} returns no rows. */
    List<Column> getColumns(Portal portal) {
        Command command = portal.getStatement().getCommand();
        return command instanceof Select ? portal.getResult().getColumns() : getFetchedColumns(command);
    }

    /** Returns no columns unless {@code command} is a FETCH. */
    List<Column> getFetchedColumns(Command command) {
        return command.findFetchedCursor()
                .map(name -> objects.getPortal(name).getResult().getColumns())
                .orElse(List.of());
    }

    /** Adds the steps that commit the transaction, and then run {@code action}. */
    void commitTransaction(Runnable action) {
        if (transaction.hasWrites()) {
            transaction.beginCommit();
            runner.startQuery(Write.COMMIT, List.of(), runner.getZone(), result -> result.readUpdateCount(_ -> {}));
        }
        steps.addStep(() -> {
            transaction.endTransaction(/* isCommitted= */ true);
            action.run();
        });
    }

    /** {@code isLastStatement} says that the implicit transaction, if there is one, ends with this portal. */
    void executePortal(Portal portal, long maxRowCount, boolean isLastStatement) {
        Command command = portal.getStatement().getCommand();
        transaction.checkAllowed(command);
        switch (command) {
            case Select _ -> executeSelect(portal, maxRowCount);
            case Write write ->
                executeWrite(
                        portal,
                        write,
                        isLastStatement,
                        rowCount -> writer.writeCommandComplete(
                                write.reportsRowCount() ? write.tag() + " " + rowCount : write.tag()));
            case SessionCommand(Commit commit)
            when transaction.getStatus() != TransactionStatus.FAILED -> {
                Runnable beginNext = transaction.prepareChain(commit.isChained());
                commitTransaction(() -> {
                    beginNext.run();
                    writer.writeCommandComplete("COMMIT");
                });
            }
            case SessionCommand(Fetch fetch) -> executeFetch(portal, fetch, maxRowCount);
            case Copy copy -> {
                portal.startQuery(runner);
                steps.addStep(() -> copyRows(portal.getResult(), copy.options()));
            }
            case Declare declare -> {
                if (!declare.isHoldable()) {
                    transaction.requireBlock("A cursor without WITH HOLD");
                }
                openPortal(declare.cursorName(), portal.createCursor(declare));
                steps.addStep(() -> writer.writeCommandComplete("DECLARE CURSOR"));
            }
            case SessionCommand(SessionStatement statement) -> {
                String tag = getCommandTag(statement);
                executeSessionStatement(statement);
                writer.writeCommandComplete(tag);
            }
            case EmptyCommand _ -> writer.writeSignal(Signal.EMPTY_QUERY);
        }
    }

    private void executeSessionStatement(SessionStatement statement) {
        switch (statement) {
            case Begin begin -> transaction.beginBlock(begin.modes());
            case Commit commit -> transaction.rollBack(commit.isChained());
            case Rollback rollback -> transaction.rollBack(rollback.isChained());
            case Savepoint savepoint -> transaction.addSavepoint(savepoint.name());
            case ReleaseSavepoint release -> transaction.releaseSavepoint(release.name());
            case RollbackToSavepoint rollback -> transaction.rollBackToSavepoint(rollback.name());
            case SetTransaction set -> transaction.applyModes(set.modes(), set.isSessionDefault());
            case SetParameter set -> parameters.setValue(set.name(), set.value(), set.isLocal());
            case Reset reset ->
                Optional.ofNullable(reset.name())
                        .ifPresentOrElse(
                                name -> parameters.setValue(name, null, /* isLocal= */ false), parameters::resetValues);
            case CloseCursor(String name) ->
                objects.closePortals(name == null ? _ -> true : objects.getPortal(name)::equals);
            case Deallocate deallocate ->
                Optional.ofNullable(deallocate.name())
                        .ifPresentOrElse(objects::removeStatement, objects::removeAllStatements);
            case SessionStatement.DiscardTemp _ -> transaction.discardTemporaryRelations();
            case DiscardAll _ -> {
                transaction.checkDiscardAll();
                transaction.discardTemporaryRelations();
                objects.closePortals(_ -> true);
                objects.removeAllStatements();
                parameters.resetValues();
            }
            // A session cannot listen to a channel.
            case Unlisten _ -> {}
            case DeclareCursor _, Fetch _ ->
                throw new IllegalArgumentException(statement.getCommandName() + " needs a portal");
        }
    }

    private String getCommandTag(SessionStatement statement) {
        return switch (statement) {
            case Commit _, RollbackToSavepoint _ -> "ROLLBACK";
            case ReleaseSavepoint _ -> "RELEASE";
            case SetTransaction _ -> "SET";
            case CloseCursor close when close.name() == null -> "CLOSE CURSOR ALL";
            case Deallocate deallocate when deallocate.name() == null -> "DEALLOCATE ALL";
            default -> statement.getCommandName();
        };
    }

    /** The responses of the batch's statements are held. A failure of any of them is reported as that of the first. */
    void executeBatch(InsertBatch batch, boolean isLastStatement) {
        Portal portal = batch.createPortal();
        executeWrite(
                portal,
                (Write) portal.getStatement().getCommand(),
                isLastStatement,
                _ -> writer.endHold(/* discardsMessages= */ false));
    }

    private void executeWrite(Portal portal, Write write, boolean isLastStatement, LongConsumer rowCountConsumer) {
        transaction.beginWrite(write, isLastStatement);
        if (portal.isStarted()) {
            throw new PostgresException(
                    SqlState.INVALID_CURSOR_NAME, "The portal has already executed its " + write.commandName());
        }
        CopyOptions options = write.inputOptions();
        if (options == null) {
            runWrite(portal, rowCountConsumer);
            return;
        }
        runner.bindUpload(
                write.query(), target -> receiveUpload(options, target, () -> runWrite(portal, rowCountConsumer)));
    }

    private void receiveUpload(CopyOptions options, UploadTarget target, Runnable writeRows) {
        List<Column> columns = target.columns();
        CopyUpload opened = runner.createUpload(options, columns);
        upload = opened;
        steps.addGuardedStep(
                () -> {
                    opened.openFile();
                    writer.writeCopyStart(/* isInput= */ true, options.isBinary(), columns.size());
                    writer.flush();
                    steps.suspendSteps();
                    steps.addStep(() -> {
                        runner.getWrites()
                                .setNextUpload(new WriteTransaction.UploadedRows(opened.finishFile(), target));
                        writeRows.run();
                    });
                },
                this::closeUpload);
        steps.addStep(this::closeUpload);
    }

    /** Handles a message during COPY FROM STDIN. */
    void continueUpload(FrontendMessage message) {
        if (message instanceof FrontendMessage.CopyDone) {
            return;
        }
        switch (message) {
            case FrontendMessage.CopyData data ->
                requireNonNull(upload).appendBytes(data.bytes().array());
            case FrontendMessage.Flush _, FrontendMessage.Sync _ -> {}
            case FrontendMessage.CopyFail failure ->
                throw new PostgresException(
                        SqlState.QUERY_CANCELED, "The client has aborted COPY: " + failure.reason());
            default ->
                throw new PostgresException(
                        SqlState.PROTOCOL_VIOLATION,
                        "Expected the data of COPY, but received "
                                + message.getClass().getSimpleName());
        }
        steps.suspendSteps();
    }

    void closeUpload() {
        if (upload != null) {
            upload.close();
            upload = null;
            runner.getWrites().setNextUpload(null);
        }
    }

    private void runWrite(Portal portal, LongConsumer rowCountConsumer) {
        portal.startQuery(runner);
        steps.addStep(() -> portal.getResult().readUpdateCount(rowCountConsumer));
    }

    /** As in PostgreSQL, a portal that reaches its row limit is suspended even if no row remains. */
    private void executeSelect(Portal portal, long maxRowCount) {
        ResultCursor result = portal.getResult();
        sendRows(
                portal,
                result,
                maxRowCount,
                rowCount -> completeOrSuspend(rowCount < maxRowCount, "SELECT " + rowCount));
    }

    private void executeFetch(Portal portal, Fetch fetch, long maxRowCount) {
        ResultCursor result = objects.getPortal(fetch.cursorName()).getResult();
        if (fetch.discardsRows()) {
            result.skipRows(fetch.rowCount(), rowCount -> writer.writeCommandComplete("MOVE " + rowCount));
            return;
        }
        long remainingRowCount = fetch.rowCount() - portal.getFetchedRowCount();
        sendRows(portal, result, Math.min(remainingRowCount, maxRowCount), rowCount -> {
            portal.addFetchedRows(rowCount);
            completeOrSuspend(result.isFinished() || rowCount == remainingRowCount, "FETCH " + rowCount);
        });
    }

    private void sendRows(Portal portal, ResultCursor result, long maxRowCount, LongConsumer rowCountConsumer) {
        portal.getStatement().checkColumns(result.getColumns(), portal.getFormats());
        result.sendRows(
                maxRowCount,
                new DataRowEncoder(portal.getFormats(), result.getColumns().size(), parameters.getZone()),
                writer,
                rowCountConsumer);
    }

    private void completeOrSuspend(boolean isComplete, String tag) {
        if (isComplete) {
            writer.writeCommandComplete(tag);
        } else {
            writer.writeSignal(Signal.PORTAL_SUSPENDED);
        }
    }

    private void copyRows(ResultCursor result, CopyOptions options) {
        int columnCount = result.getColumns().size();
        RowEncoder encoder = options.isBinary()
                ? new BinaryCopyEncoder(new DataRowEncoder(Formats.BINARY, columnCount, parameters.getZone()))
                : new CopyRowEncoder(options, parameters.getZone());
        writer.writeCopyStart(/* isInput= */ false, options.isBinary(), columnCount);
        if (options.header() != CopyOptions.Header.ABSENT) {
            result.sendColumnNames(encoder, writer);
        }
        result.sendRows(Long.MAX_VALUE, encoder, writer, rowCount -> {
            if (options.isBinary()) {
                writer.writeCopyData(Bytes.concat(
                        rowCount == 0 ? BinaryCopyDecoder.HEADER : new byte[0],
                        Shorts.toByteArray(BinaryCopyDecoder.TRAILER)));
            }
            writer.writeSignal(Signal.COPY_DONE);
            writer.writeCommandComplete("COPY " + rowCount);
        });
    }
}
