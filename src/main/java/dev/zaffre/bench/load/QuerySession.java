package dev.zaffre.bench.load;

import dev.zaffre.bench.history.Protocol;
import dev.zaffre.bench.history.Request.Response;
import dev.zaffre.client.QueryStatus;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/** The calls for one query in one protocol. An error that the server reports is a ZaffreException. */
interface QuerySession {
    /** A query on the coordinator that has the HTTP address {@code coordinatorUrl}. */
    record Admission(URI coordinatorUrl, String queryId) {}

    Protocol getProtocol();

    /** Tries each coordinator until one admits the query. The other methods require that one did. */
    Admission submitQuery(ReadPlan plan) throws IOException;

    /** Returns the page that starts at {@code offset}, or that it is not ready. */
    Response fetchPage(ReadPlan plan, long offset, long limit) throws IOException;

    /** Returns the text of each value of a result with at most {@code limit} rows, or nothing if it is not ready. */
    Optional<List<List<String>>> fetchValues(long limit) throws IOException;

    QueryStatus fetchStatus() throws IOException;

    void deleteQuery() throws IOException;
}
