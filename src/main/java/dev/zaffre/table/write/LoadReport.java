package dev.zaffre.table.write;

import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import java.time.Duration;
import java.util.List;

/** One sentence for each column that a load has added or retyped, and for the lines of its files that it has skipped. */
public record LoadReport(List<String> sentences) {
    /** To the client of a table command, before the response. It is a request, so that a client needs no handler. */
    public static final RequestType<LoadReport, Empty> REPORT_LOAD =
            new RequestType<>("storage.load_report", LoadReport.class, Empty.class);

    static final LoadReport EMPTY = new LoadReport(List.of());

    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** Blocks until {@code client} has printed this. A failure to do so is not one of the command. */
    public void sendTo(Connection client) {
        if (!sentences.isEmpty()) {
            var _ = client.call(REPORT_LOAD, this, TIMEOUT)
                    .handle((_, _) -> true)
                    .join();
        }
    }
}
