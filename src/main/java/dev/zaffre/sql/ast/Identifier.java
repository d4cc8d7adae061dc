package dev.zaffre.sql.ast;

/** A name. As in PostgreSQL, its {@code text} is in lower case unless it was quoted. */
public record Identifier(Position position, String text) {
    public String toQuotedText() {
        return quoteText(text);
    }

    public static String quoteText(String text) {
        return '"' + text.replace("\"", "\"\"") + '"';
    }

    @Override
    public String toString() {
        return text;
    }
}
