package dev.zaffre.broadcast.cache;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;

/** The source of a section does not answer this worker. The coordinator, which it may still answer, must avoid it. */
public final class UnreachableSourceException extends ZaffreException {
    private final NodeAddress source;

    UnreachableSourceException(NodeAddress source, String message, Throwable cause) {
        super(ErrorCode.WORKER_LOST, message, cause);
        this.source = source;
    }

    public NodeAddress getSource() {
        return source;
    }
}
