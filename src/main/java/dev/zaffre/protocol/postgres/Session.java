package dev.zaffre.protocol.postgres;

import dev.zaffre.columnar.Column;
import dev.zaffre.common.SqlState;
import dev.zaffre.protocol.postgres.Command.Select;
import dev.zaffre.protocol.postgres.FrontendMessage.Bind;
import dev.zaffre.protocol.postgres.FrontendMessage.Close;
import dev.zaffre.protocol.postgres.FrontendMessage.Describe;
import dev.zaffre.protocol.postgres.FrontendMessage.Execute;
import dev.zaffre.protocol.postgres.FrontendMessage.Flush;
import dev.zaffre.protocol.postgres.FrontendMessage.Parse;
import dev.zaffre.protocol.postgres.FrontendMessage.SimpleQuery;
import dev.zaffre.protocol.postgres.FrontendMessage.Sync;
import dev.zaffre.protocol.postgres.MessageWriter.Signal;
import dev.zaffre.sql.system.SessionParameter;
import dev.zaffre.storage.postgres.PostgresException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The simple and the extended query protocol of one authenticated client. One thread at a time uses it. */
final class Session implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Session.class);

    private final SessionObjects objects;
    private final QueryRunner runner;
    private final SessionParameters parameters;
    private final Cancellation cancellation;
    private final Steps steps;
    private final MessageWriter writer;
    private final Transaction transaction;
    private final CommandExecutor executor;
    /** An executed write that starts once it is known whether it is the last statement of its implicit transaction. */
    private @Nullable Portal pendingWrite;

    /** Executed inserts that start once a message of another statement arrives. */
    private @Nullable InsertBatch pendingBatch;

    private boolean isIdle;
    private boolean endsRequest;
    private boolean isSkippingUntilSync;
    private boolean hasDescribedStatement;

    Session(
            SessionObjects objects,
            QueryRunner runner,
            SessionParameters parameters,
            Cancellation cancellation,
            Steps steps,
            MessageWriter writer) {
        this.steps = steps;
        this.objects = objects;
        this.runner = runner;
        this.parameters = parameters;
        this.cancellation = cancellation;
        this.writer = writer;
        transaction = new Transaction(objects, parameters, runner.getWrites());
        executor = new CommandExecutor(runner, objects, parameters, transaction, steps, writer);
    }

    /** Begins the response to {@code message}, which {@link #continueResponse} writes. */
    void handleMessage(FrontendMessage message) {
        if (steps.isSuspended()) {
            steps.resumeSteps(() -> {
                cancellation.checkNotCancelled();
                executor.continueUpload(message);
            });
            return;
        }
        if (cancellation.isSessionCancelled()
                || message instanceof FrontendMessage.CopyMessage
                || (isSkippingUntilSync && !(message instanceof Sync))) {
            return;
        }
        if (isIdle) {
            isIdle = false;
            cancellation.clearRequest();
        }
        endsRequest = message instanceof Sync || message instanceof SimpleQuery;
        beginStatement(() -> {
            executePendingWrite(message);
            steps.addStep(() -> dispatchMessage(message));
        });
    }

    /** Returns the future after which to call again, or null once the session is ready for the next message. */
    @Nullable
    CompletableFuture<?> continueResponse() {
        try {
            CompletableFuture<?> blocker = steps.runSteps();
            if (blocker != null || steps.isSuspended()) {
                return blocker;
            }
        } catch (RuntimeException e) {
            PostgresException error = ClientErrors.convertFailure(e);
            if (error.getState() == SqlState.INTERNAL_ERROR) {
                LOGGER.error("A message of a PostgreSQL client failed", e);
            }
            pendingBatch = null;
            writer.writeError("ERROR", error);
            transaction.recordFailure();
            isSkippingUntilSync = true;
        }
        if (endsRequest && transaction.getStatus() == TransactionStatus.IDLE && transaction.hasWrites()) {
            steps.addStep(() -> executor.commitTransaction(() -> {}));
            return continueResponse();
        }
        if (endsRequest) {
            endsRequest = false;
            transaction.commitUnlessInBlock();
            reportReady();
        }
        return null;
    }

    void reportReady() {
        isIdle = true;
        isSkippingUntilSync = false;
        parameters.reportChanges(writer::writeParameterStatus);
        writer.writeReadyForQuery(transaction.getStatus());
    }

    /** Returns the size of the prepared statements and portals. */
    long getRetainedByteCount() {
        return objects.getByteCount();
    }

    /** Returns whether the client has yet to end a transaction or to close a cursor. */
    boolean hasOpenWork() {
        return transaction.getStatus() != TransactionStatus.IDLE
                || transaction.hasWrites()
                || objects.hasPortals()
                || steps.isSuspended();
    }

    /** A client can reconnect after an idle timeout, but would have lost its temporary tables. An open transaction holds up others. */
    boolean outlastsIdleTimeout() {
        return runner.getWrites().findTemporarySchema() != null
                && !runner.getWrites().hasOpenChange()
                && !steps.isSuspended();
    }

    /** Returns for how long the session may now wait for a message; zero if there is no limit. */
    Duration getIdleTransactionTimeout() {
        return isIdle && transaction.getStatus() != TransactionStatus.IDLE
                ? parameters.getTimeout(SessionParameter.IDLE_IN_TRANSACTION_SESSION_TIMEOUT)
                : Duration.ZERO;
    }

    void reportFatalError(Throwable cause) {
        writer.writeError("FATAL", ClientErrors.convertFailure(cause));
    }

    @Override
    public void close() {
        objects.close();
        executor.closeUpload();
        runner.getWrites().close();
    }

    private void beginStatement(Runnable statement) {
        steps.addStepAfter(writer.whenCapacityAvailable(), () -> {
            parameters.beginStatement();
            cancellation.startTimer(parameters.getTimeout(SessionParameter.STATEMENT_TIMEOUT));
            statement.run();
        });
    }

    private void dispatchMessage(FrontendMessage message) {
        switch (message) {
            case SimpleQuery query -> runner.parseCommands(query.sql(), this::runSimpleQuery);
            case Parse parse -> runner.parseCommands(parse.sql(), commands -> prepareStatement(parse, commands));
            case Bind bind -> bindPortal(bind);
            case Describe describe when describe.isPortal() -> describePortal(objects.getPortal(describe.name()));
            case Describe describe -> describeStatement(objects.getStatement(describe.name()));
            case Execute execute -> executePortal(objects.getPortal(execute.portalName()), execute.maxRowCount());
            case Close close -> closeObject(close);
            case Flush _ -> writer.flush();
            case Sync _ -> {}
            default -> throw new PostgresException(SqlState.PROTOCOL_VIOLATION, "The client is already authenticated");
        }
    }

    private void executePortal(Portal portal, long maxRowCount) {
        if (InsertBatch.isMergeable(portal.getStatement()) && !portal.isStarted()) {
            transaction.checkAllowed(portal.getStatement().getCommand());
            if (pendingBatch == null) {
                pendingBatch = new InsertBatch(portal.getStatement());
                writer.beginHold();
            }
            writer.writeCommandComplete(pendingBatch.addPortal(portal));
        } else if (portal.getStatement().getCommand() instanceof Command.Write write
                && write.inputOptions() == null
                && transaction.getStatus() == TransactionStatus.IDLE) {
            pendingWrite = portal;
        } else {
            executor.executePortal(portal, maxRowCount, /* isLastStatement= */ false);
        }
    }

    /** Returns whether {@code message} neither reads a table nor needs a response before the batch has run. */
    private boolean continuesBatch(InsertBatch batch, FrontendMessage message) {
        return !batch.isFull()
                && switch (message) {
                    case Parse _, Close _ -> true;
                    case Bind bind ->
                        objects.findStatement(bind.statementName())
                                .filter(batch::acceptsStatement)
                                .isPresent();
                    case Describe describe ->
                        describe.isPortal()
                                || objects.findStatement(describe.name())
                                        .filter(batch::acceptsStatement)
                                        .isPresent();
                    case Execute execute ->
                        objects.findPortal(execute.portalName())
                                .map(Portal::getStatement)
                                .filter(batch::acceptsStatement)
                                .isPresent();
                    default -> false;
                };
    }

    private void executePendingWrite(FrontendMessage nextMessage) {
        InsertBatch batch = pendingBatch;
        if (batch != null && !continuesBatch(batch, nextMessage)) {
            pendingBatch = null;
            executor.executeBatch(batch, nextMessage instanceof Sync);
        }
        Portal portal = pendingWrite;
        if (portal == null) {
            return;
        }
        pendingWrite = null;
        executor.executePortal(portal, Long.MAX_VALUE, nextMessage instanceof Sync);
    }

    private void runSimpleQuery(List<Command> commands) {
        for (int index = 0; index < commands.size(); index++) {
            Command command = commands.get(index);
            boolean isLastStatement = index == commands.size() - 1;
            steps.addStep(() -> beginStatement(() -> runSimpleCommand(command, isLastStatement)));
        }
    }

    private void runSimpleCommand(Command command, boolean isLastStatement) {
        transaction.checkAllowed(command);
        Portal portal = createSimplePortal(command);
        executor.openPortal("", portal);
        steps.addStep(() -> {
            if (!executor.getColumns(portal).isEmpty()) {
                describePortal(portal);
            }
            executor.executePortal(portal, Long.MAX_VALUE, isLastStatement);
        });
    }

    private Portal createSimplePortal(Command command) {
        Formats formats = command.findFetchedCursor()
                .map(name -> objects.getPortal(name).getFormats())
                .orElse(Formats.TEXT);
        return new Portal(new PreparedStatement(command, List.of(), 0, runner.getZone()), List.of(), formats, 0);
    }

    private void prepareStatement(Parse parse, List<Command> commands) {
        if (commands.size() > 1) {
            throw new PostgresException(
                    SqlState.SYNTAX_ERROR, "A prepared statement has " + commands.size() + " commands, expected 1");
        }
        transaction.checkAllowed(commands.getFirst());
        transaction.prepareCommand(commands.getFirst());
        PreparedStatement statement = new PreparedStatement(
                commands.getFirst(), parse.parameterOids(), parse.sql().remaining(), runner.getZone());
        // The unnamed statement is bound next, which reports the same error without a second planning.
        if (!parse.statementName().isEmpty()) {
            statement.checkRelations(runner);
        }
        steps.addStep(() -> {
            objects.addStatement(parse.statementName(), statement);
            writer.writeSignal(Signal.PARSE_COMPLETE);
        });
    }

    private void bindPortal(Bind bind) {
        PreparedStatement statement = objects.getStatement(bind.statementName());
        transaction.checkAllowed(statement.getCommand());
        if (reliesOnEarlierDescription(bind, statement)) {
            describeColumns(statement, _ -> {});
        }
        steps.addStep(() -> statement.decodeValues(
                bind.values(), bind.valueFormats(), runner, values -> openPortal(bind, statement, values)));
    }

    private void openPortal(Bind bind, PreparedStatement statement, List<@Nullable Object> values) {
        long byteCount = bind.values().stream()
                .filter(Objects::nonNull)
                .mapToLong(ByteBuffer::remaining)
                .sum();
        executor.openPortal(bind.portalName(), new Portal(statement, values, bind.resultFormats(), byteCount));
        steps.addStep(() -> writer.writeSignal(Signal.BIND_COMPLETE));
    }

    /**
     * Returns whether {@code bind} uses the types that were described for an earlier Parse of the same text, possibly in
     * another session of a pool. asyncpg does so without its statement cache.
     */
    private boolean reliesOnEarlierDescription(Bind bind, PreparedStatement statement) {
        return statement.hasUndescribedParameters()
                && (statement.hasUntypedBinaryParameter(bind.valueFormats())
                        || (hasDescribedStatement
                                && bind.resultFormats().binaryFlags().contains(true)));
    }

    private void describeColumns(PreparedStatement statement, Consumer<List<Column>> consumer) {
        statement.describeQuery(runner, queryColumns -> {
            List<Column> columns = statement.getCommand() instanceof Select
                    ? queryColumns
                    : executor.getFetchedColumns(statement.getCommand());
            statement.setDescribedColumns(columns);
            consumer.accept(columns);
        });
    }

    private void describeStatement(PreparedStatement statement) {
        describeColumns(statement, columns -> {
            hasDescribedStatement = true;
            writer.writeParameterDescription(statement.getParameterOids());
            writer.writeRowDescription(columns, Formats.TEXT, statement.hasFixedScales());
        });
    }

    private void describePortal(Portal portal) {
        List<Column> columns = executor.getColumns(portal);
        portal.getStatement().setDescribedColumns(columns);
        writer.writeRowDescription(
                columns, portal.getFormats(), portal.getStatement().hasFixedScales());
    }

    private void closeObject(Close close) {
        if (close.isPortal()) {
            objects.closePortal(close.name());
        } else {
            objects.removeStatement(close.name());
        }
        writer.writeSignal(Signal.CLOSE_COMPLETE);
    }
}
