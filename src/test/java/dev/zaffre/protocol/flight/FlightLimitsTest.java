package dev.zaffre.protocol.flight;

import static dev.zaffre.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.linesOf;

import com.google.common.io.Closer;
import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.NodeEndpoints;
import dev.zaffre.testing.TestCluster;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandPreparedStatementQuery;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandStatementQuery;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uses gRPC's own client with a small flow-control window, so that an unread batch stays in the coordinator. */
@Timeout(120)
@Tag("slow")
class FlightLimitsTest {
    private static final int ROW_COUNT = 2_000;
    /** 4 MB. */
    private static final String QUERY = "SELECT id, repeat('x', 2000) FROM items";

    @TempDir
    Path directory;

    private TestCluster cluster;
    private ManagedChannel channel;

    @AfterEach
    void stopCluster() {
        channel.shutdownNow();
        cluster.close();
    }

    @Test
    void shutdownWaitsUntilTheLastBatchIsSent() {
        startCluster(Map.of());
        Iterator<Flight.FlightData> stream = openSingleBatchStream();
        waitUntil("the batch is encoded", () -> cluster.sumMetric("zaffre_spool_allocated_bytes") > 4_000_000);

        CompletableFuture<?> shutdown = cluster.getNode(TestCluster.COORDINATOR).beginShutdown();

        assertThat(shutdown).failsWithin(Duration.ofSeconds(1));
        assertThat(cluster.sumMetric("zaffre_open_queries")).isOne();
        assertThat(countRows(stream)).isEqualTo(ROW_COUNT);
        assertThat(shutdown).succeedsWithin(Duration.ofSeconds(60));
    }

    @Test
    void anUnreadStreamExpiresAndFreesItsBatch() {
        startCluster(Map.of("query.idle_timeout", "5s"));
        Iterator<Flight.FlightData> stream = openSingleBatchStream();

        waitUntil("the query has expired", () -> cluster.sumMetric("zaffre_open_queries") == 0);

        waitUntil("the batch is freed", () -> cluster.sumMetric("zaffre_spool_allocated_bytes") == 0);
        assertThatThrownBy(() -> countRows(stream)).isInstanceOf(StatusRuntimeException.class);
    }

    @Test
    void unreadStreamsHoldBoundedMemoryAndBlockNoOtherStream() {
        startCluster(Map.of("node.memory", "512MB"));
        List<Iterator<Flight.FlightData>> streams = new ArrayList<>();
        while (streams.size() < 100) {
            streams.add(openSingleBatchStream());
            waitUntil(
                    "the query is spooled",
                    () -> !NodeEndpoints.fetchText(cluster.getUrl() + "/v1/queries?state=RUNNING")
                            .contains("query_id"));
        }
        // These take the rest of the quota, so the next stream gets small batches.
        while (streams.size() < 110) {
            streams.add(FlightServiceGrpc.newBlockingStub(channel).doGet(submitQuery()));
        }

        assertThat(countRows(FlightServiceGrpc.newBlockingStub(channel).doGet(submitQuery())))
                .isEqualTo(ROW_COUNT);
        assertThat(cluster.sumMetric("zaffre_spool_allocated_bytes")).isLessThan(256 << 20);
        assertThat(countRows(streams.getFirst())).isEqualTo(ROW_COUNT);

        channel.shutdownNow();
        channel = openChannel();
        assertThat(countRows(openSingleBatchStream())).isEqualTo(ROW_COUNT);
    }

    @Test
    void openUploadsBeyondTheHeapLimitAreBusy() {
        startCluster(Map.of("query.heap_limit", "32MB"));
        CommandPreparedStatementQuery command = CommandPreparedStatementQuery.newBuilder()
                .setPreparedStatementHandle(
                        StatementHandles.encodeHandle(new SqlStatement("SELECT ?"), Set.of(), Set.of()))
                .build();
        Flight.FlightData message = Flight.FlightData.newBuilder()
                .setFlightDescriptor(createDescriptor(Any.pack(command)))
                .setDataBody(ByteString.copyFrom(new byte[1 << 20]))
                .build();
        Queue<Status> statuses = new ConcurrentLinkedQueue<>();

        for (int index = 0; index < 20; index++) {
            startUpload(channel, statuses).sendMessage(message);
        }

        waitUntil("most uploads are refused", () -> statuses.size() >= 12);
        assertThat(statuses)
                .allSatisfy(
                        status -> assertThat(status.toString()).contains("UNAVAILABLE", "BUSY", "query.heap_limit"));
        assertThat(countRows(openSingleBatchStream())).isEqualTo(ROW_COUNT);
        channel.shutdownNow();
        waitUntil("the heap is released", () -> cluster.sumMetric("zaffre_query_heap_bytes") == 0);
    }

    @Test
    void theConnectionLimitClosesSilentConnectionsAndKeepsAStalledStream() throws IOException {
        startCluster(Map.of("http.max_connections", "20"));
        Iterator<Flight.FlightData> stream = openSingleBatchStream();
        try (Closer sockets = Closer.create()) {
            for (int index = 0; index < 60; index++) {
                // The server's settings show that it has accepted the connection.
                assertThat(sockets.register(openSocket()).getInputStream().read())
                        .isZero();
            }

            assertThat(cluster.sumMetric("zaffre_http_evictions_total")).isGreaterThanOrEqualTo(40);
            assertThat(countRows(stream)).isEqualTo(ROW_COUNT);
        }
    }

    @Test
    void theServerAcceptsPingsAndProbesItsClients() throws Exception {
        startCluster(Map.of());
        try (Socket socket = openSocket()) {
            socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0".getBytes(UTF_8));
            for (int index = 0; index < 6; index++) {
                exchangePing(socket);
                Thread.sleep(150);
            }

            // Timer 02 is TCP keepalive. Its remaining time, in hundredths of a second, is below 0x1000.
            String pattern =
                    ".*:%04X \\w+:%04X 01 \\S+ 02:00000\\w{3} .*".formatted(socket.getPort(), socket.getLocalPort());
            waitUntil(
                    "a TCP probe is scheduled",
                    () -> readTcpSockets().stream().anyMatch(line -> line.matches(pattern)));
        }
    }

    @Test
    void callsBeyondTheLimitOfAllConnectionsAreBusy() {
        startCluster(Map.of("http.max_connections", "2048"));
        ManagedChannel otherChannel = openChannel();
        Queue<Status> statuses = new ConcurrentLinkedQueue<>();
        try {
            for (int index = 0; index < 2000; index++) {
                var _ = startUpload(index % 2 == 0 ? channel : otherChannel, statuses);
            }

            waitUntil("a call is refused", () -> !statuses.isEmpty());
            assertThat(statuses.element().getDescription()).contains("BUSY", "2048 open Flight calls");
        } finally {
            otherChannel.shutdownNow();
        }
    }

    /** Starts a DoPut call, whose final status is added to {@code statuses}. */
    private static ClientCall<Flight.FlightData, Flight.PutResult> startUpload(
            ManagedChannel channel, Queue<Status> statuses) {
        ClientCall<Flight.FlightData, Flight.PutResult> call =
                channel.newCall(FlightServiceGrpc.getDoPutMethod(), CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        statuses.add(status);
                    }
                },
                new Metadata());
        return call;
    }

    private static List<String> readTcpSockets() {
        List<String> lines = new ArrayList<>();
        for (Path file : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            if (Files.exists(file)) {
                lines.addAll(linesOf(file));
            }
        }
        return lines;
    }

    /** Reads HTTP/2 frames up to the response, whose type is PING (6), and fails at a GOAWAY (7). */
    private static void exchangePing(Socket socket) throws IOException {
        socket.getOutputStream().write(HexFormat.of().parseHex("000008060000000000" + "00".repeat(8)));
        DataInputStream input = new DataInputStream(socket.getInputStream());
        int lengthAndType;
        do {
            lengthAndType = input.readInt();
            input.skipNBytes(5L + (lengthAndType >>> 8));
            assertThat(lengthAndType & 0xff).isNotEqualTo(7);
        } while ((lengthAndType & 0xff) != 6);
    }

    private void startCluster(Map<String, String> settings) {
        DuckDb.writeParquet(
                directory.resolve("data/items/0.parquet"), "SELECT range AS id FROM range(" + ROW_COUNT + ")");
        cluster = TestCluster.start(directory.resolve("data"), directory.resolve("state"), 1, List.of(), settings);
        channel = openChannel();
    }

    private ManagedChannel openChannel() {
        return NettyChannelBuilder.forTarget(URI.create(cluster.getFlightUrl()).getAuthority())
                .usePlaintext()
                .flowControlWindow(64 << 10)
                .maxInboundMessageSize(Integer.MAX_VALUE)
                .build();
    }

    private Socket openSocket() throws IOException {
        URI url = URI.create(cluster.getFlightUrl());
        return new Socket(url.getHost(), url.getPort());
    }

    private Flight.Ticket submitQuery() {
        Any command =
                Any.pack(CommandStatementQuery.newBuilder().setQuery(QUERY).build());
        return FlightServiceGrpc.newBlockingStub(channel)
                .getFlightInfo(createDescriptor(command))
                .getEndpoint(0)
                .getTicket();
    }

    /** Returns once the schema has arrived. */
    private Iterator<Flight.FlightData> openSingleBatchStream() {
        Metadata headers = new Metadata();
        headers.put(
                Metadata.Key.of(ResultSender.BATCH_ROWS_HEADER, Metadata.ASCII_STRING_MARSHALLER),
                String.valueOf(ROW_COUNT));
        Iterator<Flight.FlightData> stream = FlightServiceGrpc.newBlockingStub(channel)
                .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
                .doGet(submitQuery());
        assertThat(stream).hasNext();
        return stream;
    }

    private static Flight.FlightDescriptor createDescriptor(Any command) {
        return Flight.FlightDescriptor.newBuilder()
                .setType(Flight.FlightDescriptor.DescriptorType.CMD)
                .setCmd(command.toByteString())
                .build();
    }

    private static long countRows(Iterator<Flight.FlightData> stream) {
        long rowCount = 0;
        while (stream.hasNext()) {
            Message message =
                    Message.getRootAsMessage(stream.next().getDataHeader().asReadOnlyByteBuffer());
            if (message.headerType() == MessageHeader.RecordBatch) {
                rowCount += ((RecordBatch) message.header(new RecordBatch())).length();
            }
        }
        return rowCount;
    }
}
