package dev.zaffre.common;

/** A failure that another attempt cannot repair, although its code usually leads to one. */
public final class FinalFailure extends ZaffreException {
    public FinalFailure(ErrorCode code, String message) {
        super(code, message);
    }

    public FinalFailure(ZaffreException cause) {
        super(cause.getCode(), cause.getMessage(), cause);
    }
}
