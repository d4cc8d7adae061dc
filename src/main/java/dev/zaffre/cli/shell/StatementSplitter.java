package dev.zaffre.cli.shell;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits lines of SQL into statements, at semicolons outside quotes and comments. */
public final class StatementSplitter {
    private static final Pattern ESCAPE_STRING_START = Pattern.compile("(?iU)\\W?e'");

    private final StringBuilder statement = new StringBuilder();
    /** The character that ends the current string or quoted name; 0 outside them. */
    private char quote;

    private boolean hasBackslashEscapes;
    private int commentDepth;
    /** Whether the statement has more than whitespace and comments. */
    private boolean hasContent;

    private int lineNumber;
    private int startLine;
    private int startColumn;

    /** Returns the statements of a whole script, whose last one needs no semicolon. */
    public static List<String> splitScript(String script) {
        StatementSplitter splitter = new StatementSplitter();
        List<Statement> statements = splitter.addLine(stripByteOrderMark(script));
        splitter.moveStatementTo(statements);
        return statements.stream().map(Statement::text).toList();
    }

    static String stripByteOrderMark(String text) {
        return text.startsWith("\uFEFF") ? text.substring(1) : text;
    }

    List<Statement> addLine(String line) {
        return addLine(line, "\n");
    }

    /** Returns the statements that {@code line} completes. Its {@code terminator} is kept within quotes, and otherwise is LF. */
    List<Statement> addLine(String line, String terminator) {
        List<Statement> statements = new ArrayList<>();
        lineNumber++;
        String text = line + "\n";
        int index = 0;
        while (index < text.length()) {
            if (quote == 0 && commentDepth == 0 && text.charAt(index) == ';') {
                moveStatementTo(statements);
                index++;
            } else if (statement.isEmpty() && Character.isWhitespace(text.charAt(index))) {
                index++;
            } else {
                if (statement.isEmpty()) {
                    startLine = lineNumber;
                    startColumn = index + 1;
                }
                int length = consumeToken(text, index);
                statement.append(text, index, index + length);
                index += length;
            }
        }
        if (quote != 0) {
            statement.replace(statement.length() - 1, statement.length(), terminator);
        }
        return statements;
    }

    boolean isWithinQuotes() {
        return quote != 0;
    }

    boolean hasPartialStatement() {
        return hasContent || commentDepth > 0;
    }

    /** Removes and returns the text since the last semicolon, unless it is blank. */
    @Nullable
    Statement takeStatement() {
        Statement result =
                hasPartialStatement() ? new Statement(statement.toString().strip(), startLine, startColumn) : null;
        statement.setLength(0);
        hasContent = false;
        return result;
    }

    private void moveStatementTo(List<Statement> statements) {
        Statement result = takeStatement();
        if (result != null) {
            statements.add(result);
        }
    }

    /** Updates the state for the character, delimiter or escape sequence at {@code index}, and returns its length. */
    private int consumeToken(String text, int index) {
        if (quote != 0) {
            return consumeQuotedToken(text, index);
        }
        if (text.startsWith("/*", index)) {
            commentDepth++;
            return 2;
        }
        if (commentDepth > 0) {
            boolean endsComment = text.startsWith("*/", index);
            commentDepth -= endsComment ? 1 : 0;
            return endsComment ? 2 : 1;
        }
        if (text.startsWith("--", index)) {
            return text.indexOf('\n', index) - index;
        }
        char character = text.charAt(index);
        if (character == '\'' || character == '"') {
            quote = character;
            hasBackslashEscapes = ESCAPE_STRING_START
                    .matcher(text.substring(Math.max(0, index - 2), index + 1))
                    .matches();
        }
        hasContent |= !Character.isWhitespace(character);
        return 1;
    }

    private int consumeQuotedToken(String text, int index) {
        char character = text.charAt(index);
        if (character == quote && text.charAt(index + 1) != quote) {
            quote = 0;
            return 1;
        }
        return character == quote || (character == '\\' && hasBackslashEscapes) ? 2 : 1;
    }
}
