package dev.zaffre.coordinator.execution;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;

/** A failure that another attempt cannot repair, although its code usually leads to one. */
final class FinalFailure extends ZaffreException {
    FinalFailure(ErrorCode code, String message) {
        super(code, message);
    }
}
