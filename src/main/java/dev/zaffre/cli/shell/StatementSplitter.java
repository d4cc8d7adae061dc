package dev.zaffre.cli.shell;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Splits lines of SQL into statements, at semicolons outside quotes and comments. */
public final class StatementSplitter {
    private final StringBuilder statement = new StringBuilder();
    /** The text that ends the current quote or comment; empty outside them. */
    private String terminator = "";
    /** Whether the statement has more than whitespace and comments. */
    private boolean hasContent;

    /** Returns the statements of a whole script, whose last one needs no semicolon. */
    public static List<String> splitScript(String script) {
        StatementSplitter splitter = new StatementSplitter();
        List<String> statements = splitter.addLine(script);
        splitter.takeStatement().ifPresent(statements::add);
        return statements;
    }

    /** Returns the statements that {@code line} completes. */
    List<String> addLine(String line) {
        List<String> statements = new ArrayList<>();
        String text = line + "\n";
        int index = 0;
        while (index < text.length()) {
            if (terminator.isEmpty() && text.charAt(index) == ';') {
                takeStatement().ifPresent(statements::add);
                index++;
            } else {
                int length = consumeToken(text, index);
                statement.append(text, index, index + length);
                index += length;
            }
        }
        return statements;
    }

    boolean hasPartialStatement() {
        return hasContent;
    }

    /** Removes and returns the text since the last semicolon, unless it is blank. */
    Optional<String> takeStatement() {
        Optional<String> text = hasContent ? Optional.of(statement.toString().strip()) : Optional.empty();
        statement.setLength(0);
        hasContent = false;
        return text;
    }

    /** Updates the state for the character or comment delimiter at {@code index}, and returns its length. */
    private int consumeToken(String text, int index) {
        if (!terminator.isEmpty()) {
            if (!text.startsWith(terminator, index)) {
                return 1;
            }
            int length = terminator.length();
            terminator = "";
            return length;
        }
        if (text.startsWith("--", index) || text.startsWith("/*", index)) {
            terminator = text.charAt(index) == '-' ? "\n" : "*/";
            return 2;
        }
        char character = text.charAt(index);
        if (character == '\'' || character == '"') {
            terminator = String.valueOf(character);
        }
        hasContent |= !Character.isWhitespace(character);
        return 1;
    }
}
