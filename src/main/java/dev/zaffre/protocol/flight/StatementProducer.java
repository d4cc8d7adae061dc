package dev.zaffre.protocol.flight;

import static dev.zaffre.protocol.flight.FlightErrors.convertFailures;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.query.Query;
import dev.zaffre.coordinator.query.QueryCatalog;
import dev.zaffre.coordinator.query.QueryRegistry;
import dev.zaffre.protocol.arrow.ArrowSchemas;
import dev.zaffre.protocol.flight.StatementHandles.BoundStatement;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.StatementDescription;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.binder.SuggestedType;
import dev.zaffre.sql.parser.Parser;
import io.grpc.Context;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.flight.Action;
import org.apache.arrow.flight.CancelFlightInfoRequest;
import org.apache.arrow.flight.CancelStatus;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightEndpoint;
import org.apache.arrow.flight.FlightInfo;
import org.apache.arrow.flight.FlightProducer.CallContext;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.flight.Result;
import org.apache.arrow.flight.SchemaResult;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.FlightSqlUtils;
import org.apache.arrow.flight.sql.impl.FlightSql.ActionClosePreparedStatementRequest;
import org.apache.arrow.flight.sql.impl.FlightSql.ActionCreatePreparedStatementRequest;
import org.apache.arrow.flight.sql.impl.FlightSql.ActionCreatePreparedStatementResult;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementQuery;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementQuery;
import org.apache.arrow.flight.sql.impl.FlightSql.TicketStatementQuery;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.types.pojo.Schema;

/** Answers the Flight SQL calls that prepare, run and cancel statements. A ticket holds the id of a running query. */
final class StatementProducer extends MetadataProducer {
    private final QueryRegistry registry;
    private final ResultSender sender;

    StatementProducer(QueryRegistry registry, QueryCatalog catalog, ResultSender sender, BufferAllocator allocator) {
        super(catalog, allocator);
        this.registry = registry;
        this.sender = sender;
    }

    @Override
    public FlightInfo getFlightInfo(CallContext context, FlightDescriptor descriptor) {
        return convertFailures(() -> super.getFlightInfo(context, descriptor));
    }

    @Override
    public SchemaResult getSchema(CallContext context, FlightDescriptor descriptor) {
        return convertFailures(() -> super.getSchema(context, descriptor));
    }

    @Override
    public void getStream(CallContext context, Ticket ticket, ServerStreamListener listener) {
        // Arrow would report a ticket that it cannot parse as an internal error.
        FlightSqlUtils.parseOrThrow(ticket.getBytes());
        convertFailures(() -> super.getStream(context, ticket, listener));
    }

    @Override
    public void doAction(CallContext context, Action action, StreamListener<Result> listener) {
        convertFailures(() -> super.doAction(context, CancelActions.removeSchema(action), listener));
    }

    @Override
    public FlightInfo getFlightInfoStatement(
            CommandStatementQuery command, CallContext context, FlightDescriptor descriptor) {
        return describeQuery(submitQuery(new SqlStatement(command.getQuery()), context), descriptor);
    }

    @Override
    public FlightInfo getFlightInfoPreparedStatement(
            CommandPreparedStatementQuery command, CallContext context, FlightDescriptor descriptor) {
        return describeQuery(submitPreparedQuery(command.getPreparedStatementHandle(), context), descriptor);
    }

    /** Executes the write in {@code handle}, and returns its row count after the commit. */
    long executeUpdate(ByteString handle, CallContext context) {
        if (!isWrite(StatementHandles.decodeHandle(handle).statement().text(), context)) {
            throw new ZaffreException(ErrorCode.UNSUPPORTED, "An update call executes only statements that write");
        }
        Query query = submitPreparedQuery(handle, context);
        try {
            return query.readUpdateCount(awaitResult(query.awaitPage(0, 1, 0, Duration.ofNanos(Long.MAX_VALUE))));
        } finally {
            registry.deleteQuery(query);
        }
    }

    private boolean isWrite(String sql, CallContext context) {
        return awaitResult(registry.submitPlanning(
                CallAuthenticator.getUser(context),
                sql,
                () -> Parser.parseStatement(sql).syntax() instanceof WriteStatement));
    }

    private Query submitPreparedQuery(ByteString handle, CallContext context) {
        BoundStatement bound = StatementHandles.decodeHandle(handle);
        ParameterChecks checks = createChecks(bound.statement().text(), context);
        checks.checkDividedValues(bound.statement().parameters(), bound.dividedIndexes());
        if (!bound.roundedIndexes().isEmpty() && isWrite(bound.statement().text(), context)) {
            // A write may be planned again on later rows, and no check could undo it.
            throw ParameterChecks.createRoundingError(
                    bound.roundedIndexes().getFirst(),
                    "so a write could change the rows of another value; prepare the statement with a cast, as in ?::bigint");
        }
        checks.checkRoundedValues(bound.roundedIndexes());
        Query query = submitQuery(bound.statement(), context);
        try {
            // The table may have changed before the query was planned.
            checks.checkRoundedValues(bound.roundedIndexes());
        } catch (RuntimeException e) {
            registry.deleteQuery(query);
            throw e;
        }
        return query;
    }

    @Override
    public SchemaResult getSchemaStatement(
            CommandStatementQuery command, CallContext context, FlightDescriptor descriptor) {
        return describeResult(command.getQuery(), context);
    }

    @Override
    public SchemaResult getSchemaPreparedStatement(
            CommandPreparedStatementQuery command, CallContext context, FlightDescriptor descriptor) {
        return describeResult(
                StatementHandles.decodeHandle(command.getPreparedStatementHandle())
                        .statement()
                        .text(),
                context);
    }

    @Override
    public void getStreamStatement(TicketStatementQuery ticket, CallContext context, ServerStreamListener listener) {
        sender.sendResult(ticket.getStatementHandle().toStringUtf8(), context, listener);
    }

    @Override
    public void createPreparedStatement(
            ActionCreatePreparedStatementRequest request, CallContext context, StreamListener<Result> listener) {
        StatementDescription description = describeStatement(new SqlStatement(request.getQuery()), context);
        List<SuggestedType> types = createChecks(request.getQuery(), context).resolveAmbiguities(description);
        // Drivers execute a statement without columns as an update.
        List<Column> columns = isWrite(request.getQuery(), context) ? List.of() : description.columns();
        ActionCreatePreparedStatementResult result = ActionCreatePreparedStatementResult.newBuilder()
                .setPreparedStatementHandle(
                        StatementHandles.encodeHandle(new SqlStatement(request.getQuery()), Set.of(), Set.of()))
                .setDatasetSchema(serializeSchema(FlightSchemas.describeColumns(columns)))
                .setParameterSchema(serializeSchema(ParameterFields.describeParameters(types, context)))
                .build();
        listener.onNext(new Result(Any.pack(result).toByteArray()));
        listener.onCompleted();
    }

    @Override
    public void closePreparedStatement(
            ActionClosePreparedStatementRequest request, CallContext context, StreamListener<Result> listener) {
        listener.onCompleted();
    }

    @Override
    public void cancelFlightInfo(
            CancelFlightInfoRequest request, CallContext context, StreamListener<CancelStatus> listener) {
        User user = CallAuthenticator.getUser(context);
        CancelStatus status = CancelStatus.CANCELLED;
        for (FlightEndpoint endpoint : request.getInfo().getEndpoints()) {
            Any ticket = FlightSqlUtils.parseOrThrow(endpoint.getTicket().getBytes());
            if (ticket.is(TicketStatementQuery.class)) {
                String queryId = FlightSqlUtils.unpackOrThrow(ticket, TicketStatementQuery.class)
                        .getStatementHandle()
                        .toStringUtf8();
                status = registry.deleteQuery(user, queryId) ? status : CancelStatus.NOT_CANCELLABLE;
            }
        }
        listener.onNext(status);
        listener.onCompleted();
    }

    private Query submitQuery(SqlStatement statement, CallContext context) {
        // An invalid header fails here, before it leaves a query without a reader.
        ResultSender.parseBatchRowCount(context);
        return awaitResult(registry.submitQuery(
                CallAuthenticator.getUser(context),
                /* connection= */ 0,
                statement.withSession(CallSessions.createSession(context)),
                false));
    }

    private FlightInfo describeQuery(Query query, FlightDescriptor descriptor) {
        TicketStatementQuery ticket = TicketStatementQuery.newBuilder()
                .setStatementHandle(ByteString.copyFromUtf8(query.getId()))
                .build();
        return generateFlightInfo(ticket, descriptor, FlightSchemas.describeColumns(query.getColumns()));
    }

    private SchemaResult describeResult(String sql, CallContext context) {
        return new SchemaResult(FlightSchemas.describeColumns(
                describeStatement(new SqlStatement(sql), context).columns()));
    }

    ParameterChecks createChecks(String sql, CallContext context) {
        return new ParameterChecks(sql, statement -> describeStatement(statement, context));
    }

    private StatementDescription describeStatement(SqlStatement statement, CallContext context) {
        User user = CallAuthenticator.getUser(context);
        SqlStatement sessionStatement = statement.withSession(CallSessions.createSession(context));
        return awaitResult(registry.submitPlanning(
                user, statement.text(), () -> catalog.describeStatement(user, sessionStatement)));
    }

    /** Waits for {@code future}, and cancels it if the client cancels the call first. */
    private static <T> T awaitResult(CompletableFuture<T> future) {
        Context.current().addListener(_ -> future.cancel(false), Runnable::run);
        return future.join();
    }

    private static ByteString serializeSchema(Schema schema) {
        return ByteString.copyFrom(ArrowSchemas.serializeSchema(schema));
    }
}
