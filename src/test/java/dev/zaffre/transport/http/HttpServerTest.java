package dev.zaffre.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.testing.Polling;
import dev.zaffre.transport.TestNodes;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HttpServerTest {
    private static final String LAST_REQUEST = "GET /health HTTP/1.1\r\nConnection: close\r\n\r\n";

    private final Metrics metrics = new Metrics();
    private final AtomicBoolean isReady = new AtomicBoolean(true);
    private final HttpServer server = new HttpServer(
            TestNodes.createOptions("node", Map.of("http.max_connections", "8", "http.buffer_limit", "1MB")),
            metrics,
            isReady::get,
            1,
            HttpServerTest::handleRequest);

    @AfterEach
    void closeServer() {
        server.close();
    }

    @Test
    void servesMetricsAndHealthOnOneConnection() throws IOException {
        metrics.registerGauge("zaffre_test_bytes", "Test.", () -> 7);
        isReady.set(false);
        assertThat(exchange("GET /metrics?x=1 HTTP/1.1\r\n\r\n" + LAST_REQUEST))
                .containsSubsequence("200 OK", "zaffre_test_bytes 7", "503 Service Unavailable");
    }

    @Test
    void isLiveWhileItIsNotReady() throws IOException {
        isReady.set(false);
        assertThat(exchange("GET /health/live HTTP/1.1\r\n\r\nGET /health/ready HTTP/1.1\r\nConnection: close\r\n\r\n"))
                .containsSubsequence("200 OK", "503 Service Unavailable");
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        assertThat(exchange("GET /delayed HTTP/1.1\r\n\r\n".repeat(20) + LAST_REQUEST))
                .containsSubsequence("[\"/delayed\"]", "[\"/delayed\"]")
                .endsWith("{\"ready\":true}");
    }

    @Test
    void sendsAHandlerErrorAsJson() throws IOException {
        assertThat(exchange("GET /busy HTTP/1.1\r\n\r\n" + LAST_REQUEST))
                .containsSubsequence(
                        "503",
                        "retry-after: 1",
                        "{\"error\":{\"code\":\"BUSY\",\"message\":\"full\",\"retryable\":true}}",
                        "200 OK");
    }

    @Test
    void refusesAnOversizedBodyAndKeepsTheConnection() throws IOException {
        int length = HttpServer.MAX_REQUEST_BYTE_COUNT + 1;
        assertThat(exchange("POST /delayed HTTP/1.1\r\nContent-Length: " + length + "\r\n\r\n" + "x".repeat(length)
                        + LAST_REQUEST))
                .containsSubsequence("413", "INVALID_REQUEST", "200 OK");
    }

    @Test
    void refusesAnOversizedBodyBeforeItIsSent() throws IOException {
        assertThat(exchange("POST /delayed HTTP/1.1\r\nContent-Length: 999999999\r\nExpect: 100-continue\r\n\r\n"))
                .containsSubsequence("413", "INVALID_REQUEST");
    }

    @Test
    void theRefusalOfABodyFollowsTheResponseToAnEarlierRequest() throws IOException {
        assertThat(exchange("GET /delayed HTTP/1.1\r\n\r\n"
                        + "POST / HTTP/1.1\r\nContent-Length: 999999999\r\nExpect: 100-continue\r\n\r\n"))
                .startsWith("HTTP/1.1 200")
                .containsSubsequence("/delayed", "413");
    }

    @Test
    void noInterimResponsePrecedesTheResponseToAnEarlierRequest() throws IOException {
        assertThat(exchange("GET /first HTTP/1.1\r\n\r\n"
                        + "POST /second HTTP/1.1\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\nx" + LAST_REQUEST))
                .startsWith("HTTP/1.1 200")
                .containsSubsequence("/first", "/second");
    }

    @Test
    void answersHeadOfHealthWithoutABody() throws IOException {
        isReady.set(false);
        assertThat(exchange("HEAD /health/live HTTP/1.1\r\n\r\n" + LAST_REQUEST.replace("GET", "HEAD")))
                .containsSubsequence("200 OK", "503 Service Unavailable")
                .doesNotContain("{");
    }

    @Test
    void idleConnectionsAreClosedForNewOnes() throws IOException {
        try (Closer sockets = Closer.create()) {
            for (int index = 0; index < 20; index++) {
                sockets.register(openConnection(""));
            }
            assertThat(exchange(LAST_REQUEST)).contains("200 OK");
            assertThat(new String(metrics.formatText(), UTF_8)).contains("zaffre_http_evictions_total 13");
        }
    }

    @Test
    void incompleteBodiesMakeLargeRequestsBusyAndNotSmallOnes() throws IOException {
        String header = "POST /large HTTP/1.1\r\nContent-Length: 400000\r\n\r\n";
        try (Socket _ = openConnection(header + "x".repeat(300_000));
                Socket _ = openConnection(header + "x".repeat(300_000))) {
            waitForBufferedBytes(600_000);
            assertThat(exchange(header + "x".repeat(400_000) + LAST_REQUEST))
                    .containsSubsequence("503", "http.buffer_limit", "200 OK");
        }
        waitForBufferedBytes(0);
        assertThat(exchange(header + "x".repeat(400_000) + LAST_REQUEST)).contains("/large");
    }

    @Test
    void aStalledConnectionIsClosedAtTheBufferLimit() throws IOException {
        String partialRequest = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nfffff\r\n" + "x".repeat(400_000);
        try (Socket _ = openConnection(partialRequest);
                Socket _ = openConnection(partialRequest)) {
            waitForBufferedBytes(800_000);
            try (Socket _ = openConnection(partialRequest + "x")) {
                waitForBufferedBytes(800_001);
            }
        }
    }

    @Test
    void refusesAMalformedRequest() throws IOException {
        assertThat(exchange("not http\r\n\r\n")).containsSubsequence("400", "INVALID_REQUEST");
    }

    @Test
    void refusesAnOversizedRequestLineOrHeader() throws IOException {
        assertThat(exchange("GET /" + "x".repeat(4096) + " HTTP/1.1\r\n\r\n")).containsSubsequence("400", "4096 bytes");
        assertThat(exchange("GET / HTTP/1.1\r\nX: " + "x".repeat(8192) + "\r\n\r\n"))
                .containsSubsequence("400", "8192 bytes");
    }

    private static void handleRequest(FullHttpRequest request, Channel channel) {
        String uri = request.uri();
        if (uri.equals("/busy")) {
            throw new ZaffreException(ErrorCode.BUSY, "full");
        }
        Runnable respond = () -> channel.writeAndFlush(HttpResponses.createJson(HttpResponseStatus.OK, List.of(uri)));
        channel.eventLoop().schedule(respond, 5, TimeUnit.MILLISECONDS);
    }

    private void waitForBufferedBytes(long byteCount) {
        String line = "zaffre_http_buffered_bytes " + byteCount;
        Polling.waitUntil(line, () -> new String(metrics.formatText(), UTF_8).contains(line));
    }

    private Socket openConnection(String requests) throws IOException {
        URI url = URI.create(server.getUrl());
        Socket socket = new Socket(url.getHost(), url.getPort());
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(requests.getBytes(UTF_8));
        return socket;
    }

    /** Returns everything that the server sends until it closes the connection. */
    private String exchange(String requests) throws IOException {
        try (Socket socket = openConnection(requests)) {
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
