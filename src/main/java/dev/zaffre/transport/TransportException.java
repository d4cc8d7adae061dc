package dev.zaffre.transport;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;

/** A call timed out or lost its connection. The peer may or may not have executed the request. */
public final class TransportException extends ZaffreException {
    private final boolean timeout;

    TransportException(String message, boolean timeout) {
        super(ErrorCode.WORKER_LOST, message);
        this.timeout = timeout;
    }

    /** Returns whether the call timed out on a connection that was still open. */
    public boolean isTimeout() {
        return timeout;
    }
}
