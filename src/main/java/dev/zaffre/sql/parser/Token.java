package dev.zaffre.sql.parser;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import java.util.Arrays;

/** A lexical unit. The {@code text} of a WORD is in lower case, and that of a quoted token is its decoded content. */
public record Token(Kind kind, String text, Position position) {
    /** The token classes. */
    public enum Kind {
        WORD,
        QUOTED_NAME,
        STRING,
        BINARY_STRING,
        NUMBER,
        /** Its text is {@code $n}, also for the n-th {@code ?}. */
        PARAMETER,
        SYMBOL,
        END
    }

    /** Returns whether this is the keyword or symbol {@code expected}. */
    public boolean is(String expected) {
        return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equals(expected);
    }

    public boolean isAnyOf(String... candidates) {
        return Arrays.asList(candidates).contains(text) && is(text);
    }

    public boolean isLiteral() {
        return kind == Kind.NUMBER || kind == Kind.STRING || kind == Kind.BINARY_STRING;
    }

    public boolean isName() {
        return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
    }

    public ZaffreException createSyntaxError() {
        String excerpt = UserText.truncateText(text, 40);
        return position.createError(
                ErrorCode.INVALID_SQL,
                kind == Kind.END
                        ? "Syntax error at the end of the query"
                        : "Syntax error at or near '" + excerpt + "'");
    }
}
