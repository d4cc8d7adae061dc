package dev.zaffre.lookup;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;

/** The failure of a request that would fail again. One of its keys may be the cause. */
final class RefusedLookupException extends ZaffreException {
    RefusedLookupException(ZaffreException cause) {
        super(ErrorCode.LOOKUP_FAILED, "A lookup failed: " + cause.getMessage());
    }
}
