package dev.zaffre.coordinator.scheduling;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;

/** The one worker that a fragment must run on is lost, so only a different plan can succeed. */
public final class RequiredWorkerLostException extends ZaffreException {
    public RequiredWorkerLostException(String workerId) {
        super(ErrorCode.WORKER_LOST, "Worker " + workerId + " is not available");
    }
}
