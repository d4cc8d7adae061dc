package dev.zaffre.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.support.ClassicRequestBuilder;

/**
 * A thread-safe, blocking client of the HTTP API. An error that the server reports is a
 * {@link ZaffreException}; an unreachable server is an IOException.
 */
public final class ZaffreClient implements AutoCloseable {
    /** Covers the restart of a coordinator's process. That of its machine may need more. */
    public static final Duration DEFAULT_RECONNECT_TIMEOUT = Duration.ofMinutes(1);

    /** Each attempt on a machine that is down costs the connect timeout, so it is tried last for this long. */
    private static final Duration AVOIDANCE_DURATION = Duration.ofSeconds(10);

    private final List<URI> queryEndpoints;
    private final Duration reconnectTimeout;
    private final Cache<URI, Boolean> timedOutEndpoints =
            CacheBuilder.newBuilder().expireAfterWrite(AVOIDANCE_DURATION).build();
    private final AtomicInteger submissionCount = new AtomicInteger();
    private final HttpConnections connections;

    /** Creates a client without a token. */
    public ZaffreClient(List<URI> coordinatorUrls) {
        this(coordinatorUrls, ClientSecurity.NONE);
    }

    public ZaffreClient(List<URI> coordinatorUrls, ClientSecurity security) {
        this(coordinatorUrls, security, DEFAULT_RECONNECT_TIMEOUT);
    }

    /** A fetch waits up to {@code reconnectTimeout} for the unreachable coordinator of its query to return. */
    public ZaffreClient(List<URI> coordinatorUrls, ClientSecurity security, Duration reconnectTimeout) {
        this.reconnectTimeout = reconnectTimeout;
        if (coordinatorUrls.isEmpty()) {
            throw new ZaffreException(ErrorCode.INVALID_CONFIGURATION, "At least one coordinator URL is required");
        }
        queryEndpoints =
                coordinatorUrls.stream().map(ZaffreClient::toQueryEndpoint).toList();
        connections = new HttpConnections(security);
    }

    /**
     * Submits a query to the next coordinator in rotation, and tries each of the others while they are busy or
     * unreachable. Throws BUSY if none admits the query and at least one was reachable. A submission whose response
     * is lost is repeated, and gets the same query; for a write, that is COMMIT_UNKNOWN instead.
     */
    public Query submit(QueryRequest request) throws IOException {
        byte[] body = HttpConnections.JSON.writeValueAsBytes(request);
        String idempotencyKey = UUID.randomUUID().toString();
        ZaffreException refusal = null;
        IOException connectionFailure = null;
        for (URI endpoint : orderEndpoints()) {
            HttpPost post = new HttpPost(endpoint);
            post.setEntity(new ByteArrayEntity(body, ContentType.APPLICATION_JSON));
            post.setHeader("Idempotency-Key", idempotencyKey);
            try {
                return new Query(
                        connections,
                        endpoint,
                        request,
                        request.canRepeat() ? sendSubmission(post) : sendWrite(post),
                        reconnectTimeout);
            } catch (ZaffreException e) {
                if (e.getCode() != ErrorCode.BUSY) {
                    throw e;
                }
                refusal = e;
            } catch (IOException e) {
                if (e instanceof InterruptedIOException || e instanceof NoRouteToHostException) {
                    timedOutEndpoints.put(endpoint, true);
                }
                connectionFailure = new IOException("Cannot reach " + endpoint + ": " + e.getMessage(), e);
            }
        }
        if (refusal != null) {
            throw refusal;
        }
        throw requireNonNull(connectionFailure);
    }

    /** Submits a query, and returns a reader of its whole result in pages of a size that suits its rows. */
    public <T> ResultReader<T> readResult(QueryRequest request, PageDecoder<T> decoder) throws IOException {
        return readResult(request, decoder, OptionalLong.empty());
    }

    /** Pages have {@code pageRowCount} rows, or fewer if the spool cannot hold them. */
    public <T> ResultReader<T> readResult(QueryRequest request, PageDecoder<T> decoder, OptionalLong pageRowCount)
            throws IOException {
        return new ResultReader<>(this, request, decoder, pageRowCount);
    }

    /** Returns the status of a query that was submitted by other means, such as Flight SQL. */
    public QueryStatus fetchStatus(URI coordinatorUrl, String queryId) throws IOException {
        return Query.fetchStatus(connections, toQueryEndpoint(coordinatorUrl) + "/" + queryId);
    }

    @Override
    public void close() {
        connections.close();
    }

    private List<URI> orderEndpoints() {
        List<URI> endpoints = new ArrayList<>(queryEndpoints);
        Collections.rotate(endpoints, -Math.floorMod(submissionCount.getAndIncrement(), endpoints.size()));
        Set<URI> avoidedEndpoints = Set.copyOf(timedOutEndpoints.asMap().keySet());
        endpoints.sort(Comparator.comparing(avoidedEndpoints::contains));
        return endpoints;
    }

    /** Only a broken connection is tried again: after a refused one or a timeout, another coordinator is quicker. */
    private JsonNode sendSubmission(HttpPost post) throws IOException {
        try {
            // Sending adds headers to a request, which a second attempt would refuse.
            return connections.send(ClassicRequestBuilder.copy(post).build(), Query::readSubmission);
        } catch (ConnectException | InterruptedIOException e) {
            throw e;
        } catch (IOException _) {
            return connections.send(post, Query::readSubmission);
        }
    }

    /** Throws an IOException only if nothing was sent. Another or a restarted coordinator does not know the idempotency key. */
    private JsonNode sendWrite(HttpPost post) throws IOException {
        try {
            return connections.send(post, Query::readSubmission);
        } catch (SSLHandshakeException | SSLPeerUnverifiedException e) {
            throw e;
        } catch (IOException e) {
            if (HttpConnections.isUnreachable(e)) {
                throw e;
            }
            throw createUnknownCommitError(e);
        } catch (GatewayException e) {
            throw createUnknownCommitError(e);
        }
    }

    static ZaffreException createUnknownCommitError(Throwable cause) {
        return new ZaffreException(
                ErrorCode.COMMIT_UNKNOWN,
                "The write may have been committed, but its result is lost: " + cause.getMessage(),
                cause);
    }

    private static URI toQueryEndpoint(URI url) {
        if (url.getHost() == null || !Set.of("http", "https").contains(String.valueOf(url.getScheme()))) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION, "Invalid URL '" + url + "': expected http://HOST:PORT");
        }
        return url.resolve("/v1/queries");
    }
}
