package dev.zaffre.sql.logical;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;

/** Creates the errors that refuse a query. */
public final class SqlErrors {
    private SqlErrors() {}

    public static ZaffreException invalid(String message) {
        return new ZaffreException(ErrorCode.INVALID_SQL, message);
    }

    public static ZaffreException unsupported(String message) {
        return new ZaffreException(ErrorCode.UNSUPPORTED, message);
    }
}
