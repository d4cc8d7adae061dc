package dev.zaffre.common;

/** The error codes that clients see, each with its HTTP status. */
public enum ErrorCode {
    INVALID_SQL(400, false),
    UNSUPPORTED(400, false),
    INVALID_REQUEST(400, false),
    INVALID_OFFSET(400, false),
    INVALID_CONFIGURATION(400, false),
    PAGE_TOO_LARGE(400, false),
    ARITHMETIC_ERROR(400, false),
    /** A value that a cast or function cannot accept, or a scalar subquery with several rows. */
    INVALID_VALUE(400, false),
    UNAUTHENTICATED(401, false),
    /** A request that a page of another site may have sent. */
    FORBIDDEN(403, false),
    PERMISSION_DENIED(403, false),
    QUERY_NOT_FOUND(404, false),
    CANCELLED(409, false),
    /** A concurrent change has invalidated a write, which had no effect. */
    WRITE_CONFLICT(409, false),
    QUERY_EXPIRED(410, false),
    INTERNAL_ERROR(500, false),
    /** A write may or may not have been committed. */
    COMMIT_UNKNOWN(500, false),
    MEMORY_LIMIT_EXCEEDED(500, false),
    DATA_CORRUPT(500, false),
    WORKER_LOST(502, true),
    DATA_UNAVAILABLE(502, true),
    LOOKUP_FAILED(502, true),
    BUSY(503, true),
    /** A worker cannot write to its own disk. */
    DISK_FULL(507, true),
    QUERY_TIMEOUT(504, false),
    /** A write would exceed the {@code storage_limit} of a resource group. */
    STORAGE_LIMIT_EXCEEDED(413, false);

    private final int httpStatus;
    private final boolean retryable;

    ErrorCode(int httpStatus, boolean retryable) {
        this.httpStatus = httpStatus;
        this.retryable = retryable;
    }

    public int getHttpStatus() {
        return httpStatus;
    }

    /** Returns whether the same query may succeed when it is submitted again. */
    public boolean isRetryable() {
        return retryable;
    }
}
