package dev.zaffre.cli.shell;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs scripts: SQL statements, and the shell's own commands, each of which is one line between statements. */
public final class Shell {
    private static final Pattern EXIT_COMMAND = compileCommand("(?i)exit|quit|\\\\q");
    private static final Pattern HELP_COMMAND = compileCommand("(?i)help|\\\\\\?");
    private static final Pattern DESCRIBE_COMMAND = compileCommand("\\\\dt?|\\\\d\\s+(?<table>\\S.*?)");
    private static final Pattern EXPORT_COMMAND =
            compileCommand("\\\\export\\s+(?<quote>['\"]?)(?<file>\\S.*?)\\k<quote>");
    private static final String HELP = """
            A SQL statement ends with a semicolon. Commands:
              \\d            List the tables.
              \\d TABLE      List the columns of a table.
              \\export FILE  Write the next result to a .csv, .json or .parquet file.
              \\q            Exit.""";

    private final StatementRunner runner;
    private final Destination destination;
    private @Nullable Path nextExportFile;
    private boolean hasExited;
    private boolean hasFailed;
    private boolean commitsEachResult;

    /** True from a BEGIN to its COMMIT or ROLLBACK, which an interactive shell reads as scripts of their own. */
    private boolean isInRefusedTransaction;

    /** True once the current script has failed or was cancelled. */
    private volatile boolean isStopped;

    public Shell(StatementRunner runner, Destination destination) {
        this.runner = runner;
        this.destination = destination;
    }

    /** Runs each statement of {@code input}, until {@code exit}, the first error or a cancellation. */
    public void runScript(BufferedReader input) throws IOException {
        isStopped = false;
        StatementSplitter splitter = new StatementSplitter();
        String text;
        while (!hasExited && !isStopped && (text = readTerminatedLine(input)) != null) {
            String content = CharMatcher.anyOf("\r\n").trimTrailingFrom(text);
            String line = splitter.isWithinQuotes() ? content : StatementSplitter.stripByteOrderMark(content);
            boolean isCommand = !splitter.hasPartialStatement() && isCommand(line);
            if (isCommand) {
                runCommand(line);
            }
            for (Statement statement : splitter.addLine(isCommand ? "" : line, text.substring(content.length()))) {
                runStatement(statement);
            }
        }
        Statement lastStatement = splitter.takeStatement();
        if (lastStatement != null) {
            runStatement(lastStatement);
        }
    }

    /** Cancels the running statement, and skips the rest of its script. Any thread may call it. */
    public void cancelScript() {
        isStopped = true;
        runner.cancelStatement();
    }

    /** Makes the first result create or replace the output file, as suits an interactive session. */
    public void enableCommitAfterEachResult() {
        commitsEachResult = true;
    }

    /** Creates or replaces the output file, unless the script has failed or was cancelled. */
    public void commitOutput() throws IOException {
        if (!hasFailed && !isStopped) {
            destination.commitOutput();
        }
    }

    public boolean hasFailed() {
        return hasFailed;
    }

    boolean hasExited() {
        return hasExited;
    }

    /** Prints {@code message}, and skips the rest of the current script. */
    void reportError(String message) {
        hasFailed = true;
        isStopped = true;
        runner.printMessage("error: " + message);
    }

    /** Returns whether {@code script} ends after a statement or a command. */
    static boolean isComplete(String script) {
        StatementSplitter splitter = new StatementSplitter();
        script.lines()
                .forEach(line -> splitter.addLine(!splitter.hasPartialStatement() && isCommand(line) ? "" : line));
        return !splitter.hasPartialStatement();
    }

    /** Returns the next line with its LF, CR or CRLF, or null at the end of {@code input}. */
    private static @Nullable String readTerminatedLine(BufferedReader input) throws IOException {
        StringBuilder line = new StringBuilder();
        int character = 0;
        while (character != '\n' && character != '\r' && (character = input.read()) >= 0) {
            line.append((char) character);
        }
        if (character == '\r') {
            input.mark(1);
            if (input.read() == '\n') {
                line.append('\n');
            } else {
                input.reset();
            }
        }
        return line.isEmpty() ? null : line.toString();
    }

    private static Pattern compileCommand(String regex) {
        return Pattern.compile("\\s*(?:" + regex + ")\\s*;?\\s*");
    }

    /** Returns the path of {@code name} in the user's home directory. */
    static Path resolveInHome(String name) {
        return Path.of(requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home")), name);
    }

    private static boolean isCommand(String line) {
        return line.stripLeading().startsWith("\\")
                || EXIT_COMMAND.matcher(line).matches()
                || HELP_COMMAND.matcher(line).matches();
    }

    private void runCommand(String line) throws IOException {
        Matcher describe = DESCRIBE_COMMAND.matcher(line);
        Matcher export = EXPORT_COMMAND.matcher(line);
        if (export.matches()) {
            String file = export.group("file");
            nextExportFile = file.startsWith("~/") ? resolveInHome(file.substring(2)) : Path.of(file);
        } else if (describe.matches()) {
            String table = describe.group("table");
            runStatement(new Statement(table == null ? "SHOW TABLES" : "DESCRIBE " + table, 1, 1));
        } else if (HELP_COMMAND.matcher(line).matches()) {
            runner.printMessage(HELP);
        } else if (EXIT_COMMAND.matcher(line).matches()) {
            hasExited = true;
        } else {
            reportError("Unknown command '" + line.strip() + "'; \\? lists the commands");
        }
    }

    private void runStatement(Statement statement) throws IOException {
        // A setting has no result, so an export waits for the next statement.
        boolean isSetting = SessionSettings.isSetting(statement.text());
        Path exportFile = isSetting ? null : nextExportFile;
        nextExportFile = isSetting ? nextExportFile : null;
        if (isStopped || skipTransaction(statement)) {
            return;
        }
        try {
            if (exportFile == null) {
                runner.runStatement(statement.text(), destination);
                if (commitsEachResult) {
                    destination.commitOutput();
                }
            } else {
                exportResult(statement, exportFile);
            }
        } catch (ZaffreException e) {
            String hint = e.getCode() == ErrorCode.UNAUTHENTICATED ? " (use --token-file or ZAFFRE_TOKEN)" : "";
            reportError(e.getCode() + ": " + statement.locateError(e.getMessage()) + hint);
        } catch (OutputException e) {
            if (exportFile == null) {
                // No later statement could print its result either.
                throw e.getFailure();
            }
            reportError(FailureText.describeFailure(e.getFailure()));
        } catch (IOException e) {
            reportError(FailureText.describeFailure(e));
        }
    }

    /** Returns whether {@code statement} belongs to a transaction, none of which is sent. Its BEGIN ends the script. */
    private boolean skipTransaction(Statement statement) {
        if (isInRefusedTransaction) {
            isInRefusedTransaction = !SessionSettings.isTransactionEnd(statement.text());
            reportError(
                    isInRefusedTransaction
                            ? "The statement is skipped, because BEGIN was refused. End the transaction with ROLLBACK"
                            : "The refused transaction has ended, and none of its statements has run");
            return true;
        }
        if (SessionSettings.isBegin(statement.text())) {
            isInRefusedTransaction = true;
            reportError(ErrorCode.UNSUPPORTED + ": The shell has no transactions; use psql for them."
                    + " The rest of the script is skipped, because each write would commit by itself");
        }
        return isInRefusedTransaction;
    }

    private void exportResult(Statement statement, Path file) throws IOException {
        try (Destination export = Destination.openFile(file, OutputFormat.forFile(file))) {
            long rowCount = runner.runStatement(statement.text(), export);
            export.commitOutput();
            runner.printMessage("Wrote " + rowCount + (rowCount == 1 ? " row to " : " rows to ") + file);
        }
    }
}
