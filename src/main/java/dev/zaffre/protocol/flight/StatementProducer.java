package dev.zaffre.protocol.flight;

import static dev.zaffre.protocol.flight.FlightErrors.convertFailures;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.query.Query;
import dev.zaffre.coordinator.query.QueryCatalog;
import dev.zaffre.coordinator.query.QueryRegistry;
import dev.zaffre.protocol.arrow.ArrowSchemas;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.StatementDescription;
import dev.zaffre.sql.binder.SuggestedType;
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

    /** Builds the descriptors of the protocol's messages. On busy cores that takes seconds, for which every call would wait. */
    static void initializeMessageClasses() {
        Any command = Any.pack(CommandStatementQuery.getDefaultInstance());
        var _ = getStatement(command);
        Schema schema = FlightSchemas.describeColumns(List.of(new Column("value", Type.BIGINT)));
        var _ = new FlightInfo(schema, FlightDescriptor.command(command.toByteArray()), List.of(), -1, -1).serialize();
    }

    /** Call it in a callback of the gRPC call, like the methods that return futures. */
    StatementCall createCall() {
        return new StatementCall(registry, catalog);
    }

    CompletableFuture<FlightInfo> fetchFlightInfo(FlightDescriptor descriptor) {
        Any command = FlightSqlUtils.parseOrThrow(descriptor.getCommand());
        CompletableFuture<Query> submission;
        if (command.is(CommandStatementQuery.class)) {
            submission = createCall().submitQuery(getStatement(command));
        } else if (command.is(CommandPreparedStatementQuery.class)) {
            submission = createCall().submitPreparedQuery(getHandle(command));
        } else {
            return CompletableFuture.completedFuture(getFlightInfo(CallSessions.getCurrentContext(), descriptor));
        }
        return submission.thenApply(query -> describeQuery(query, descriptor));
    }

    /** Returns the serialized schema. */
    CompletableFuture<ByteString> fetchSchema(FlightDescriptor descriptor) {
        Any command = FlightSqlUtils.parseOrThrow(descriptor.getCommand());
        SqlStatement statement;
        if (command.is(CommandStatementQuery.class)) {
            statement = getStatement(command);
        } else if (command.is(CommandPreparedStatementQuery.class)) {
            statement = new SqlStatement(StatementHandles.decodeHandle(getHandle(command))
                    .statement()
                    .text());
        } else {
            return CompletableFuture.completedFuture(serializeSchema(
                    getSchema(CallSessions.getCurrentContext(), descriptor).getSchema()));
        }
        return createCall()
                .describeStatement(statement)
                .thenApply(description -> serializeSchema(FlightSchemas.describeColumns(description.columns())));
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
    public void getStreamStatement(TicketStatementQuery ticket, CallContext context, ServerStreamListener listener) {
        sender.sendResult(ticket.getStatementHandle().toStringUtf8(), context, listener);
    }

    @Override
    public void createPreparedStatement(
            ActionCreatePreparedStatementRequest request, CallContext context, StreamListener<Result> listener) {
        StatementCall call = createCall();
        String sql = request.getQuery();
        CompletableFuture<StatementDescription> description = call.describeStatement(new SqlStatement(sql));
        CompletableFuture<List<SuggestedType>> types =
                description.thenCompose(call.createChecks(sql)::resolveAmbiguities);
        StatementCall.sendResponse(
                types.thenCompose(_ -> call.isWrite(sql)),
                isWrite -> {
                    // Drivers execute a statement without columns as an update.
                    List<Column> columns =
                            isWrite ? List.of() : description.resultNow().columns();
                    ActionCreatePreparedStatementResult result = ActionCreatePreparedStatementResult.newBuilder()
                            .setPreparedStatementHandle(
                                    StatementHandles.encodeHandle(new SqlStatement(sql), Set.of(), Set.of()))
                            .setDatasetSchema(serializeSchema(FlightSchemas.describeColumns(columns)))
                            .setParameterSchema(
                                    serializeSchema(ParameterFields.describeParameters(types.resultNow(), context)))
                            .build();
                    listener.onNext(new Result(Any.pack(result).toByteArray()));
                    listener.onCompleted();
                },
                listener::onError);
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

    private FlightInfo describeQuery(Query query, FlightDescriptor descriptor) {
        TicketStatementQuery ticket = TicketStatementQuery.newBuilder()
                .setStatementHandle(ByteString.copyFromUtf8(query.getId()))
                .build();
        return generateFlightInfo(ticket, descriptor, FlightSchemas.describeColumns(query.getColumns()));
    }

    private static SqlStatement getStatement(Any command) {
        return new SqlStatement(FlightSqlUtils.unpackOrThrow(command, CommandStatementQuery.class)
                .getQuery());
    }

    private static ByteString getHandle(Any command) {
        return FlightSqlUtils.unpackOrThrow(command, CommandPreparedStatementQuery.class)
                .getPreparedStatementHandle();
    }

    private static ByteString serializeSchema(Schema schema) {
        return ByteString.copyFrom(ArrowSchemas.serializeSchema(schema));
    }
}
