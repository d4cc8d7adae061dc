package dev.zaffre.coordinator.stage;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.ImageSpec.TableImage;

/** A plan has assumed a key to be unique, and its image has duplicates. Another plan of the statement can succeed. */
final class DuplicateKeyFailure extends ZaffreException {
    DuplicateKeyFailure(TableImage image) {
        super(
                ErrorCode.INVALID_REQUEST,
                "Table " + image.tableName() + " has duplicates of " + image.listKeyNames()
                        + ", which the plan assumed to be unique");
    }
}
