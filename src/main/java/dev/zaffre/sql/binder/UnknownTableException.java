package dev.zaffre.sql.binder;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.ast.Position;

/** INVALID_SQL for a name that is not in the catalog, which a caller with an incomplete catalog reports differently. */
public final class UnknownTableException extends ZaffreException {
    public UnknownTableException(Position position, String message) {
        super(
                ErrorCode.INVALID_SQL,
                SqlState.UNDEFINED_TABLE,
                position.createError(ErrorCode.INVALID_SQL, message).getMessage());
    }
}
