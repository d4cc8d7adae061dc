package dev.zaffre.bench.change;

import dev.zaffre.bench.change.ReadStatement.Kind;
import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.history.Event;
import dev.zaffre.bench.history.HistoryClock;
import dev.zaffre.bench.history.Interval;
import dev.zaffre.bench.history.Protocol;
import dev.zaffre.bench.history.QueryTrace;
import dev.zaffre.bench.history.Request.Failure;
import dev.zaffre.bench.history.TableRead;
import dev.zaffre.bench.load.RecordingClient;
import dev.zaffre.common.ErrorCode;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Records what statements see of changing tables. {@code client} knows only the coordinator at {@code coordinatorUrl}. */
record TableReader(URI coordinatorUrl, RecordingClient client) {
    private static final String CLASS_NAME = "table read";

    /** "Table not found" is an answer here, so the history gets no failed query for it. */
    void readTable(ReadStatement statement) throws InterruptedException {
        List<Protocol> protocols = client.protocols();
        Protocol protocol = protocols.get(ThreadLocalRandom.current().nextInt(protocols.size()));
        long startMs = HistoryClock.getMillis();
        QueryTrace trace = client.runStatement(
                CLASS_NAME,
                statement.sql(),
                protocol,
                rows -> client.history()
                        .accept(createRead(statement, Interval.since(startMs), statement.parseResult(rows))));
        boolean isNotFound = trace.requests().getFirst().response() instanceof Failure failure
                && failure.code().equals(ErrorCode.INVALID_SQL.name())
                && failure.message().contains("Table '" + statement.table() + "' not found");
        client.history().accept(isNotFound ? createRead(statement, trace.getLifetime(), Map.of()) : trace);
    }

    void close() {
        client.client().close();
    }

    private Event createRead(ReadStatement statement, Interval time, Map<Integer, Digest> contents) {
        return new TableRead(
                statement.table(), statement.sql(), coordinatorUrl, time, statement.kind() == Kind.QUERY, contents);
    }
}
