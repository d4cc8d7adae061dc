package dev.zaffre.broadcast;

import dev.zaffre.common.ZaffreException;

/**
 * The failure of an image whose builders have all been tried. A subquery that needs the image passes it on without trying its own
 * builders, because only the query's plan can replace a lost input of that image; journal/bugs/nested-builds-multiplied-retries.md.
 */
final class AcquisitionFailure extends ZaffreException {
    AcquisitionFailure(ZaffreException cause) {
        super(cause.getCode(), cause.getMessage(), cause);
    }
}
