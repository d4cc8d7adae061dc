package dev.zaffre.sql.logical;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.ast.Position;
import java.util.function.Supplier;

/** Creates the errors that refuse a query. */
public final class SqlErrors {
    private SqlErrors() {}

    public static ZaffreException createInvalidError(String message) {
        return new ZaffreException(ErrorCode.INVALID_SQL, message);
    }

    /** Returns the error of a query whose plan exceeds a size limit, which one with fewer copies of its WITH queries may meet. */
    public static ZaffreException createSizeError(String message) {
        return new ZaffreException(ErrorCode.INVALID_SQL, SqlState.STATEMENT_TOO_COMPLEX, message);
    }

    public static ZaffreException createUnsupportedError(String message) {
        return new ZaffreException(ErrorCode.UNSUPPORTED, message);
    }

    public static ZaffreException createInvalidError(Position position, String message) {
        return position.createError(ErrorCode.INVALID_SQL, message);
    }

    public static ZaffreException createUnsupportedError(Position position, String message) {
        return position.createError(ErrorCode.UNSUPPORTED, message);
    }

    /** Runs {@code step}, and adds {@code position} to the message of its error. */
    public static <T> T locateErrors(Position position, Supplier<T> step) {
        try {
            return step.get();
        } catch (ZaffreException e) {
            throw position.createError(e.getCode(), e.getSqlState(), String.valueOf(e.getMessage()));
        }
    }
}
