package dev.zaffre.protocol.flight;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.SqlStatement;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.flight.grpc.StatusUtils;
import org.apache.arrow.flight.impl.Flight.FlightData;
import org.apache.arrow.flight.impl.Flight.PutResult;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.flight.sql.FlightSqlUtils;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementQuery;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementUpdate;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementUpdate;
import org.apache.arrow.flight.sql.impl.FlightSql.DoPutPreparedStatementResult;
import org.apache.arrow.flight.sql.impl.FlightSql.DoPutUpdateResult;
import org.jspecify.annotations.Nullable;

/**
 * One DoPut call, which binds values or executes a write. Arrow's own implementation allocates whatever lengths a
 * message states, and its thread waits forever if no message arrives.
 */
final class ParameterUpload implements StreamObserver<FlightData> {
    private final StreamObserver<PutResult> results;
    private final ParameterReader reader = new ParameterReader();
    private final StatementProducer producer;
    private @Nullable String sql;
    private boolean isUpdate;
    private boolean hasEnded;

    private ParameterUpload(StatementProducer producer, StreamObserver<PutResult> results) {
        this.producer = producer;
        this.results = results;
    }

    /** Returns Arrow's {@code service} with this DoPut, and without DoExchange. */
    static ServerServiceDefinition replaceUploadMethods(StatementProducer producer, ServerServiceDefinition service) {
        return FlightMethods.removeMethods(
                        service, FlightServiceGrpc.getDoPutMethod(), FlightServiceGrpc.getDoExchangeMethod())
                .addMethod(
                        FlightServiceGrpc.getDoPutMethod(),
                        ServerCalls.asyncBidiStreamingCall(results -> new ParameterUpload(producer, results)))
                .build();
    }

    @Override
    public void onNext(FlightData data) {
        runUnlessEnded(() -> {
            if (sql == null) {
                readCommand(FlightSqlUtils.parseOrThrow(
                        data.getFlightDescriptor().getCmd().toByteArray()));
            }
        });
        runUnlessEnded(() -> reader.readMessage(data));
    }

    @Override
    public void onCompleted() {
        runUnlessEnded(() -> {
            if (sql == null) {
                throw new ZaffreException(ErrorCode.INVALID_REQUEST, "The DoPut call has no message");
            }
            SqlStatement statement = SqlStatement.create(sql, reader.getValues());
            ByteString handle =
                    StatementHandles.encodeHandle(statement, reader.getRoundedIndexes(), reader.getDividedIndexes());
            StatementCall call = producer.createCall();
            StatementCall.sendResponse(
                    call.createChecks(sql)
                            .checkIntegerValues(reader.getIntegerIndexes())
                            .thenCompose(_ -> createResult(call, handle)),
                    result -> {
                        results.onNext(PutResult.newBuilder()
                                .setAppMetadata(result.toByteString())
                                .build());
                        results.onCompleted();
                    },
                    this::sendError);
            hasEnded = true;
        });
    }

    private CompletableFuture<Message> createResult(StatementCall call, ByteString handle) {
        return isUpdate
                ? call.executeUpdate(handle)
                        .thenApply(rowCount -> DoPutUpdateResult.newBuilder()
                                .setRecordCount(rowCount)
                                .build())
                : CompletableFuture.completedFuture(DoPutPreparedStatementResult.newBuilder()
                        .setPreparedStatementHandle(handle)
                        .build());
    }

    private void sendError(Throwable failure) {
        results.onError(StatusUtils.toGrpcException(FlightErrors.convertFailure(failure)));
    }

    /** The client has cancelled the call, which holds nothing. */
    @Override
    public void onError(Throwable failure) {}

    private void readCommand(Any command) {
        if (command.is(CommandPreparedStatementQuery.class)) {
            sql = getText(FlightSqlUtils.unpackOrThrow(command, CommandPreparedStatementQuery.class)
                    .getPreparedStatementHandle());
        } else if (command.is(CommandPreparedStatementUpdate.class)) {
            sql = getText(FlightSqlUtils.unpackOrThrow(command, CommandPreparedStatementUpdate.class)
                    .getPreparedStatementHandle());
            isUpdate = true;
        } else if (command.is(CommandStatementUpdate.class)) {
            sql = FlightSqlUtils.unpackOrThrow(command, CommandStatementUpdate.class)
                    .getQuery();
            isUpdate = true;
            // No values follow, and a client may wait for the result before it ends its stream.
            onCompleted();
        } else {
            throw new ZaffreException(
                    ErrorCode.UNSUPPORTED,
                    "DoPut only binds parameters or executes a write, but its command is '" + command.getTypeUrl()
                            + "'");
        }
    }

    private static String getText(ByteString handle) {
        return StatementHandles.decodeHandle(handle).statement().text();
    }

    private void runUnlessEnded(Runnable action) {
        if (hasEnded) {
            return;
        }
        try {
            action.run();
        } catch (RuntimeException e) {
            hasEnded = true;
            sendError(e);
        }
    }
}
