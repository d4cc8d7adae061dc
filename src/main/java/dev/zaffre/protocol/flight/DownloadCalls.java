package dev.zaffre.protocol.flight;

import static java.util.Objects.requireNonNull;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import java.io.InputStream;
import org.apache.arrow.flight.impl.FlightServiceGrpc;

/** Lets a DoGet call send messages that are already serialized. */
final class DownloadCalls implements ServerInterceptor {
    private static final Context.Key<ServerCall<?, InputStream>> CALL_KEY = Context.key("zaffre-download");

    private DownloadCalls() {}

    /** Returns {@code service} with a DoGet in which {@link #getCurrentCall} works. */
    static ServerServiceDefinition exposeCalls(ServerServiceDefinition service) {
        ServerMethodDefinition<?, ?> download = requireNonNull(
                service.getMethod(FlightServiceGrpc.getDoGetMethod().getFullMethodName()));
        ServerServiceDefinition.Builder builder = FlightMethods.removeMethods(service, download.getMethodDescriptor());
        ServerServiceDefinition serialized = ServerInterceptors.useInputStreamMessages(
                ServerServiceDefinition.builder(FlightServiceGrpc.SERVICE_NAME)
                        .addMethod(download)
                        .build());
        ServerInterceptors.intercept(serialized, new DownloadCalls())
                .getMethods()
                .forEach(builder::addMethod);
        return builder.build();
    }

    static ServerCall<?, InputStream> getCurrentCall() {
        return requireNonNull(CALL_KEY.get());
    }

    @Override
    @SuppressWarnings("unchecked") // It intercepts only a method whose messages are streams.
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return Contexts.interceptCall(
                Context.current().withValue(CALL_KEY, (ServerCall<?, InputStream>) call), call, headers, next);
    }
}
