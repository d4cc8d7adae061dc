package dev.zaffre.sql.ast;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.ZaffreException;
import org.jspecify.annotations.Nullable;

/** A character offset in a SQL text. */
public record Position(String sql, int offset) {
    /** Returns an error whose message starts with the line and column of this position. */
    public ZaffreException createError(ErrorCode code, String message) {
        return createError(code, null, message);
    }

    public ZaffreException createError(ErrorCode code, @Nullable SqlState sqlState, String message) {
        return new ZaffreException(code, sqlState, "At " + this + ": " + message);
    }

    @Override
    public String toString() {
        int lineStart = sql.lastIndexOf('\n', offset - 1) + 1;
        long line = 1 + sql.chars().limit(lineStart).filter(c -> c == '\n').count();
        return "line " + line + ", column " + (1 + sql.codePointCount(lineStart, offset));
    }
}
