package dev.zaffre.protocol.flight;

import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import java.util.stream.Stream;
import org.apache.arrow.flight.impl.FlightServiceGrpc;

/** Replaces methods of Arrow's gRPC service. */
final class FlightMethods {
    private FlightMethods() {}

    /** Returns a builder with the other methods of {@code service}. */
    static ServerServiceDefinition.Builder removeMethods(
            ServerServiceDefinition service, MethodDescriptor<?, ?>... removed) {
        ServerServiceDefinition.Builder builder = ServerServiceDefinition.builder(FlightServiceGrpc.SERVICE_NAME);
        service.getMethods().stream()
                .filter(method -> Stream.of(removed)
                        .map(MethodDescriptor::getFullMethodName)
                        .noneMatch(method.getMethodDescriptor().getFullMethodName()::equals))
                .forEach(builder::addMethod);
        return builder;
    }
}
