package dev.zaffre.protocol.flight;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCalls;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightInfo;
import org.apache.arrow.flight.grpc.StatusUtils;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.impl.FlightServiceGrpc;

/** The unary calls that plan a statement. Arrow's own implementations hold a thread until they have their answer. */
final class DescriptorCalls {
    private DescriptorCalls() {}

    /** Returns Arrow's {@code service} with these GetFlightInfo, PollFlightInfo and GetSchema. */
    static ServerServiceDefinition replaceMethods(StatementProducer producer, ServerServiceDefinition service) {
        return FlightMethods.removeMethods(
                        service,
                        FlightServiceGrpc.getGetFlightInfoMethod(),
                        FlightServiceGrpc.getPollFlightInfoMethod(),
                        FlightServiceGrpc.getGetSchemaMethod())
                .addMethod(
                        FlightServiceGrpc.getGetFlightInfoMethod(),
                        createHandler(descriptor ->
                                producer.fetchFlightInfo(descriptor).thenApply(DescriptorCalls::convertInfo)))
                .addMethod(
                        FlightServiceGrpc.getPollFlightInfoMethod(),
                        createHandler(descriptor -> producer.fetchFlightInfo(descriptor)
                                .thenApply(info -> Flight.PollInfo.newBuilder()
                                        .setInfo(convertInfo(info))
                                        .build())))
                .addMethod(
                        FlightServiceGrpc.getGetSchemaMethod(),
                        createHandler(descriptor -> producer.fetchSchema(descriptor)
                                .thenApply(schema -> Flight.SchemaResult.newBuilder()
                                        .setSchema(schema)
                                        .build())))
                .build();
    }

    private static <R> ServerCallHandler<Flight.FlightDescriptor, R> createHandler(
            Function<FlightDescriptor, CompletableFuture<R>> answer) {
        return ServerCalls.asyncUnaryCall((request, observer) -> StatementCall.sendResponse(
                CompletableFuture.completedFuture(request)
                        .thenApply(DescriptorCalls::convertDescriptor)
                        .thenCompose(answer),
                response -> {
                    observer.onNext(response);
                    observer.onCompleted();
                },
                error -> observer.onError(StatusUtils.toGrpcException(error))));
    }

    private static FlightDescriptor convertDescriptor(Flight.FlightDescriptor message) {
        return message.getType() == Flight.FlightDescriptor.DescriptorType.CMD
                ? FlightDescriptor.command(message.getCmd().toByteArray())
                : FlightDescriptor.path(message.getPathList());
    }

    private static Flight.FlightInfo convertInfo(FlightInfo info) {
        try {
            return Flight.FlightInfo.parseFrom(info.serialize());
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
