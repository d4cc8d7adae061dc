package dev.zaffre.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hc.client5.http.classic.methods.HttpDelete;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/** A submitted query. It is thread-safe; {@link #close} cancels it and frees its spool. */
public final class Query implements AutoCloseable {
    private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(200);

    private final HttpConnections connections;
    private final URI coordinatorUrl;
    private final String id;
    private final String url;
    private final List<ResultColumn> columns;
    private final @Nullable Long firstPageLimit;
    /** The page that came with the submission, until the first fetch. */
    private final AtomicReference<@Nullable JsonNode> firstPage;

    private final boolean isDurable;
    private final Duration reconnectTimeout;
    private final boolean mayWrite;
    private volatile boolean isClosed;
    private volatile boolean hasFetchedLastPage;

    Query(
            HttpConnections connections,
            URI endpoint,
            QueryRequest request,
            JsonNode response,
            Duration reconnectTimeout) {
        this.connections = connections;
        this.reconnectTimeout = reconnectTimeout;
        isDurable = request.durable();
        mayWrite = !request.canRepeat();
        coordinatorUrl = endpoint.resolve("/");
        id = response.path("query_id").asText();
        url = endpoint + "/" + id;
        columns = response.path("columns")
                .valueStream()
                .map(column -> new ResultColumn(
                        column.path("name").asText(), column.path("type").asText()))
                .toList();
        firstPageLimit = request.limit();
        firstPage = new AtomicReference<>(response.hasNonNull("page") ? response.get("page") : null);
    }

    /** Returns the body of a submission's {@code response}, or throws if it is incomplete. */
    static JsonNode readSubmission(ClassicHttpResponse response) throws IOException {
        JsonNode body = HttpConnections.readJson(response);
        if (!body.hasNonNull("query_id")) {
            throw new IOException("The response has no query_id");
        }
        return body;
    }

    public String getId() {
        return id;
    }

    public URI getCoordinatorUrl() {
        return coordinatorUrl;
    }

    public List<ResultColumn> getColumns() {
        return columns;
    }

    /** Like {@link #tryFetchPage}, but asks again for as long as the server reports that the page is not complete. */
    public <T> Page<T> fetchPage(FetchRequest request, PageDecoder<T> decoder) throws IOException {
        Optional<Page<T>> page;
        do {
            page = tryFetchPage(request, decoder);
        } while (page.isEmpty());
        return page.get();
    }

    /**
     * Returns the page, or nothing if it is not complete within the request's wait. It also waits for an unreachable coordinator
     * to restart, unless the caller can simply submit again: at offset 0 of a result that is not durable. The lost result
     * of a write is COMMIT_UNKNOWN.
     */
    public <T> Optional<Page<T>> tryFetchPage(FetchRequest request, PageDecoder<T> decoder) throws IOException {
        try {
            Optional<Page<T>> page = requestPageWithReconnects(request, decoder);
            if (page.filter(Page::isEndOfResults).isPresent()) {
                hasFetchedLastPage = true;
            }
            return page;
        } catch (IOException | ZaffreException e) {
            if (mayWrite && !isStatementError(e)) {
                throw ZaffreClient.createUnknownCommitError(e);
            }
            throw e;
        }
    }

    /** Returns false unless {@code failure} comes from a coordinator that has found the query. */
    private static boolean isStatementError(Exception failure) {
        return failure instanceof ZaffreException error
                && !(error instanceof GatewayException)
                && error.getCode() != ErrorCode.QUERY_NOT_FOUND
                && error.getCode() != ErrorCode.UNAUTHENTICATED;
    }

    private <T> Optional<Page<T>> requestPageWithReconnects(FetchRequest request, PageDecoder<T> decoder)
            throws IOException {
        Stopwatch outage = Stopwatch.createUnstarted();
        while (true) {
            try {
                return requestPage(request, decoder);
            } catch (IOException e) {
                if (!HttpConnections.isUnreachable(e) || (request.offset() == 0 && !isDurable)) {
                    throw e;
                }
                waitBeforeReconnect(outage.isRunning() ? outage : outage.start(), e);
            }
        }
    }

    private <T> Optional<Page<T>> requestPage(FetchRequest request, PageDecoder<T> decoder) throws IOException {
        JsonNode page = firstPage.getAndSet(null);
        if (page != null && isFirstPage(request) && decoder.getFormat() == PageFormat.JSON) {
            T content = decoder.decode(new ByteArrayInputStream(HttpConnections.JSON.writeValueAsBytes(page)));
            return Optional.of(new Page<>(
                    page.path("rows").size(), page.path("end_of_results").asBoolean(), content));
        }
        HttpGet get = new HttpGet(url + "/rows?" + request.toQueryString());
        get.setHeader(HttpHeaders.ACCEPT, decoder.getFormat().getMediaType());
        return connections.sendWithRetries(get, response -> decodePage(response, decoder));
    }

    public QueryStatus fetchStatus() throws IOException {
        return fetchStatus(connections, url);
    }

    static QueryStatus fetchStatus(HttpConnections connections, String queryUrl) throws IOException {
        JsonNode status = connections.sendWithRetries(new HttpGet(queryUrl), HttpConnections::readJson);
        return new QueryStatus(
                QueryStatus.State.valueOf(status.path("state").asText()),
                status.path("row_count").asLong(),
                status.path("error"),
                status.path("stats"),
                status.path("durable").asBoolean());
    }

    /** After the last page, a failure is ignored: it would hide that the statement has succeeded, and the query expires. */
    @Override
    public void close() throws IOException {
        isClosed = true;
        try {
            connections.sendWithRetries(new HttpDelete(url), ClassicHttpResponse::getCode);
        } catch (IOException e) {
            if (!hasFetchedLastPage) {
                throw e;
            }
        } catch (ZaffreException e) {
            // An earlier attempt, another thread or the idle timeout may have removed the query.
            if (!hasFetchedLastPage
                    && e.getCode() != ErrorCode.QUERY_NOT_FOUND
                    && e.getCode() != ErrorCode.QUERY_EXPIRED) {
                throw e;
            }
        }
    }

    private void waitBeforeReconnect(Stopwatch outage, IOException failure) throws IOException {
        if (isClosed && mayWrite) {
            throw failure;
        }
        if (isClosed) {
            throw new ZaffreException(ErrorCode.CANCELLED, "The query was cancelled by its client");
        }
        if (outage.elapsed().compareTo(reconnectTimeout) >= 0) {
            throw new IOException(
                    "The coordinator %s of query %s did not return within the reconnect timeout of %d s: %s"
                            .formatted(coordinatorUrl, id, reconnectTimeout.toSeconds(), failure.getMessage()),
                    failure);
        }
        HttpConnections.waitBeforeRetry(RECONNECT_INTERVAL);
    }

    private boolean isFirstPage(FetchRequest request) {
        return request.offset() == 0 && firstPageLimit != null && firstPageLimit == request.limit();
    }

    private static <T> Optional<Page<T>> decodePage(ClassicHttpResponse response, PageDecoder<T> decoder)
            throws IOException {
        if (response.getCode() == HttpStatus.SC_ACCEPTED) {
            return Optional.empty();
        }
        return Optional.of(new Page<>(
                Long.parseLong(getHeader(response, "Zaffre-Row-Count")),
                Boolean.parseBoolean(getHeader(response, "Zaffre-End-Of-Results")),
                decoder.decode(response.getEntity().getContent())));
    }

    private static String getHeader(ClassicHttpResponse response, String name) throws IOException {
        Header header = response.getFirstHeader(name);
        if (header == null) {
            throw new IOException("The page has no " + name + " header");
        }
        return header.getValue();
    }
}
