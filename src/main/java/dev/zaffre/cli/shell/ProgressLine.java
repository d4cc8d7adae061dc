package dev.zaffre.cli.shell;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.client.QueryStatus;
import dev.zaffre.client.ResultReader;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;

/** A line on a terminal that shows a query's status until it is closed, and then disappears. */
final class ProgressLine implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final String ERASE_LINE = "\r\033[K";

    private final ResultReader<?> reader;
    private final PrintWriter terminal;
    private final long startNanos = System.nanoTime();

    @GuardedBy("this")
    private boolean isVisible;

    @GuardedBy("this")
    private boolean isClosed;

    ProgressLine(ResultReader<?> reader, PrintWriter terminal) {
        this.reader = reader;
        this.terminal = terminal;
    }

    void start() {
        BlockingTasks.start(this::pollStatus);
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        if (isVisible) {
            isVisible = false;
            terminal.append(ERASE_LINE).flush();
        }
    }

    private void pollStatus() {
        try {
            Thread.sleep(INTERVAL);
            while (isOpen()) {
                showText(formatStatus(reader.getQuery().fetchStatus()));
                Thread.sleep(INTERVAL);
            }
        } catch (IOException | ZaffreException | InterruptedException _) {
            // The reader reports the failure.
            close();
        }
    }

    private synchronized boolean isOpen() {
        return !isClosed;
    }

    private synchronized void showText(String text) {
        if (!isClosed) {
            isVisible = true;
            terminal.append(ERASE_LINE).append(text).flush();
        }
    }

    private String formatStatus(QueryStatus status) {
        JsonNode progress = status.statistics().path("progress");
        return String.format(
                Locale.ROOT,
                "%s%s, %,d rows, %,d read, %.1f s",
                status.state(),
                progress.isNumber() ? " " + (int) (100 * progress.asDouble()) + "%" : "",
                status.rowCount(),
                reader.getReadRowCount(),
                (System.nanoTime() - startNanos) / 1e9);
    }
}
