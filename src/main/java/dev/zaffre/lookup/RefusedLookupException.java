package dev.zaffre.lookup;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;

/** The failure of a request that would fail again. One of its keys may be the cause. */
public final class RefusedLookupException extends ZaffreException {
    private static final String MESSAGE_PREFIX = "A lookup failed: ";

    RefusedLookupException(ZaffreException cause) {
        super(ErrorCode.LOOKUP_FAILED, MESSAGE_PREFIX + cause.getMessage());
    }

    /** Distinguishes a refusal from a timeout on the coordinator, which receives only the code and message of {@code failure}. */
    public static boolean isRefusal(ZaffreException failure) {
        return failure.getCode() == ErrorCode.LOOKUP_FAILED
                && String.valueOf(failure.getMessage()).contains(MESSAGE_PREFIX);
    }
}
