package dev.zaffre.bench.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.zaffre.bench.check.Digest;
import dev.zaffre.client.QueryStatus.State;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A call of the client with its response. {@code offset} and {@code limit} are 0 unless it is a fetch. */
public record Request(Operation operation, long offset, long limit, Interval time, Response response) {
    public enum Operation {
        SUBMIT,
        FETCH,
        STATUS,
        DELETE
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
    public sealed interface Response {}

    /** A submission or a deletion succeeded. */
    public record Accepted() implements Response {}

    /** The page was not complete within the fetch's wait. */
    public record NotReady() implements Response {}

    /** {@code rowCount} is what the server stated, and {@code digest} describes the rows that arrived. */
    public record Rows(long rowCount, boolean isEnd, Digest digest) implements Response {}

    /** The status of a query that has not failed. The times count from its submission. */
    public record Status(
            State state,
            long rowCount,
            int retryCount,
            @Nullable Long spooledAfterMs,
            @Nullable Long releasedAfterMs) implements Response {}

    /** An error response, the error in a status, or a failure on the client's side. */
    public record Failure(String code, String message) implements Response {
        public static final String CONNECTION_FAILED = "CONNECTION_FAILED";
        public static final String INVALID_RESPONSE = "INVALID_RESPONSE";

        public static final String UNSENT = "UNSENT";
        public static final Failure UNSENT_QUERY =
                new Failure(UNSENT, "The load generator had too many open queries to send it");

        public static Failure of(Exception exception) {
            return switch (exception) {
                case ZaffreException error -> new Failure(error.getCode().name(), String.valueOf(error.getMessage()));
                case IOException _ -> new Failure(CONNECTION_FAILED, exception.toString());
                default -> new Failure(INVALID_RESPONSE, exception.toString());
            };
        }

        public boolean isRetryable() {
            return code.equals(CONNECTION_FAILED)
                    || (!code.equals(INVALID_RESPONSE)
                            && !code.equals(UNSENT)
                            && ErrorCode.valueOf(code).isRetryable());
        }
    }
}
