package dev.zaffre.client;

import static dev.zaffre.testing.QueryRows.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.zaffre.common.ErrorCode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A proxy replaces or truncates the responses to a write that its coordinator may have committed. */
class LostWriteResponseTest {
    /** Every fetch gets the status 502. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            201 | ''
            502 | <html>Bad Gateway</html>
            504 | {"message": "Endpoint request timed out"}
            201 | {"query_id": "1", "columns": []}
            """)
    void theWriteIsSubmittedOnceAndReportedAsUnknown(int submissionStatus, String submissionBody) throws IOException {
        AtomicInteger submissionCount = new AtomicInteger();
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", exchange -> {
            if (exchange.getRequestMethod().equals("POST")) {
                submissionCount.incrementAndGet();
                sendResponse(exchange, submissionStatus, submissionBody);
            } else {
                sendResponse(exchange, 502, "Bad Gateway");
            }
        });
        proxy.start();
        URI url = URI.create("http://127.0.0.1:" + proxy.getAddress().getPort());
        try (ZaffreClient client = new ZaffreClient(List.of(url, url))) {
            assertFailure(
                    ErrorCode.COMMIT_UNKNOWN,
                    () -> client.readResult(QueryRequest.of("INSERT INTO t VALUES (1)"), new JsonRowsDecoder())
                            .readPage());
        } finally {
            proxy.stop(0);
        }
        assertThat(submissionCount).hasValue(1);
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
