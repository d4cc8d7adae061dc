package dev.zaffre.coordinator.execution;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;

/** Ends an attempt in order to move it from a suspected worker, which may be merely overloaded, to replicas. */
final class SilentWorkerException extends ZaffreException {
    SilentWorkerException(String workerId) {
        super(ErrorCode.WORKER_LOST, "Worker " + workerId + " does not respond");
    }
}
