package dev.zaffre.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.Parser.ParseContext;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** Reads statements from a terminal, with line editing and history. A multi-line statement is one history entry. */
public record InteractiveShell(Shell shell) {
    private static final Path HISTORY_FILE = Shell.resolveInHome(".zaffre_history");

    /** Runs until {@code exit} or Ctrl-D. Ctrl-C discards the input or cancels the query. */
    public void run() throws IOException {
        try (Terminal terminal =
                TerminalBuilder.builder().system(true).encoding(UTF_8).build()) {
            terminal.handle(Terminal.Signal.INT, _ -> shell.cancelScript());
            LineReader reader = createReader(terminal);
            while (!shell.hasExited()) {
                try {
                    runInput(reader.readLine("zaffre> "));
                } catch (UserInterruptException _) {
                    // The next prompt starts a new statement.
                } catch (EndOfFileException _) {
                    return;
                } catch (IOException e) {
                    shell.reportError(FailureText.describeFailure(e));
                }
            }
        }
    }

    /** JLine replaces malformed bytes with U+FFFD, which would change a string literal. */
    private void runInput(String input) throws IOException {
        if (input.contains("\uFFFD")) {
            shell.reportError("The input is not valid UTF-8; for the replacement character itself, write chr(65533)");
        } else {
            shell.runScript(new BufferedReader(new StringReader(input)));
        }
    }

    private LineReader createReader(Terminal terminal) {
        return LineReaderBuilder.builder()
                .terminal(terminal)
                .parser(InteractiveShell::parseInput)
                .variable(LineReader.HISTORY_FILE, prepareHistoryFile() ? HISTORY_FILE : null)
                .variable(LineReader.SECONDARY_PROMPT_PATTERN, "     -> ")
                // Otherwise JLine interprets ! and removes backslashes.
                .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                .option(LineReader.Option.HISTORY_REDUCE_BLANKS, false)
                .build();
    }

    /** Statements can contain confidential values, so only the user may read the file. Returns whether it is usable. */
    private boolean prepareHistoryFile() {
        try {
            if (!Files.exists(HISTORY_FILE)) {
                Files.createFile(
                        HISTORY_FILE,
                        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static ParsedLine parseInput(String input, int cursor, ParseContext context) {
        if (context == ParseContext.ACCEPT_LINE && !Shell.isComplete(input)) {
            throw new EOFError(-1, -1, "The statement has no semicolon");
        }
        return new DefaultParser().parse(input, cursor, ParseContext.COMPLETE);
    }
}
