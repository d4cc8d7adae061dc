package dev.zaffre.protocol.flight;

import static java.util.Objects.requireNonNull;

import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.system.SessionParameter;
import io.grpc.Context;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.apache.arrow.flight.CallHeaders;
import org.apache.arrow.flight.FlightConstants;
import org.apache.arrow.flight.FlightProducer.CallContext;
import org.apache.arrow.flight.FlightServerMiddleware;
import org.apache.arrow.flight.grpc.ServerInterceptorAdapter;

/** The coordinator keeps no state for a Flight client, so each call has its own session, which its headers define. */
final class CallSessions {
    private static final Map<String, SessionParameter> PARAMETERS_BY_HEADER = Map.of(
            "zaffre-timezone",
            SessionParameter.TIME_ZONE,
            "zaffre-use-materialized-views",
            SessionParameter.USE_MATERIALIZED_VIEWS,
            "zaffre-disabled-optimizer-rules",
            SessionParameter.DISABLED_OPTIMIZER_RULES);

    private record GrpcCallContext(Context grpcContext) implements CallContext {
        @Override
        public String peerIdentity() {
            return CallAuthenticator.getUser(this).name();
        }

        @Override
        public boolean isCancelled() {
            return grpcContext.isCancelled();
        }

        @Override
        @SuppressWarnings("unchecked") // Each key has the type of its value.
        public <T extends FlightServerMiddleware> T getMiddleware(FlightServerMiddleware.Key<T> key) {
            return (T) requireNonNull(getMiddleware().get(key));
        }

        @Override
        public Map<FlightServerMiddleware.Key<?>, FlightServerMiddleware> getMiddleware() {
            return ServerInterceptorAdapter.SERVER_MIDDLEWARE_KEY.get(grpcContext);
        }
    }

    private CallSessions() {}

    /** Returns the context of the current call, for a handler that Arrow does not invoke. */
    static CallContext getCurrentContext() {
        return new GrpcCallContext(Context.current());
    }

    static Session createSession(CallContext context) {
        CallHeaders headers = context.getMiddleware(FlightConstants.HEADER_KEY).headers();
        Map<String, String> settings = new HashMap<>();
        PARAMETERS_BY_HEADER.forEach(
                (header, parameter) -> settings.compute(parameter.getKey(), (_, _) -> headers.get(header)));
        return SessionParameter.createSession(CallAuthenticator.getUser(context).name(), settings, Instant.now());
    }
}
