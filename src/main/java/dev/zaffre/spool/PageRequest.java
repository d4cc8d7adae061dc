package dev.zaffre.spool;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.time.Duration;

/**
 * A request for {@code limit} rows from {@code offset} on. The rows before {@code acknowledge} may be discarded.
 *
 * @param diskStallTimeout how long the page may wait for a stalled disk to free memory, if that is above {@code spool.page_timeout}
 */
public record PageRequest(long offset, long limit, long acknowledge, Duration diskStallTimeout) {
    /** No result has this many rows, and the sum of two such numbers does not overflow. */
    private static final long MAX_ROW_COUNT = 1L << 61;

    public PageRequest {
        if (offset < 0) {
            throw new ZaffreException(ErrorCode.INVALID_REQUEST, "offset is " + offset + ", expected 0 or more");
        }
        if (limit < 1) {
            throw new ZaffreException(ErrorCode.INVALID_REQUEST, "limit is " + limit + ", expected 1 or more");
        }
        if (acknowledge < 0 || acknowledge > offset) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST, "acknowledge is " + acknowledge + ", expected 0 to offset " + offset);
        }
    }

    /** Creates the request of a client that can continue with a smaller {@code limit}. */
    public PageRequest(long offset, long limit, long acknowledge) {
        this(offset, limit, acknowledge, Duration.ZERO);
    }

    /** Returns the index of the row after the page, whose existence decides the end flag. */
    long getEndRow() {
        return Math.min(offset, MAX_ROW_COUNT) + Math.min(limit, MAX_ROW_COUNT);
    }
}
