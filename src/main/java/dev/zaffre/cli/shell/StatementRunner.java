package dev.zaffre.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ResultColumn;
import dev.zaffre.client.ResultReader;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Runs one statement at a time and prints its result. Any thread may cancel it. */
public final class StatementRunner {
    private interface OutputAction {
        void run() throws IOException;
    }

    private final ZaffreClient client;
    private final OptionalLong pageSize;
    private final PrintWriter errorOutput;
    private final boolean showsProgress;
    private final SessionSettings settings = new SessionSettings();
    private volatile @Nullable ResultReader<?> runningReader;
    private volatile boolean isCancelled;
    private @Nullable Destination lastWrittenDestination;
    private boolean isDurable;

    /** Without a {@code pageSize}, the client chooses it. Progress goes to {@code errorOutput}. */
    public StatementRunner(ZaffreClient client, OptionalLong pageSize, PrintWriter errorOutput, boolean showsProgress) {
        this.client = client;
        this.pageSize = pageSize;
        this.errorOutput = errorOutput;
        this.showsProgress = showsProgress;
    }

    /** Makes the results of later statements survive a crash of their coordinator. */
    public void setDurable(boolean durable) {
        isDurable = durable;
    }

    /** Returns the number of rows. */
    public long runStatement(String sql, Destination destination) throws IOException {
        isCancelled = false;
        if (settings.tryApplyStatement(sql, client)) {
            return 0;
        }
        if (destination.format() == OutputFormat.PARQUET
                && (!destination.isFile() || destination.equals(lastWrittenDestination))) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Parquet needs a file of its own for each result; use --output with one query, or \\export before each");
        }
        return printResult(sql, destination.format().createPrinter(), destination);
    }

    /** Makes a running {@link #runStatement} throw CANCELLED. */
    public void cancelStatement() {
        isCancelled = true;
        ResultReader<?> reader = runningReader;
        try {
            if (reader != null) {
                reader.close();
            }
        } catch (IOException | ZaffreException e) {
            printMessage("error: cannot cancel the running query: " + e.getMessage());
        }
    }

    /** Messages can quote data, so they are escaped too. */
    void printMessage(String message) {
        errorOutput.println(TerminalText.escapeLines(message));
    }

    private static void writeOutput(OutputAction action) throws OutputException {
        try {
            action.run();
        } catch (IOException e) {
            throw new OutputException(e);
        }
    }

    private <T> long printResult(String sql, ResultPrinter<T> printer, Destination destination) throws IOException {
        try (ResultReader<T> reader = client.readResult(
                        QueryRequest.of(sql).withDurable(isDurable).withSettings(settings.getValues()),
                        printer.getDecoder(),
                        pageSize);
                ProgressLine progress = new ProgressLine(reader, errorOutput)) {
            runningReader = reader;
            if (isCancelled) {
                cancelStatement();
            }
            if (showsProgress) {
                progress.start();
            }
            while (reader.hasNextPage()) {
                long offset = reader.getReadRowCount();
                T page = reader.readPage().content();
                if (!destination.isFile()) {
                    progress.close();
                }
                List<ResultColumn> columns = reader.getQuery().getColumns();
                if (offset == 0 && destination.format() == OutputFormat.PARQUET) {
                    lastWrittenDestination = destination;
                }
                writeOutput(() -> printer.printPage(columns, page, offset, destination.stream()));
            }
            writeOutput(printer::finishResult);
            writeOutput(() -> destination.stream()
                    .write(printer.formatFooter(reader.getReadRowCount()).getBytes(UTF_8)));
            writeOutput(destination::finishResult);
            return reader.getReadRowCount();
        } finally {
            runningReader = null;
        }
    }
}
