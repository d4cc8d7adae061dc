package dev.zaffre.client;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Suppliers;
import dev.zaffre.common.Certificates;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.TlsConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.TlsSocketStrategy;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.NoHttpResponseException;
import org.apache.hc.core5.http.io.HttpClientResponseHandler;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/** A pool of blocking keep-alive connections, which turns the API's error responses into exceptions. */
final class HttpConnections implements AutoCloseable {
    /** It writes only the components of a request's record. */
    static final ObjectMapper JSON = new ObjectMapper()
            .setVisibility(PropertyAccessor.GETTER, Visibility.NONE)
            .setVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .setVisibility(PropertyAccessor.FIELD, Visibility.ANY);

    private static final int ATTEMPT_COUNT = 3;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Timeout CONNECT_TIMEOUT = Timeout.ofSeconds(5);
    private static final Timeout HANDSHAKE_TIMEOUT = Timeout.ofSeconds(10);
    private static final Timeout READ_TIMEOUT = Timeout.of(FetchRequest.MAXIMUM_WAIT.plusSeconds(15));

    private final PoolingHttpClientConnectionManager pool;
    private final CloseableHttpClient client;
    private final @Nullable String token;

    HttpConnections(ClientSecurity security) {
        token = security.token();
        // Loading the JDK's certificates takes longer than a short query, so it waits for the first https request.
        Supplier<TlsSocketStrategy> tls = Suppliers.memoize(
                () -> new DefaultClientTlsStrategy(Certificates.createClientContext(security.caFile())));
        pool = PoolingHttpClientConnectionManagerBuilder.create()
                .setTlsSocketStrategy((socket, host, port, attachment, context) ->
                        tls.get().upgrade(socket, host, port, attachment, context))
                .setDefaultTlsConfig(TlsConfig.custom()
                        .setHandshakeTimeout(HANDSHAKE_TIMEOUT)
                        .build())
                .setMaxConnPerRoute(Integer.MAX_VALUE)
                .setMaxConnTotal(Integer.MAX_VALUE)
                .setDefaultConnectionConfig(ConnectionConfig.custom()
                        .setConnectTimeout(CONNECT_TIMEOUT)
                        .setSocketTimeout(READ_TIMEOUT)
                        .build())
                .build();
        client = HttpClients.createMinimal(pool);
    }

    <T> T send(ClassicHttpRequest request, HttpClientResponseHandler<T> handler) throws IOException {
        if (token != null) {
            request.setHeader(HttpHeaders.AUTHORIZATION, "Bearer " + token);
        }
        try {
            return client.execute(request, response -> {
                if (response.getCode() >= HttpStatus.SC_REDIRECTION) {
                    throw parseError(request, response);
                }
                return handler.handleResponse(response);
            });
        } catch (NoHttpResponseException | SocketException | SSLException e) {
            // A coordinator that has stopped has closed the other pooled connections too, and each would cost an
            // attempt.
            if (!isUnreachable(e)) {
                pool.closeIdle(TimeValue.ZERO_MILLISECONDS);
            }
            throw e;
        }
    }

    /** Sends an idempotent request, and repeats it after a connection failure. */
    <T> T sendWithRetries(ClassicHttpRequest request, HttpClientResponseHandler<T> handler) throws IOException {
        for (int attempt = 1; attempt < ATTEMPT_COUNT; attempt++) {
            try {
                return send(request, handler);
            } catch (IOException _) {
                waitBeforeRetry(RETRY_DELAY);
            }
        }
        return send(request, handler);
    }

    static JsonNode readJson(ClassicHttpResponse response) throws IOException {
        return JSON.readTree(response.getEntity().getContent());
    }

    @Override
    public void close() {
        client.close(CloseMode.IMMEDIATE);
    }

    /** Returns whether {@code failure} means that no connection was made, so that nothing was sent. */
    static boolean isUnreachable(IOException failure) {
        return failure instanceof ConnectException
                || failure instanceof ConnectTimeoutException
                || failure instanceof NoRouteToHostException
                || failure instanceof UnknownHostException;
    }

    static void waitBeforeRetry(Duration delay) throws InterruptedIOException {
        try {
            Thread.sleep(delay);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted before retrying a request");
        }
    }

    private static ZaffreException parseError(ClassicHttpRequest request, ClassicHttpResponse response)
            throws IOException {
        String fallbackMessage =
                request.getAuthority() + " answered " + request.getPath() + " with HTTP status " + response.getCode();
        byte[] body = response.getEntity() == null ? new byte[0] : EntityUtils.toByteArray(response.getEntity());
        try {
            JsonNode error = JSON.readTree(body).path("error");
            if (!error.hasNonNull("code")) {
                return new GatewayException(error.path("message").asText(fallbackMessage), null);
            }
            ErrorCode code = Stream.of(ErrorCode.values())
                    .filter(candidate ->
                            candidate.name().equals(error.path("code").asText()))
                    .findFirst()
                    .orElse(ErrorCode.INTERNAL_ERROR);
            return new ZaffreException(code, error.path("message").asText(fallbackMessage));
        } catch (JsonProcessingException e) {
            return new GatewayException(fallbackMessage, e);
        }
    }
}
