package dev.zaffre.table.transaction;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.function.Consumer;

/** Refuses a rewrite whose second rack is not connected. A commit meets it under its table's lock, where it must not wait. */
final class AbsentRackException extends ZaffreException {
    private static final long serialVersionUID = 1;

    private final transient Consumer<Runnable> restartWait;

    AbsentRackException(String message, Consumer<Runnable> restartWait) {
        super(ErrorCode.DATA_UNAVAILABLE, message);
        this.restartWait = restartWait;
    }

    /** See {@link WorkerCalls#awaitSecondRack}. */
    void awaitRestart(Runnable cancellationCheck) {
        restartWait.accept(cancellationCheck);
    }
}
