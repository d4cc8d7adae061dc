package dev.zaffre.protocol.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.Authenticator;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.query.PreparedQuery;
import dev.zaffre.coordinator.query.QueryRecord;
import dev.zaffre.coordinator.query.QueryRegistry;
import dev.zaffre.spool.NumberedRows;
import dev.zaffre.spool.Spool;
import dev.zaffre.spool.SpoolUsage;
import dev.zaffre.testing.Polling;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.http.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The API, registry and spool behind a real HTTP server, with {@link FakeQuery} in place of an engine. */
final class ApiHarness implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    record Reply(HttpResponse<byte[]> response) {
        int getStatus() {
            return response.statusCode();
        }

        String getHeader(String name) {
            return response.headers().firstValue(name).orElse(null);
        }

        JsonNode readJson() {
            try {
                return Json.TEXT.readTree(response.body());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        void assertError(ErrorCode code) {
            assertThat(getStatus()).isEqualTo(code.getHttpStatus());
            assertThat(readJson().at("/error/code").asText()).isEqualTo(code.name());
        }

        /** Checks a JSON page of {@link NumberedRows}. */
        void assertPage(long offset, long rowCount, boolean isLast) {
            assertThat(getStatus()).as(() -> new String(response.body(), UTF_8)).isIn(200, 201);
            JsonNode body = readJson();
            JsonNode page = body.has("page") ? body.get("page") : body;
            assertThat(page.get("rows").size()).isEqualTo(rowCount);
            for (int index = 0; index < rowCount; index++) {
                JsonNode row = page.get("rows").get(index);
                long number = offset + index;
                if (row.get(0).asLong() != number || !row.get(1).asText().equals(NumberedRows.getText(number))) {
                    throw new AssertionError("Row " + number + " is " + row);
                }
            }
            assertThat(page.get("next_offset").asLong()).isEqualTo(offset + rowCount);
            assertThat(page.get("end_of_results").asBoolean()).isEqualTo(isLast);
            assertThat(getHeader("Zaffre-Row-Count")).isEqualTo(String.valueOf(rowCount));
            assertThat(getHeader("Zaffre-End-Of-Results")).isEqualTo(String.valueOf(isLast));
        }
    }

    private final Map<String, PreparedQuery> queriesBySql = new ConcurrentHashMap<>();
    private final Metrics metrics = new Metrics();
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Spool spool;
    private final QueryRegistry registry;
    private final QueryApi api;
    private final HttpServer server;

    /** Each of {@code settings} is {@code KEY=VALUE}. */
    ApiHarness(Path directory, String... settings) {
        Map<String, String> values =
                new HashMap<>(Map.of("node.cpu_count", "2", "spool.memory_limit", "256MB", "spool.disk_limit", "1GB"));
        for (String setting : settings) {
            values.put(setting.split("=")[0], setting.split("=")[1]);
        }
        NodeOptions options = TestNodes.createOptions("coordinator", values);
        spool = new Spool(directory, options.configuration(), metrics);
        registry = new QueryRegistry(
                (_, statement, _, _) -> prepareQuery(statement.text()), spool, options.configuration(), metrics);
        api = new QueryApi(new Authenticator(options), registry, options.configuration());
        server = new HttpServer(options, metrics, () -> true, 2, api);
    }

    /** Returns the SQL text that runs {@code query}. */
    String registerQuery(PreparedQuery query) {
        String sql = UUID.randomUUID().toString();
        queriesBySql.put(sql, query);
        return sql;
    }

    /** {@code properties} is JSON text to add to the body, starting with a comma. */
    Reply postQuery(PreparedQuery query, String properties) {
        return send("POST", "", "{\"sql\":\"" + registerQuery(query) + "\"" + properties + "}");
    }

    Reply postWithKey(String sql, String idempotencyKey) {
        return sendAsync(createRequest("")
                        .header("Idempotency-Key", idempotencyKey)
                        .POST(HttpRequest.BodyPublishers.ofString("{\"sql\":\"" + sql + "\"}")))
                .join();
    }

    String submitQuery(PreparedQuery query) {
        return submitQuery(query, "");
    }

    String submitQuery(PreparedQuery query, String properties) {
        Reply reply = postQuery(query, properties);
        assertThat(reply.getStatus()).isEqualTo(201);
        return reply.readJson().get("query_id").asText();
    }

    Reply fetchPage(String queryId, long offset, long limit) {
        return fetchAsync(queryId, "offset=" + offset + "&limit=" + limit).join();
    }

    CompletableFuture<Reply> fetchAsync(String queryId, String parameters) {
        return sendAsync(createRequest("/" + queryId + "/rows?" + parameters));
    }

    Reply fetchArrow(String queryId, long offset, long limit) {
        return fetchAs(ArrowPageEncoder.CONTENT_TYPE, queryId, offset, limit);
    }

    Reply fetchAs(String mediaType, String queryId, long offset, long limit) {
        return sendAsync(createRequest("/" + queryId + "/rows?offset=" + offset + "&limit=" + limit)
                        .header("Accept", mediaType))
                .join();
    }

    /** Reads and checks every page of a result of {@link NumberedRows}. */
    void assertResult(String queryId, long rowCount, long limit) {
        long offset = 0;
        do {
            fetchPage(queryId, offset, limit)
                    .assertPage(offset, Math.min(limit, rowCount - offset), rowCount - offset <= limit);
            offset += Math.min(limit, rowCount);
        } while (offset < rowCount);
    }

    JsonNode fetchStatus(String queryId) {
        return send("GET", "/" + queryId, "").readJson();
    }

    QueryRecord createRecord(String queryId) {
        return registry.getQuery(User.ANONYMOUS, queryId).createRecord("coordinator");
    }

    String fetchState(String queryId) {
        return fetchStatus(queryId).get("state").asText();
    }

    void waitUntilSpooled(String queryId) {
        Polling.waitUntil("the query is spooled", () -> fetchState(queryId).equals("SPOOLED"));
    }

    void deleteQuery(String queryId) {
        assertThat(send("DELETE", "/" + queryId, "").getStatus()).isEqualTo(204);
    }

    Reply send(String method, String path, String body) {
        return sendAsync(createRequest(path).method(method, HttpRequest.BodyPublishers.ofString(body)))
                .join();
    }

    /** Sends a request on a connection of its own with a small receive buffer, and reads nothing. */
    Socket openRequest(String method, String path, String body) throws IOException {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(4096);
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        socket.connect(new InetSocketAddress(getUri().getHost(), getUri().getPort()));
        String request = "%s /v1/queries%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s";
        socket.getOutputStream()
                .write(request.formatted(method, path, body.length(), body).getBytes(UTF_8));
        return socket;
    }

    URI getUri() {
        return URI.create(server.getUrl());
    }

    SpoolUsage getUsage() {
        return spool.getUsage();
    }

    long readMetric(String name) {
        return new String(metrics.formatText(), UTF_8)
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(name.length())))
                .findFirst()
                .orElseThrow();
    }

    void waitUntilEmpty() {
        Polling.waitUntil(
                "the spool is empty",
                () -> getUsage().equals(new SpoolUsage(0, 0, 0)) && readMetric("zaffre_spool_allocated_bytes") == 0);
    }

    void beginShutdown() {
        var _ = registry.beginShutdown();
    }

    /** Stops everything, and checks that no spool space or memory has leaked. */
    @Override
    public void close() {
        client.shutdownNow();
        registry.close();
        waitUntilEmpty();
        server.close();
        api.close();
        spool.close();
    }

    private PreparedQuery prepareQuery(String sql) {
        PreparedQuery query = queriesBySql.remove(sql);
        if (query == null) {
            throw new ZaffreException(ErrorCode.INVALID_SQL, "Cannot parse " + sql);
        }
        return query;
    }

    private HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(URI.create(server.getUrl() + "/v1/queries" + path))
                .timeout(TIMEOUT);
    }

    private CompletableFuture<Reply> sendAsync(HttpRequest.Builder request) {
        return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                .thenApply(Reply::new);
    }
}
