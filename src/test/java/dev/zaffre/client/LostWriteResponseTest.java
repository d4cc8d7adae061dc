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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A proxy replaces or truncates the responses to a write that its coordinator may have committed. */
class LostWriteResponseTest {
    private static final QueryRequest WRITE = QueryRequest.of("INSERT INTO t VALUES (1)");

    private interface ClientAction {
        void run(ZaffreClient client) throws IOException;
    }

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

    @Test
    void aFetchOfASubmittedWriteReportsItsLossAsUnknown() throws IOException {
        runWithResponses(
                502,
                "Bad Gateway",
                client -> assertFailure(
                        ErrorCode.COMMIT_UNKNOWN,
                        () -> client.submit(WRITE)
                                .fetchPage(
                                        new FetchRequest(0, 1, 0, FetchRequest.MAXIMUM_WAIT), new JsonRowsDecoder())));
    }

    @Test
    void aFailedDeletionDoesNotHideTheCommit() throws IOException {
        runWithResponses(200, "{\"rows\": [[1]]}", client -> {
            try (var reader = client.readResult(WRITE, new JsonRowsDecoder())) {
                assertThat(reader.readPage().isEndOfResults()).isTrue();
            }
        });
    }

    @Test
    void aClosedReaderAsksForTheOutcomeOfItsWrite() throws IOException {
        runWithResponses(500, "{\"error\": {\"code\": \"COMMIT_UNKNOWN\"}}", client -> {
            var reader = client.readResult(WRITE, new JsonRowsDecoder());
            reader.close();
            assertFailure(ErrorCode.COMMIT_UNKNOWN, reader::readPage);
        });
    }

    /** The submission succeeds. The proxy answers a deletion with 502 after a successful fetch. */
    private static void runWithResponses(int fetchStatus, String fetchBody, ClientAction action) throws IOException {
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", exchange -> {
            exchange.getResponseHeaders().add("Zaffre-Row-Count", "1");
            exchange.getResponseHeaders().add("Zaffre-End-Of-Results", "true");
            switch (exchange.getRequestMethod()) {
                case "POST" -> sendResponse(exchange, 201, "{\"query_id\": \"1\"}");
                case "GET" -> sendResponse(exchange, fetchStatus, fetchBody);
                default -> sendResponse(exchange, fetchStatus == 200 ? 502 : 200, "");
            }
        });
        proxy.start();
        try (ZaffreClient client = new ZaffreClient(
                List.of(URI.create("http://127.0.0.1:" + proxy.getAddress().getPort())))) {
            action.run(client);
        } finally {
            proxy.stop(0);
        }
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
