package dev.zaffre.coordinator.execution;

import dev.zaffre.common.ZaffreException;

/** The root task could not write to the coordinator's disk. A worker may be able to run its steps. */
final class RootSpillFailure extends ZaffreException {
    RootSpillFailure(ZaffreException cause) {
        super(cause.getCode(), cause.getMessage(), cause);
    }
}
