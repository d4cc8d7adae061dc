package dev.zaffre.protocol.flight;

import com.google.protobuf.ByteString;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.query.Query;
import dev.zaffre.coordinator.query.QueryCatalog;
import dev.zaffre.coordinator.query.QueryRegistry;
import dev.zaffre.protocol.flight.StatementHandles.BoundStatement;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.StatementDescription;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.parser.Parser;
import io.grpc.Context;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.arrow.flight.FlightProducer.CallContext;
import org.apache.arrow.flight.FlightRuntimeException;

/** Plans and submits the statement of the current Flight call, without blocking. Cancelling the call cancels its futures. */
final class StatementCall {
    private final Context grpcContext = Context.current();
    private final CallContext context = CallSessions.getCurrentContext();
    private final User user = CallAuthenticator.getUser(context);
    private final Session session = CallSessions.createSession(context);
    private final QueryRegistry registry;
    private final QueryCatalog catalog;

    StatementCall(QueryRegistry registry, QueryCatalog catalog) {
        this.registry = registry;
        this.catalog = catalog;
    }

    /** Passes the outcome of {@code result} on, in the gRPC context of the current call. */
    static <T> void sendResponse(
            CompletableFuture<T> result, Consumer<T> sendResult, Consumer<FlightRuntimeException> sendError) {
        Context current = Context.current();
        var _ = result.thenAccept(value -> current.run(() -> sendResult.accept(value)))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        current.run(() -> sendError.accept(FlightErrors.convertFailure(failure)));
                    }
                });
    }

    CompletableFuture<Query> submitQuery(SqlStatement statement) {
        // An invalid header fails here, before it leaves a query without a reader.
        ResultSender.parseBatchRowCount(context);
        return watchFuture(registry.submitQuery(user, /* connection= */ 0, statement.withSession(session), false));
    }

    CompletableFuture<Query> submitPreparedQuery(ByteString handle) {
        BoundStatement bound = StatementHandles.decodeHandle(handle);
        ParameterChecks checks = createChecks(bound.statement().text());
        return checks.checkDividedValues(bound.statement().parameters(), bound.dividedIndexes())
                .thenCompose(_ -> refuseRoundedWrite(bound))
                .thenCompose(_ -> checks.checkRoundedValues(bound.roundedIndexes()))
                .thenCompose(_ -> submitQuery(bound.statement()))
                // The table may have changed before the query was planned.
                .thenCompose(query -> checks.checkRoundedValues(bound.roundedIndexes())
                        .thenApply(_ -> query)
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                registry.deleteQuery(query);
                            }
                        }));
    }

    /** Executes the write in {@code handle}, and returns its row count after the commit. */
    CompletableFuture<Long> executeUpdate(ByteString handle) {
        return isWrite(StatementHandles.decodeHandle(handle).statement().text())
                .thenCompose(isWrite -> {
                    if (!isWrite) {
                        throw new ZaffreException(
                                ErrorCode.UNSUPPORTED, "An update call executes only statements that write");
                    }
                    return submitPreparedQuery(handle);
                })
                .thenCompose(query -> CompletableFuture.completedFuture(query)
                        .thenCompose(_ -> watchFuture(query.awaitPage(0, 1, 0, Duration.ofNanos(Long.MAX_VALUE))))
                        .thenApplyAsync(query::readUpdateCount, BlockingTasks::start)
                        .whenComplete((_, _) -> registry.deleteQuery(query)));
    }

    CompletableFuture<Boolean> isWrite(String sql) {
        return watchFuture(registry.submitPlanning(
                user, sql, () -> Parser.parseStatement(sql).syntax() instanceof WriteStatement));
    }

    CompletableFuture<StatementDescription> describeStatement(SqlStatement statement) {
        return watchFuture(registry.submitPlanning(
                user, statement.text(), () -> catalog.describeStatement(user, statement.withSession(session))));
    }

    ParameterChecks createChecks(String sql) {
        return new ParameterChecks(sql, this::describeStatement);
    }

    /** A write may be planned again on later rows, and no check could undo it. */
    private CompletableFuture<Void> refuseRoundedWrite(BoundStatement bound) {
        if (bound.roundedIndexes().isEmpty()) {
            return CompletableFuture.allOf();
        }
        return isWrite(bound.statement().text()).thenAccept(isWrite -> {
            if (isWrite) {
                throw ParameterChecks.createRoundingError(
                        bound.roundedIndexes().getFirst(),
                        "so a write could change the rows of another value; prepare the statement with a cast, as in ?::bigint");
            }
        });
    }

    private <T> CompletableFuture<T> watchFuture(CompletableFuture<T> future) {
        grpcContext.addListener(_ -> future.cancel(false), Runnable::run);
        return future;
    }
}
