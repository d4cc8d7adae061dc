package dev.zaffre.coordinator.result;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;

/** Ends an attempt that waits for an idle client, so that other queries get its memory. A later attempt resumes it. */
public final class SuspensionException extends ZaffreException {
    public SuspensionException() {
        super(ErrorCode.BUSY, "The query is suspended because its client is idle and worker memory is exhausted");
    }
}
