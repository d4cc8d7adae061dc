package dev.zaffre.protocol.flight;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.query.CoordinatorStoppedException;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.ErrorFlightMetadata;
import org.apache.arrow.flight.FlightRuntimeException;

/** Reports failures as gRPC statuses that keep the error code, in the description and in a trailer. */
final class FlightErrors {
    static final String ERROR_CODE_TRAILER = "zaffre-error-code";

    /** Clients accept 8KB of trailers, and a character takes up to 9 bytes there. */
    private static final int MAX_DESCRIPTION_LENGTH = 800;

    private FlightErrors() {}

    static <T> T convertFailures(Supplier<T> call) {
        try {
            return call.get();
        } catch (RuntimeException e) {
            throw convertFailure(e);
        }
    }

    static void convertFailures(Runnable call) {
        try {
            call.run();
        } catch (RuntimeException e) {
            throw convertFailure(e);
        }
    }

    static FlightRuntimeException convertFailure(Throwable failure) {
        if (failure instanceof FlightRuntimeException converted) {
            return converted;
        }
        if (failure instanceof CompletionException && failure.getCause() instanceof FlightRuntimeException wrapped) {
            return wrapped;
        }
        ZaffreException error = ZaffreException.from(failure);
        if (error instanceof CoordinatorStoppedException) {
            return CallStatus.UNAVAILABLE.withDescription(error.getMessage()).toRuntimeException();
        }
        String description = error.getCode() + ": " + error.getMessage();
        ErrorFlightMetadata trailers = new ErrorFlightMetadata();
        trailers.insert(ERROR_CODE_TRAILER, error.getCode().name());
        return getStatus(error.getCode())
                .withDescription(description.substring(0, Math.min(description.length(), MAX_DESCRIPTION_LENGTH)))
                .withMetadata(trailers)
                .toRuntimeException();
    }

    private static CallStatus getStatus(ErrorCode code) {
        return switch (code) {
            case UNSUPPORTED -> CallStatus.UNIMPLEMENTED;
            case UNAUTHENTICATED -> CallStatus.UNAUTHENTICATED;
            case PERMISSION_DENIED -> CallStatus.UNAUTHORIZED;
            case WRITE_CONFLICT -> CallStatus.UNAVAILABLE;
            case QUERY_NOT_FOUND, QUERY_EXPIRED -> CallStatus.NOT_FOUND;
            case CANCELLED -> CallStatus.CANCELLED;
            case QUERY_TIMEOUT -> CallStatus.TIMED_OUT;
            case MEMORY_LIMIT_EXCEEDED, PAGE_TOO_LARGE, STORAGE_LIMIT_EXCEEDED -> CallStatus.RESOURCE_EXHAUSTED;
            default -> {
                if (code.isRetryable()) {
                    yield CallStatus.UNAVAILABLE;
                }
                yield code.getHttpStatus() < 500 ? CallStatus.INVALID_ARGUMENT : CallStatus.INTERNAL;
            }
        };
    }
}
