package dev.zaffre.common;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A failure whose code and message are reported to the client. */
public class ZaffreException extends RuntimeException {
    /** A message may quote a value of any size, and a failed query keeps it until it is deleted. */
    private static final int MAX_MESSAGE_LENGTH = 8_000;

    private final ErrorCode code;
    private final SqlState sqlState;

    public ZaffreException(ErrorCode code, String message) {
        this(code, null, message, null);
    }

    /** The error has the SQLSTATE of {@code cause} if that has the same {@code code}. */
    public ZaffreException(ErrorCode code, String message, @Nullable Throwable cause) {
        this(
                code,
                cause instanceof ZaffreException original && original.code == code ? original.sqlState : null,
                message,
                cause);
    }

    /** Without a {@code sqlState}, the error has the general one of its {@code code}. */
    public ZaffreException(ErrorCode code, @Nullable SqlState sqlState, String message) {
        this(code, sqlState, message, null);
    }

    private ZaffreException(ErrorCode code, @Nullable SqlState sqlState, String message, @Nullable Throwable cause) {
        super(UserText.truncateText(String.valueOf(message), MAX_MESSAGE_LENGTH), cause);
        this.code = code;
        this.sqlState = sqlState == null ? SqlState.getDefault(code) : sqlState;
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

    /** Returns what the PostgreSQL protocol reports. An error that a client has received over HTTP has the general state of its code. */
    public SqlState getSqlState() {
        return sqlState;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
