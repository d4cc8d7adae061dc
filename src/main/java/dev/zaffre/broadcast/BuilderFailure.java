package dev.zaffre.broadcast;

import dev.zaffre.common.ZaffreException;

/** A failure of the worker that builds an image, which another builder may not have. */
public final class BuilderFailure extends ZaffreException {
    public BuilderFailure(ZaffreException cause) {
        super(cause.getCode(), cause.getMessage(), cause);
    }
}
