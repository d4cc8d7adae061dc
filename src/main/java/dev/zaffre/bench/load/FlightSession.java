package dev.zaffre.bench.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.history.Protocol;
import dev.zaffre.bench.history.Request.Response;
import dev.zaffre.bench.history.Request.Rows;
import dev.zaffre.bench.load.FlightTargets.Coordinator;
import dev.zaffre.client.QueryStatus;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.CallOptions;
import org.apache.arrow.flight.CancelFlightInfoRequest;
import org.apache.arrow.flight.ErrorFlightMetadata;
import org.apache.arrow.flight.FlightInfo;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.flight.sql.FlightSqlUtils;
import org.apache.arrow.flight.sql.impl.FlightSql.TicketStatementQuery;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.util.AutoCloseables;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * One Flight SQL query, on a connection of its own. A page is a record batch; the session reads one batch ahead to
 * learn whether it is the last. Flight SQL has no status, so that comes from the HTTP API.
 */
final class FlightSession implements QuerySession {
    private static final BufferAllocator ALLOCATOR = new RootAllocator();

    private final ZaffreClient httpClient;
    private final FlightTargets targets;
    private final Submission submission;
    private final Duration timeout;

    private @Nullable OpenQuery query;
    private @Nullable FlightStream stream;
    private @Nullable Digest nextBatch;

    private record OpenQuery(Admission admission, FlightSqlClient client, CallOption headers, FlightInfo info) {}

    private interface FlightCall<T> {
        T send() throws Exception;
    }

    FlightSession(ZaffreClient httpClient, FlightTargets targets, Submission submission, Duration timeout) {
        this.httpClient = httpClient;
        this.targets = targets;
        this.submission = submission;
        this.timeout = timeout;
    }

    @Override
    public Protocol getProtocol() {
        return Protocol.FLIGHT;
    }

    @Override
    public Admission submitQuery(ReadPlan plan) throws IOException {
        List<Coordinator> coordinators = new ArrayList<>(targets.coordinators());
        Collections.shuffle(coordinators);
        ZaffreException refusal = null;
        IOException connectionFailure = null;
        for (Coordinator coordinator : coordinators) {
            try {
                query = sendCall(() -> openQuery(coordinator, plan.pageSize()));
                return query.admission();
            } catch (ZaffreException e) {
                if (e.getCode() != ErrorCode.BUSY) {
                    throw e;
                }
                refusal = e;
            } catch (IOException e) {
                connectionFailure = e;
            }
        }
        if (refusal != null) {
            throw refusal;
        }
        throw requireNonNull(connectionFailure);
    }

    @Override
    public Response fetchPage(ReadPlan plan, long offset, long limit) throws IOException {
        if (stream == null) {
            stream = openStream();
            nextBatch = readBatch(stream, 0);
        }
        Digest batch = nextBatch;
        if (batch == null) {
            return new Rows(0, true, Digest.EMPTY);
        }
        nextBatch = readBatch(stream, offset + batch.rowCount());
        return new Rows(batch.rowCount(), nextBatch == null, batch);
    }

    @Override
    public Optional<List<List<String>>> fetchValues(long limit) throws IOException {
        stream = openStream();
        List<List<String>> rows = new ArrayList<>();
        while (awaitBatch(stream)) {
            VectorSchemaRoot batch = stream.getRoot();
            IntStream.range(0, batch.getRowCount())
                    .mapToObj(row -> batch.getFieldVectors().stream()
                            .map(vector -> String.valueOf(vector.getObject(row)))
                            .toList())
                    .forEach(rows::add);
        }
        return Optional.of(rows);
    }

    @Override
    public QueryStatus fetchStatus() throws IOException {
        Admission admission = requireNonNull(query).admission();
        return httpClient.fetchStatus(admission.coordinatorUrl(), admission.queryId());
    }

    @Override
    public void deleteQuery() throws IOException {
        OpenQuery open = requireNonNull(query);
        sendCall(() -> {
            try (FlightSqlClient client = open.client()) {
                if (stream == null) {
                    client.cancelFlightInfo(new CancelFlightInfoRequest(open.info()), open.headers(), createTimeout());
                } else {
                    stream.close();
                }
            }
            return open;
        });
    }

    private OpenQuery openQuery(Coordinator coordinator, long batchRowCount) throws Exception {
        FlightSqlClient client = FlightConnections.openClient(coordinator.flightUrl(), targets.security(), ALLOCATOR);
        CallOption headers = FlightConnections.createHeaders(targets.security(), batchRowCount);
        try {
            FlightInfo info = client.execute(submission.sql(), headers, createTimeout());
            String queryId = FlightSqlUtils.unpackAndParseOrThrow(
                            getTicket(info).getBytes(), TicketStatementQuery.class)
                    .getStatementHandle()
                    .toStringUtf8();
            return new OpenQuery(new Admission(coordinator.httpUrl().resolve("/"), queryId), client, headers, info);
        } catch (RuntimeException e) {
            // Closing waits for this process's event loops, which on busy cores would add seconds to the query's
            // recorded wait.
            BlockingTasks.start(() -> AutoCloseables.closeNoChecked(client));
            throw e;
        }
    }

    private FlightStream openStream() {
        OpenQuery open = requireNonNull(query);
        return open.client().getStream(getTicket(open.info()), open.headers());
    }

    /** Returns null at the end of the stream. */
    private @Nullable Digest readBatch(FlightStream source, long offset) throws IOException {
        return awaitBatch(source) ? submission.getDigestMode().digestBatch(source.getRoot(), offset) : null;
    }

    /** Returns false at the end of the stream. Cancels the stream if no batch arrives within the timeout. */
    private boolean awaitBatch(FlightStream source) throws IOException {
        CompletableFuture<@Nullable Void> arrival = new CompletableFuture<>();
        var _ = arrival.orTimeout(timeout.toMillis(), MILLISECONDS).exceptionally(failure -> {
            source.cancel("No batch arrived within " + timeout, failure);
            return null;
        });
        try {
            return sendCall(source::next);
        } finally {
            arrival.complete(null);
        }
    }

    private CallOption createTimeout() {
        return CallOptions.timeout(timeout.toMillis(), MILLISECONDS);
    }

    private static Ticket getTicket(FlightInfo info) {
        return info.getEndpoints().getFirst().getTicket();
    }

    /** A failure without the coordinator's error code is one of the connection, unless it tells the client not to retry. */
    private static <T> T sendCall(FlightCall<T> call) throws IOException {
        try {
            return call.send();
        } catch (FlightRuntimeException e) {
            ErrorFlightMetadata trailers = e.status().metadata();
            if (trailers != null && trailers.containsKey("zaffre-error-code")) {
                throw new ZaffreException(
                        ErrorCode.valueOf(trailers.get("zaffre-error-code")),
                        e.status().description(),
                        e);
            }
            String message = e.status().code() + ": " + e.status().description();
            if (e.status().code() == FlightStatusCode.CANCELLED) {
                throw new ZaffreException(ErrorCode.CANCELLED, message, e);
            }
            throw new IOException(message, e);
        } catch (RuntimeException e) {
            throw e;
        } catch (Exception e) {
            throw new IOException(e);
        }
    }
}
