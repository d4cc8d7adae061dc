package dev.zaffre.common;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A failure whose code and message are reported to the client. */
public class ZaffreException extends RuntimeException {
    /** A message may quote a value of any size, and a failed query keeps it until it is deleted. */
    private static final int MAX_MESSAGE_LENGTH = 8_000;

    private final ErrorCode code;

    public ZaffreException(ErrorCode code, String message) {
        this(code, message, null);
    }

    public ZaffreException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(UserText.truncateText(String.valueOf(message), MAX_MESSAGE_LENGTH), cause);
        this.code = code;
    }

    /** Removes the wrappers that futures add, and reports any uncategorized failure as an internal error. */
    public static ZaffreException from(Throwable failure) {
        if (failure instanceof ZaffreException categorized) {
            return categorized;
        }
        Throwable cause = failure.getCause();
        if (cause != null && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
            return from(cause);
        }
        return new ZaffreException(ErrorCode.INTERNAL_ERROR, failure.toString(), failure);
    }

    public ErrorCode getCode() {
        return code;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
