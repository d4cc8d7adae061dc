package dev.zaffre.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.LocalDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/** Serves the HTTP API from results in memory, with injectable faults. */
public final class FakeCoordinator implements AutoCloseable {
    /** Values are null, Integer, Long, String, BigDecimal or LocalDateTime. */
    public record Result(List<ResultColumn> columns, List<List<Object>> rows) {}

    public enum FetchFault {
        NOT_READY,
        TRUNCATED_BODY,
        SHORT_PAGE,
        EARLY_END_FLAG
    }

    /** Each fetch takes one. */
    public final Queue<FetchFault> fetchFaults = new ConcurrentLinkedQueue<>();

    public final Queue<String> fetchParameters = new ConcurrentLinkedQueue<>();
    public final Map<String, Result> openQueries = new ConcurrentHashMap<>();

    private final Function<String, Result> engine;
    private final HttpServer server;

    public FakeCoordinator(Function<String, Result> engine) throws IOException {
        this.engine = engine;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1000);
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/v1/queries", this::handleRequest);
        server.start();
    }

    public URI getUrl() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try {
            routeRequest(exchange, exchange.getRequestURI().getPath().split("/", -1));
        } catch (ZaffreException e) {
            Object error = Map.of("code", e.getCode(), "message", e.getMessage());
            sendJson(exchange, e.getCode().getHttpStatus(), Map.of("error", error));
        } finally {
            exchange.close();
        }
    }

    private void routeRequest(HttpExchange exchange, String[] path) throws IOException {
        if (exchange.getRequestMethod().equals("POST")) {
            submitQuery(exchange, Json.TEXT.readValue(exchange.getRequestBody(), QueryRequest.class));
            return;
        }
        Result result = openQueries.get(path[3]);
        if (result == null) {
            throw new ZaffreException(ErrorCode.QUERY_NOT_FOUND, "No such query");
        }
        if (exchange.getRequestMethod().equals("DELETE")) {
            openQueries.remove(path[3]);
            exchange.sendResponseHeaders(204, -1);
        } else if (path.length > 4) {
            sendPage(exchange, result);
        } else {
            Object statistics = Map.of("spooled_after_ms", 3, "released_after_ms", 5);
            sendJson(
                    exchange,
                    200,
                    Map.of("state", "SPOOLED", "row_count", result.rows().size(), "stats", statistics));
        }
    }

    private void submitQuery(HttpExchange exchange, QueryRequest request) throws IOException {
        Result result = engine.apply(request.sql());
        String id = UUID.randomUUID().toString();
        openQueries.put(id, result);
        Map<String, Object> response = new HashMap<>(Map.of("query_id", id, "columns", result.columns()));
        if (request.limit() != null) {
            int end = (int) Math.min(request.limit(), result.rows().size());
            response.put(
                    "page",
                    createJsonPage(
                            result.rows().subList(0, end), end == result.rows().size()));
        }
        sendJson(exchange, 201, response);
    }

    private void sendPage(HttpExchange exchange, Result result) throws IOException {
        String parameters = exchange.getRequestURI().getQuery();
        fetchParameters.add(parameters);
        FetchFault fault = fetchFaults.poll();
        if (fault == FetchFault.NOT_READY) {
            sendJson(exchange, 202, Map.of());
            return;
        }
        int offset = Integer.parseInt(parameters.replaceAll(".*offset=(\\d+).*", "$1"));
        int limit = Integer.parseInt(parameters.replaceAll(".*limit=(\\d+).*", "$1"));
        if (offset > result.rows().size()) {
            throw new ZaffreException(ErrorCode.INVALID_OFFSET, "Past the end");
        }
        int end = Math.min(
                offset + limit - (fault == FetchFault.SHORT_PAGE ? 1 : 0),
                result.rows().size());
        List<List<Object>> rows = result.rows().subList(offset, end);
        boolean isEnd = end == result.rows().size() || fault == FetchFault.EARLY_END_FLAG;
        exchange.getResponseHeaders().add("Zaffre-Row-Count", Integer.toString(rows.size()));
        exchange.getResponseHeaders().add("Zaffre-End-Of-Results", Boolean.toString(isEnd));
        byte[] body = exchange.getRequestHeaders().getFirst("Accept").contains("arrow")
                ? ArrowPages.encodePage(result.columns(), rows)
                : Json.TEXT.writeValueAsString(createJsonPage(rows, isEnd)).getBytes(UTF_8);
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body, 0, fault == FetchFault.TRUNCATED_BODY ? body.length / 2 : body.length);
        exchange.getResponseBody().flush();
    }

    private static Object createJsonPage(List<List<Object>> rows, boolean isEnd) {
        List<List<Object>> jsonRows = rows.stream()
                .map(row -> row.stream()
                        .map(value -> value instanceof BigDecimal || value instanceof LocalDateTime
                                ? value.toString()
                                : value)
                        .toList())
                .toList();
        return Map.of("rows", jsonRows, "end_of_results", isEnd);
    }

    private static void sendJson(HttpExchange exchange, int status, Object value) throws IOException {
        byte[] body = Json.TEXT.writeValueAsBytes(value);
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }
}
