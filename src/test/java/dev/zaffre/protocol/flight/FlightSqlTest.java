package dev.zaffre.protocol.flight;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.testing.Fuzzer;
import dev.zaffre.testing.TestCluster;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.arrow.flight.CallOption;
import org.apache.arrow.flight.CancelFlightInfoRequest;
import org.apache.arrow.flight.CancelStatus;
import org.apache.arrow.flight.FlightCallHeaders;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightConstants;
import org.apache.arrow.flight.FlightInfo;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.HeaderCallOption;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.impl.FlightServiceGrpc;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.flight.sql.impl.FlightSql.SqlInfo;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.util.Text;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams with Arrow's own client. The spool is small, so a large query runs until its client has read most of it. */
@Timeout(120)
@Tag("slow")
class FlightSqlTest {
    private static final int SALE_COUNT = 200_000;
    private static final int MAX_OPEN_COUNT = 4;
    /** About 400 MB, which is far more than the spool and the sockets hold. */
    private static final String LARGE_QUERY = "SELECT sale_id, repeat(sale_id::text, 400) FROM sales";

    private static TestCluster cluster;
    private static BufferAllocator allocator;

    private FlightSqlClient client;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory) throws IOException {
        new DatasetGenerator(new DatasetSpec(5, SALE_COUNT, 1_000, 1_000), Shard.WHOLE).generate(dataDirectory, 2);
        Map<String, String> settings = Map.of(
                "spool.memory_limit",
                "32MB",
                "spool.disk_limit",
                "32MB",
                // Streams exceed their budget, and so free and read again their decoded rows.
                "http.buffer_limit",
                "2MB",
                "query.max_open_count",
                String.valueOf(MAX_OPEN_COUNT));
        cluster = TestCluster.start(dataDirectory, stateDirectory, 2, List.of(), settings);
        allocator = new RootAllocator();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void connect() {
        client = new FlightSqlClient(FlightClient.builder(allocator, new Location(URI.create(cluster.getFlightUrl())))
                .build());
    }

    @AfterEach
    void checkThatEverythingIsReleased() throws Exception {
        client.close();
        waitUntil("no query is open", () -> cluster.sumMetric("zaffre_open_queries") == 0);
        waitUntil("the spool is empty", () -> cluster.sumMetric("zaffre_spool_allocated_bytes") == 0);
    }

    @ParameterizedTest
    @CsvSource({"1, 50", "777, 200000", "5000, 200000", "70000, 200000", "999999999, 200000"})
    void batchesHaveExactlyTheRequestedRows(int batchRowCount, int rowCount) throws Exception {
        String sql = "SELECT sale_id, nullif(channel || sale_id::text, 'web7'), amount FROM sales ORDER BY 1 LIMIT "
                + rowCount;
        List<Integer> batchSizes = new ArrayList<>();

        List<List<Object>> rows = readRows(client.execute(sql), batchSizes, requestBatchRows("" + batchRowCount));

        assertThat(batchSizes.subList(0, batchSizes.size() - 1)).allMatch(size -> size == batchRowCount);
        assertThat(batchSizes.getLast()).isBetween(1, batchRowCount);
        assertThat(rows).hasSize(rowCount).isEqualTo(readRows(client.execute(sql)));
        long firstId = (Long) rows.getFirst().getFirst();
        assertThat(rows.stream().map(List::getFirst).toList())
                .isEqualTo(LongStream.range(firstId, firstId + rowCount).boxed().toList());
    }

    @Test
    void anEmptyResultHasItsSchema() throws Exception {
        try (FlightStream stream = openStream(client.execute("SELECT sale_id FROM sales WHERE quantity < 0"))) {
            assertThat(stream.getSchema().findField("sale_id")).isNotNull();
            assertThat(stream.next()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "-1", "ten", "1000000000"})
    void anInvalidBatchSizeIsRefused(String text) {
        assertFailure(
                FlightStatusCode.INVALID_ARGUMENT,
                ErrorCode.INVALID_REQUEST,
                () -> client.execute("SELECT 1", requestBatchRows(text)));
    }

    @Test
    void aBatchBeyondTheMemoryLimitFails() {
        FlightInfo info = client.execute("SELECT repeat('x', 1000) FROM sales");

        assertFailure(
                FlightStatusCode.RESOURCE_EXHAUSTED,
                ErrorCode.PAGE_TOO_LARGE,
                () -> readRows(info, new ArrayList<>(), requestBatchRows("40000")));
    }

    @Test
    void errorsKeepTheirCodeAndMessage() {
        assertThatThrownBy(() -> client.execute("SELECT missing FROM sales"))
                .hasMessageStartingWith("INVALID_SQL: At line 1, column 8: Column 'missing' not found");
        assertFailure(FlightStatusCode.INVALID_ARGUMENT, ErrorCode.INVALID_SQL, () -> client.prepare("SELECT ? +"));
        assertFailure(
                FlightStatusCode.UNIMPLEMENTED,
                ErrorCode.UNSUPPORTED,
                () -> client.execute("CREATE TABLE keyed (id int PRIMARY KEY)"));
        assertFailure(
                FlightStatusCode.INVALID_ARGUMENT,
                ErrorCode.INVALID_SQL,
                () -> client.execute("SELECT 1 = '" + "語".repeat(20_000) + "'"));
    }

    @Test
    void aRefusedQueryIsUnavailable() {
        List<FlightInfo> openQueries = new ArrayList<>();
        while (openQueries.size() < MAX_OPEN_COUNT) {
            openQueries.add(client.execute("SELECT 1"));
        }

        assertFailure(FlightStatusCode.UNAVAILABLE, ErrorCode.BUSY, () -> client.execute("SELECT 1"));
        openQueries.forEach(info -> client.cancelFlightInfo(new CancelFlightInfoRequest(info)));
    }

    @Test
    void aFailureDuringExecutionIsNotTheEndOfTheStream() {
        FlightInfo info = client.execute(
                "SELECT repeat(sale_id::text, 400), 1 / (sale_id - (SELECT max(sale_id) FROM sales)) FROM sales");

        assertFailure(FlightStatusCode.INVALID_ARGUMENT, ErrorCode.ARITHMETIC_ERROR, () -> countRows(openStream(info)));
    }

    @Test
    void aClientThatPausesHoldsBackTheQueryAndLosesNoRows() throws Exception {
        FlightStream stream = openStream(client.execute(LARGE_QUERY));
        waitUntil("the spool fills up", () -> cluster.sumMetric("zaffre_spool_disk_bytes") > 8 << 20);

        assertThat(cluster.sumMetric("zaffre_spool_allocated_bytes")).isLessThan(64 << 20);
        assertThat(countRows(stream)).isEqualTo(SALE_COUNT);
    }

    @Test
    void cancellationFailsAnOpenStream() throws Exception {
        FlightInfo info = client.execute(LARGE_QUERY);
        FlightStream stream = openStream(info);
        assertThat(stream.next()).isTrue();

        assertThat(client.cancelFlightInfo(new CancelFlightInfoRequest(info)).getStatus())
                .isEqualTo(CancelStatus.CANCELLED);

        assertFailure(FlightStatusCode.CANCELLED, ErrorCode.CANCELLED, () -> countRows(stream));
    }

    @Test
    void aCancelledStreamDeletesItsQuery() throws Exception {
        try (FlightStream stream = openStream(client.execute(LARGE_QUERY))) {
            assertThat(stream.next()).isTrue();
            stream.cancel("The test has read enough", null);

            waitUntil("the query is deleted", () -> cluster.sumMetric("zaffre_open_queries") == 0);
        }
    }

    @Test
    void aSecondStreamOfATicketLeavesTheFirstIntact() throws Exception {
        FlightInfo info = client.execute(LARGE_QUERY);
        FlightStream stream = openStream(info);
        assertThat(stream.next()).isTrue();
        int firstRowCount = stream.getRoot().getRowCount();

        assertFailure(FlightStatusCode.INVALID_ARGUMENT, ErrorCode.INVALID_REQUEST, () -> countRows(openStream(info)));

        assertThat(firstRowCount + countRows(stream)).isEqualTo(SALE_COUNT);
    }

    @Test
    void aTicketIsReadOnce() throws Exception {
        FlightInfo info = client.execute("SELECT 1");
        assertThat(readRows(info)).containsExactly(List.of(1));

        assertFailure(FlightStatusCode.CANCELLED, ErrorCode.CANCELLED, () -> readRows(info));
    }

    @Test
    void parametersKeepTheTypesThatTheClientSends() throws Exception {
        try (FlightSqlClient.PreparedStatement statement = client.prepare("SELECT $2, $1 + 1, $2 || $2")) {
            assertFailure(FlightStatusCode.INVALID_ARGUMENT, ErrorCode.INVALID_REQUEST, statement::execute);
            BigIntVector number = new BigIntVector("number", allocator);
            VarCharVector text = new VarCharVector("text", allocator);
            number.setSafe(0, 41);
            text.setSafe(0, new Text("'?"));
            VectorSchemaRoot parameters = VectorSchemaRoot.of(number, text);
            parameters.setRowCount(1);
            statement.setParameters(parameters);

            assertThat(readRows(statement.execute())).containsExactly(List.of(new Text("'?"), 42L, new Text("'?'?")));

            parameters.setRowCount(2);
            assertFailure(FlightStatusCode.UNIMPLEMENTED, ErrorCode.UNSUPPORTED, statement::execute);
        }
    }

    @Test
    void sqlInfoLeavesOutUnknownIds() throws Exception {
        assertThat(readRows(client.getSqlInfo(new int[] {SqlInfo.FLIGHT_SQL_SERVER_NAME_VALUE, 99_999})))
                .containsExactly(List.of(SqlInfo.FLIGHT_SQL_SERVER_NAME_VALUE, new Text("Zaffre")));
    }

    @Test
    void typeInfoDescribesEveryType() throws Exception {
        assertThat(readRows(client.getXdbcTypeInfo())).hasSize(15);
        assertThat(readRows(client.getXdbcTypeInfo(Types.DECIMAL)).getFirst())
                .contains(new Text("DECIMAL"), 38, List.of(new Text("precision"), new Text("scale")));
    }

    @Test
    @Tag(Fuzzer.TAG)
    void aMalformedTicketIsRefused() throws Exception {
        FlightInfo info = client.execute("SELECT 1");
        byte[] ticket = info.getEndpoints().getFirst().getTicket().getBytes();
        Predicate<Exception> isClientError = failure -> failure instanceof FlightRuntimeException error
                && List.of(FlightStatusCode.INVALID_ARGUMENT, FlightStatusCode.NOT_FOUND, FlightStatusCode.CANCELLED)
                        .contains(error.status().code());

        new Fuzzer("Flight tickets", 100, isClientError)
                .assertSurvives(ticket, bytes -> countRows(client.getStream(new Ticket(bytes))));
    }

    /** The first byte names the descriptor, the header or the body of a FlightData, and a length of 2GB follows. */
    @ParameterizedTest
    @CsvSource({
        "DoPut, 0affffffff07, Application error",
        "DoPut, 12ffffffff07, Application error",
        "DoPut, c23effffffff07, Application error",
        "DoExchange, 12ffffffff07, Method not found"
    })
    void aLengthBeyondAnUploadedMessageIsNotAllocated(String methodName, String message, String expectedText) {
        assertThatThrownBy(() -> sendMessage(methodName, HexFormat.of().parseHex(message)))
                .hasMessageContaining(expectedText);
    }

    @Test
    void cancellationIgnoresAMalformedSchema() throws Exception {
        Flight.FlightInfo.Builder info = Flight.FlightInfo.parseFrom(
                        client.execute("SELECT 1").serialize())
                .toBuilder()
                .setSchema(ByteString.fromHex("ffffffffffffff7f"));
        Flight.Action action = Flight.Action.newBuilder()
                .setType(FlightConstants.CANCEL_FLIGHT_INFO.getType())
                .setBody(Flight.CancelFlightInfoRequest.newBuilder()
                        .setInfo(info)
                        .build()
                        .toByteString())
                .build();

        sendMessage("DoAction", action.toByteArray());

        assertThat(cluster.sumMetric("zaffre_open_queries")).isZero();
    }

    /** Calls a method with one request, which no client library has checked, and waits for one response. */
    private static void sendMessage(String methodName, byte[] message) {
        MethodDescriptor.Marshaller<InputStream> marshaller = new MethodDescriptor.Marshaller<>() {
            @Override
            public InputStream stream(InputStream bytes) {
                return bytes;
            }

            @Override
            public InputStream parse(InputStream bytes) {
                return bytes;
            }
        };
        MethodDescriptor<InputStream, InputStream> method = MethodDescriptor.newBuilder(marshaller, marshaller)
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName(FlightServiceGrpc.SERVICE_NAME + "/" + methodName)
                .build();
        ManagedChannel channel = NettyChannelBuilder.forTarget(
                        URI.create(cluster.getFlightUrl()).getAuthority())
                .usePlaintext()
                .build();
        try {
            ClientCalls.blockingUnaryCall(channel, method, CallOptions.DEFAULT, new ByteArrayInputStream(message));
        } finally {
            channel.shutdownNow();
        }
    }

    private FlightStream openStream(FlightInfo info, CallOption... options) {
        return client.getStream(info.getEndpoints().getFirst().getTicket(), options);
    }

    private List<List<Object>> readRows(FlightInfo info) throws Exception {
        return readRows(info, new ArrayList<>());
    }

    private List<List<Object>> readRows(FlightInfo info, List<Integer> batchSizes, CallOption... options)
            throws Exception {
        List<List<Object>> rows = new ArrayList<>();
        try (FlightStream stream = openStream(info, options)) {
            while (stream.next()) {
                VectorSchemaRoot root = stream.getRoot();
                batchSizes.add(root.getRowCount());
                for (int row = 0; row < root.getRowCount(); row++) {
                    int rowIndex = row;
                    rows.add(root.getFieldVectors().stream()
                            .map(vector -> vector.getObject(rowIndex))
                            .toList());
                }
            }
        }
        return rows;
    }

    private static long countRows(FlightStream stream) throws Exception {
        long rowCount = 0;
        try (stream) {
            while (stream.next()) {
                rowCount += stream.getRoot().getRowCount();
            }
        }
        return rowCount;
    }

    private static CallOption requestBatchRows(String text) {
        FlightCallHeaders headers = new FlightCallHeaders();
        headers.insert(ResultSender.BATCH_ROWS_HEADER, text);
        return new HeaderCallOption(headers);
    }

    private static void assertFailure(FlightStatusCode expectedStatus, ErrorCode expectedCode, ThrowingCallable call) {
        assertThatThrownBy(call).isInstanceOfSatisfying(FlightRuntimeException.class, e -> {
            assertThat(e.getMessage()).startsWith(expectedCode + ": ");
            assertThat(e.status().code()).isEqualTo(expectedStatus);
            assertThat(e.status().metadata().get(FlightErrors.ERROR_CODE_TRAILER))
                    .isEqualTo(expectedCode.name());
        });
    }
}
