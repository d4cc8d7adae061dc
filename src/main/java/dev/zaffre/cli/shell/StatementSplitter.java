package dev.zaffre.cli.shell;

import dev.zaffre.sql.parser.StatementBoundary;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits lines of SQL into statements, at semicolons outside quotes and comments. */
public final class StatementSplitter {
    private final StringBuilder statement = new StringBuilder();
    /** The comment, string or quoted name at the end of {@link #statement} that is still open. */
    private final StringBuilder openToken = new StringBuilder();

    /** Whether the statement has more than whitespace and comments. */
    private boolean hasContent;

    /** Whether a string at the start of the next line continues one with escapes, and so has them too. */
    private boolean followsEscapeString;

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
        if (openToken.isEmpty() || StatementBoundary.canCloseToken(line)) {
            splitLine(line, statements);
        } else {
            openToken.append(line);
            statement.append(line);
        }
        String separator = isWithinQuotes() ? terminator : "\n";
        statement.append(statement.isEmpty() ? "" : separator);
        openToken.append(openToken.isEmpty() ? "" : separator);
        return statements;
    }

    boolean isWithinQuotes() {
        return !openToken.isEmpty() && openToken.charAt(0) != '/';
    }

    boolean hasPartialStatement() {
        return hasContent || !openToken.isEmpty();
    }

    /** Removes and returns the text since the last semicolon, unless it is blank. */
    @Nullable
    Statement takeStatement() {
        Statement result =
                hasPartialStatement() ? new Statement(statement.toString().strip(), startLine, startColumn) : null;
        statement.setLength(0);
        openToken.setLength(0);
        hasContent = false;
        followsEscapeString = false;
        return result;
    }

    private void moveStatementTo(List<Statement> statements) {
        Statement result = takeStatement();
        if (result != null) {
            statements.add(result);
        }
    }

    private void splitLine(String line, List<Statement> statements) {
        String prefix = followsEscapeString ? "E''\n" : openToken.toString();
        String text = prefix + line;
        int lineOffset = prefix.length();
        openToken.setLength(0);
        for (int offset = 0; offset <= text.length(); ) {
            StatementBoundary boundary = StatementBoundary.findNext(text, offset);
            String part = text.substring(Math.max(offset, lineOffset), boundary.endOffset());
            if (statement.isEmpty()) {
                part = part.stripLeading();
                startLine = lineNumber;
                startColumn = boundary.endOffset() - part.length() - lineOffset + 1;
            }
            statement.append(part);
            hasContent |= boundary.hasTokens();
            followsEscapeString = boundary.endsWithEscapeString();
            openToken.append(text, boundary.openTokenOffset(), boundary.endOffset());
            if (boundary.endOffset() < text.length()) {
                moveStatementTo(statements);
            }
            offset = boundary.endOffset() + 1;
        }
    }
}
