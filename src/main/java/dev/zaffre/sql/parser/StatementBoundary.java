package dev.zaffre.sql.parser;

import dev.zaffre.common.ZaffreException;

/**
 * The end of a statement in a text that may be incomplete or invalid.
 *
 * @param endOffset the offset of the semicolon, or the length of the text
 * @param hasTokens whether the statement has a complete token
 * @param openTokenOffset the offset of a final comment, string or quoted name that is not closed; otherwise {@code endOffset}
 * @param endsWithEscapeString whether only whitespace follows a final {@code E'...'}, which a string on a later line continues
 */
public record StatementBoundary(int endOffset, boolean hasTokens, int openTokenOffset, boolean endsWithEscapeString) {
    public static StatementBoundary findNext(String sql, int startOffset) {
        Lexer lexer = new Lexer(sql, startOffset);
        for (boolean hasTokens = false; ; hasTokens = true) {
            int previousEndOffset = lexer.getOffset();
            boolean followsEscapeString = hasTokens && sql.regionMatches(true, lexer.getTokenOffset(), "e'", 0, 2);
            try {
                Token token = lexer.readToken();
                if (token.is(";") || token.kind() == Token.Kind.END) {
                    return new StatementBoundary(
                            token.offset(),
                            hasTokens,
                            token.offset(),
                            followsEscapeString
                                    && sql.substring(previousEndOffset).isBlank());
                }
            } catch (ZaffreException _) {
                // Any other invalid token is reported when the statement is parsed.
                if (lexer.isUnterminated()) {
                    return new StatementBoundary(sql.length(), hasTokens, lexer.getTokenOffset(), false);
                }
            }
        }
    }

    /** Returns the first token of {@code sql} in lower case if it is a word, and otherwise the empty string. */
    public static String readFirstWord(String sql) {
        try {
            Token token = new Lexer(sql, 0).readToken();
            return token.kind() == Token.Kind.WORD ? token.text() : "";
        } catch (ZaffreException _) {
            // The parser reports an invalid token.
            return "";
        }
    }

    /** Returns false if appending {@code text} leaves every open token open, so that scanning it again is needless. */
    public static boolean canCloseToken(String text) {
        return text.chars().anyMatch(character -> "'\"$/".indexOf(character) >= 0);
    }
}
