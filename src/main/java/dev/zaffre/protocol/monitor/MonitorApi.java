package dev.zaffre.protocol.monitor;

import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.Authenticator;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.history.SystemTables;
import dev.zaffre.coordinator.query.Query;
import dev.zaffre.coordinator.query.QueryRecord;
import dev.zaffre.coordinator.query.QueryRegistry;
import dev.zaffre.coordinator.query.QueryState;
import dev.zaffre.plan.PlanOutline;
import dev.zaffre.protocol.http.ApiRequests;
import dev.zaffre.transport.http.HttpHandler;
import dev.zaffre.transport.http.HttpResponses;
import dev.zaffre.transport.http.HttpResponses.ErrorDetail;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Serves the coordinator's page and the endpoints that it reads, which docs/operations.md describes. They restart no
 * idle timeout.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class MonitorApi implements HttpHandler {
    private static final int MAX_THREAD_COUNT = 32;
    private static final Pattern PLAN_PATH = Pattern.compile("/v1/queries/(?<id>[^/]+)/plan");

    enum HistoryOrder {
        NEWEST,
        SLOWEST
    }

    record HistoryBody(List<QueryRecord> queries, int matchCount) {}

    record TablesBody(List<SystemTables.TableRow> tables, int matchCount) {}

    record PlanBody(String queryId, String sql, @Nullable ErrorDetail error, PlanOutline plan) {}

    private final Executor executor = BlockingTasks.createBoundedExecutor("monitor", MAX_THREAD_COUNT);
    private final WebPage page = new WebPage();
    private final Authenticator authenticator;
    private final QueryRegistry registry;
    private final Function<User, ClusterSummary> clusterReader;
    private final BiFunction<User, String, List<? extends Record>> relationReader;
    private final HttpHandler nextHandler;

    /** {@code relationReader} returns this coordinator's rows of a system table. {@code nextHandler} gets all other requests. */
    public MonitorApi(
            Authenticator authenticator,
            QueryRegistry registry,
            Function<User, ClusterSummary> clusterReader,
            BiFunction<User, String, List<? extends Record>> relationReader,
            HttpHandler nextHandler) {
        this.relationReader = relationReader;
        this.authenticator = authenticator;
        this.registry = registry;
        this.clusterReader = clusterReader;
        this.nextHandler = nextHandler;
    }

    @Override
    public void handleRequest(FullHttpRequest request, Channel channel) {
        if (!request.method().equals(HttpMethod.GET)) {
            nextHandler.handleRequest(request, channel);
            return;
        }
        QueryStringDecoder uri = new QueryStringDecoder(request.uri());
        FullHttpResponse file = page.findFile(uri.rawPath());
        Function<User, Object> endpoint = findEndpoint(uri);
        if (file != null) {
            channel.writeAndFlush(file);
        } else if (endpoint != null) {
            User user = authenticator.authenticateRequest(request, channel.remoteAddress());
            // An endpoint waits for workers and may sort many queries, so it stays off the event loop. Further requests
            // wait without a thread.
            CompletableFuture.supplyAsync(
                            () -> HttpResponses.createJson(HttpResponseStatus.OK, endpoint.apply(user)), executor)
                    .exceptionally(HttpResponses::createError)
                    .thenAccept(channel::writeAndFlush);
        } else {
            nextHandler.handleRequest(request, channel);
        }
    }

    private @Nullable Function<User, Object> findEndpoint(QueryStringDecoder uri) {
        Matcher planPath = PLAN_PATH.matcher(uri.rawPath());
        if (planPath.matches()) {
            return user -> fetchPlan(registry.inspectQuery(user, planPath.group("id")));
        }
        return switch (uri.rawPath()) {
            case "/v1/cluster" -> clusterReader::apply;
            case "/v1/queries" -> user -> fetchQueries(user, uri);
            case "/v1/history" -> user -> fetchHistory(user, uri);
            case "/v1/tables" -> user -> fetchTables(user, uri);
            default -> null;
        };
    }

    private static PlanBody fetchPlan(Query query) {
        return new PlanBody(
                query.getId(),
                query.getSql(),
                query.getError(),
                query.fetchOutline().join());
    }

    private HistoryBody fetchHistory(User user, QueryStringDecoder uri) {
        Map<String, String> parameters =
                ApiRequests.readParameters(uri, List.of("state", "order", "search", "offset", "limit"));
        QueryRecord.State state = parseConstant(parameters, "state", QueryRecord.State.class);
        Listing listing = Listing.parse(parameters);
        List<QueryRecord> matches = relationReader.apply(user, "queries").stream()
                .map(QueryRecord.class::cast)
                .filter(query -> (state == null || query.state() == state)
                        && listing.matchesQuery(query.queryId(), query.userName(), query.sql()))
                .sorted(Comparator.comparingDouble(
                                parseConstant(parameters, "order", HistoryOrder.class) == HistoryOrder.SLOWEST
                                        ? QueryRecord::elapsedMs
                                        : QueryRecord::submittedAt)
                        .reversed())
                .toList();
        return new HistoryBody(listing.selectPage(matches), matches.size());
    }

    private TablesBody fetchTables(User user, QueryStringDecoder uri) {
        Listing listing = Listing.parse(ApiRequests.readParameters(uri, List.of("search", "offset", "limit")));
        List<SystemTables.TableRow> matches = relationReader.apply(user, "tables").stream()
                .map(SystemTables.TableRow.class::cast)
                .filter(table -> listing.matchesText(table.schemaName() + "." + table.tableName() + " " + table.kind()))
                .sorted(Comparator.comparing(SystemTables.TableRow::schemaName)
                        .thenComparing(SystemTables.TableRow::tableName))
                .toList();
        return new TablesBody(listing.selectPage(matches), matches.size());
    }

    private QueryList fetchQueries(User user, QueryStringDecoder uri) {
        Map<String, String> parameters = ApiRequests.readParameters(uri, List.of("state", "search", "offset", "limit"));
        return QueryList.fetch(
                registry.listQueries(user),
                parseConstant(parameters, "state", QueryState.class),
                Listing.parse(parameters));
    }

    private static <T extends Enum<T>> @Nullable T parseConstant(
            Map<String, String> parameters, String name, Class<T> type) {
        String text = parameters.get(name);
        try {
            return text == null ? null : Enum.valueOf(type, text);
        } catch (IllegalArgumentException _) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST, name + " is '" + text + "', expected one of " + EnumSet.allOf(type));
        }
    }
}
