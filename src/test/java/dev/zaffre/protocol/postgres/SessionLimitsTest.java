package dev.zaffre.protocol.postgres;

import static dev.zaffre.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.io.Closer;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.TestCluster;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Speaks the protocol directly, because drivers read whole results and cache few statements. */
@Timeout(120)
@Tag("slow")
class SessionLimitsTest {
    private TestCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory) {
        DuckDb.writeParquet(dataDirectory.resolve("items/0.parquet"), "SELECT 20000000 AS size");
        cluster = TestCluster.start(dataDirectory, stateDirectory, 1, List.of(), Map.of("query.heap_limit", "3500KB"));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** The first statement waits for its row, and the second for its client. */
    @ParameterizedTest
    @ValueSource(strings = {"max(md5(repeat(i::text, 1000)))", "i"})
    void aWaitingStatementHoldsNoThread(String column) throws IOException {
        try (Socket socket = openSession()) {
            sendMessage(socket, "Q", "SELECT " + column + " FROM generate_series(1, 100000000) g(i)\0");
            waitUntil("the query runs", () -> cluster.sumMetric("zaffre_active_tasks") > 0);

            waitUntil(
                    "no thread is in a session",
                    () -> Thread.getAllStackTraces().values().stream()
                            .flatMap(Arrays::stream)
                            .noneMatch(frame -> frame.getClassName().equals(Session.class.getName())));

            assertThat(cluster.sumMetric("zaffre_open_queries")).isEqualTo(1);
        }
        waitUntil("the query is deleted", () -> cluster.sumMetric("zaffre_open_queries") == 0);
    }

    @Test
    void shutdownWaitsUntilTheLastRowIsSent() throws IOException {
        try (Socket socket = openSession();
                Socket idleSocket = openSession()) {
            sendMessage(socket, "Q", "SELECT repeat('x', size) FROM items\0");
            waitUntil("the row is queued", () -> cluster.sumMetric("zaffre_http_buffered_bytes") >= 20_000_000);

            CompletableFuture<?> shutdown =
                    cluster.getNode(TestCluster.COORDINATOR).beginShutdown();

            assertThat(shutdown).failsWithin(Duration.ofSeconds(1));
            assertThat(readResponseTypes(socket)).isEqualTo("TDCZ");
            assertThat(shutdown).succeedsWithin(Duration.ofSeconds(60));
            assertThat(idleSocket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @ParameterizedTest
    @CsvSource({"BEGIN; DECLARE c CURSOR, CLOSE c|COMMIT", "DECLARE c CURSOR WITH HOLD, CLOSE c"})
    void shutdownWaitsForTheEndOfACursorAndOfItsTransaction(String declaration, String commands) throws IOException {
        try (Socket socket = openSession()) {
            sendMessage(socket, "Q", declaration + " FOR SELECT size FROM items; FETCH ALL FROM c\0");
            assertThat(readResponseTypes(socket)).endsWith("TDCZ");

            CompletableFuture<?> shutdown =
                    cluster.getNode(TestCluster.COORDINATOR).beginShutdown();

            assertThat(shutdown).failsWithin(Duration.ofSeconds(1));
            sendMessage(socket, "Q", "FETCH ALL FROM c\0");
            assertThat(readResponseTypes(socket)).isEqualTo("TCZ");
            for (String command : Splitter.on('|').split(commands)) {
                sendMessage(socket, "Q", command + "\0");
                assertThat(readResponseTypes(socket)).isEqualTo("CZ");
            }
            assertThat(shutdown).succeedsWithin(Duration.ofSeconds(60));
        }
    }

    @Test
    void aTransactionWithWritesCommitsDuringAShutdown() throws IOException {
        try (Socket socket = openSession()) {
            sendMessage(socket, "Q", "BEGIN; CREATE TABLE notes AS SELECT 1 AS id\0");
            assertThat(readResponseTypes(socket)).endsWith("CCZ");

            CompletableFuture<?> shutdown =
                    cluster.getNode(TestCluster.COORDINATOR).beginShutdown();
            sendMessage(socket, "Q", "INSERT INTO notes VALUES (2); COMMIT\0");

            assertThat(readResponseTypes(socket)).isEqualTo("CCZ");
            assertThat(shutdown).succeedsWithin(Duration.ofSeconds(60));
        }
    }

    @Test
    void readersOfWideRowsWaitForBuffersBesideAStalledClient(@TempDir Path dataDirectory, @TempDir Path stateDirectory)
            throws IOException {
        restartWithBufferLimit(dataDirectory, stateDirectory, 12_000_000);
        try (Closer closer = Closer.create();
                ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Socket> sockets = new ArrayList<>();
            while (sockets.size() < 6) {
                sockets.add(closer.register(openSession()));
                sendMessage(
                        sockets.getLast(), "Q", "BEGIN; DECLARE c CURSOR FOR SELECT repeat('x', size) FROM items\0");
                assertThat(readResponseTypes(sockets.getLast())).isEqualTo("CCZ");
            }
            sendMessage(sockets.removeFirst(), "Q", "FETCH ALL FROM c\0");
            waitUntil("the row is queued", () -> cluster.sumMetric("zaffre_http_buffered_bytes") >= 12_000_000);

            List<Future<String>> responses = sockets.stream()
                    .map(socket -> executor.submit(() -> {
                        sendMessage(socket, "Q", "FETCH ALL FROM c\0");
                        // The latency of a network makes the transfers overlap.
                        Thread.sleep(300);
                        return readResponseTypes(socket);
                    }))
                    .toList();

            assertThat(responses)
                    .allSatisfy(response -> assertThat(response)
                            .succeedsWithin(Duration.ofSeconds(60))
                            .isEqualTo("TDCZ"));
        }
    }

    /** Reading the row takes longer than the stall timeout. A second row would reach the limit, which evicts connections. */
    @Test
    void aSlowReaderOfAWideRowKeepsItsShareOfTheBuffers(@TempDir Path dataDirectory, @TempDir Path stateDirectory)
            throws Exception {
        restartWithBufferLimit(dataDirectory, stateDirectory, 40_000_000);
        try (Socket slowSocket = openSession();
                Socket waitingSocket = openSession()) {
            for (Socket socket : List.of(slowSocket, waitingSocket)) {
                sendMessage(socket, "Q", "BEGIN; DECLARE c CURSOR FOR SELECT repeat('x', size) FROM items\0");
                assertThat(readResponseTypes(socket)).isEqualTo("CCZ");
            }
            sendMessage(slowSocket, "Q", "FETCH ALL FROM c\0");
            DataInputStream input = new DataInputStream(slowSocket.getInputStream());
            assertThat((char) input.readByte()).isEqualTo('T');
            input.skipNBytes((long) input.readInt() - Integer.BYTES);
            assertThat((char) input.readByte()).isEqualTo('D');
            long remainingByteCount = (long) input.readInt() - Integer.BYTES;
            sendMessage(waitingSocket, "Q", "FETCH ALL FROM c\0");

            for (int step = 0; step < 60; step++) {
                input.skipNBytes(300_000);
                remainingByteCount -= 300_000;
                Thread.sleep(100);
            }

            assertThat(waitingSocket.getInputStream().available()).isLessThan(1000);
            input.skipNBytes(remainingByteCount);
            assertThat(readResponseTypes(slowSocket)).isEqualTo("CZ");
            assertThat(readResponseTypes(waitingSocket)).isEqualTo("TDCZ");
        }
    }

    @Test
    void theStatementsOfAllSessionsShareTheHeapLimit() throws IOException {
        try (Socket first = openSession();
                Socket second = openSession();
                Socket third = openSession()) {
            assertThat(prepareStatements(first)).doesNotContain("E");
            assertThat(prepareStatements(second)).startsWith("1Z").endsWith("EZ");

            sendMessage(third, "Q", "SELECT 1\0");
            assertThat(readResponseTypes(third)).isEqualTo("TDCZ");
        }
        waitUntil("the heap is released", () -> cluster.sumMetric("zaffre_query_heap_bytes") == 0);
    }

    @Test
    void aMessageBeyondTheHeapLimitEndsOnlyItsSession() throws IOException {
        try (Socket socket = openSession()) {
            sendMessage(socket, "Q", " ".repeat(4_000_000) + "\0");

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("53000", "query.heap_limit");
        }
        openSession().close();
    }

    /** Without its statement cache, asyncpg repeats Parse but not Describe, possibly in another session of a pool. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            date_part($1, DATE '2026-03-04')                   | year
            coalesce($1, extract(year FROM DATE '2026-03-04')) |
            coalesce($1, 7::smallint)                          |
            """)
    void aRepeatedParseReturnsTheDescribedTypes(String expression, String value) throws IOException {
        String parse = "\0SELECT " + expression + "\0\0\0";
        try (Socket socket = openSession();
                Socket otherSocket = openSession()) {
            sendMessage(socket, "P", parse);
            sendMessage(socket, "D", "S\0");
            byte[] expectedRow = readBinaryRow(socket, value, /* isBinaryValue= */ true);

            sendMessage(otherSocket, "P", parse);
            assertThat(readBinaryRow(otherSocket, value, /* isBinaryValue= */ true))
                    .isEqualTo(expectedRow);
            sendMessage(socket, "P", parse);
            assertThat(readBinaryRow(socket, value, /* isBinaryValue= */ false)).isEqualTo(expectedRow);
        }
    }

    @Test
    void aNullArrayOfTextKeepsItsDescribedType() throws IOException {
        try (Socket socket = openSession()) {
            sendMessage(socket, "P", "\0SELECT 'a' = ANY($1::text[]), coalesce($1, '{}')\0\0\0");
            sendMessage(socket, "D", "S\0");

            // An array without dimensions ends with the OID of its element type.
            assertThat(readBinaryRow(socket, null, /* isBinaryValue= */ true)).endsWith(0, 0, 0, 0, 0, 0, 0, 25);
        }
    }

    @Test
    void aPortalThatReachesItsRowLimitIsSuspendedEvenAtItsLastRow() throws IOException {
        try (Socket socket = openSession()) {
            sendMessage(socket, "P", "\0VALUES (1), (2)\0\0\0");
            sendMessage(socket, "B", new byte[8]);
            sendMessage(socket, "E", "\0\0\0\0\2");
            sendMessage(socket, "E", "\0\0\0\0\2");
            sendMessage(socket, "S", "");

            assertThat(readResponseTypes(socket)).isEqualTo("12DDsCZ");
        }
    }

    @Test
    void aNamedStatementOfAnUnknownTableIsRefusedAndKeepsNoName() throws IOException {
        try (Socket socket = openSession()) {
            sendMessage(socket, "P", "s\0SELECT * FROM absent WHERE id = $1\0\0\0");
            sendMessage(socket, "S", "");
            assertThat(readResponseTypes(socket)).isEqualTo("EZ");

            sendMessage(socket, "P", "s\0DROP TABLE absent\0\0\0");
            sendMessage(socket, "S", "");
            assertThat(readResponseTypes(socket)).isEqualTo("1Z");
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 12DCZ", "0, 1EZ"})
    void aBinaryArrayMustCountFromOne(int lowerBound, String expectedTypes) throws IOException {
        try (Socket socket = openSession()) {
            ByteArrayDataOutput bind = ByteStreams.newDataOutput();
            bind.write("\0\0\0\1\0\1\0\1".getBytes(UTF_8));
            // The value's size, the array's header with the OID of int4, and one element.
            IntStream.of(28, 1, 0, 23, 1, lowerBound, 4, 7).forEach(bind::writeInt);
            bind.writeShort(0);
            sendMessage(socket, "P", "\0SELECT ($1::int[])[0]\0\0\0");
            sendMessage(socket, "B", bind.toByteArray());
            sendMessage(socket, "E", new byte[5]);
            sendMessage(socket, "S", "");

            assertThat(readResponseTypes(socket)).isEqualTo(expectedTypes);
        }
    }

    /** Executes the unnamed statement with one parameter, which is NULL if {@code value} is. */
    private static byte[] readBinaryRow(Socket socket, String value, boolean isBinaryValue) throws IOException {
        ByteArrayDataOutput bind = ByteStreams.newDataOutput();
        bind.write(("\0\0\0\1\0" + (isBinaryValue ? "\1" : "\0") + "\0\1").getBytes(UTF_8));
        bind.writeInt(value == null ? -1 : value.length());
        bind.write((Strings.nullToEmpty(value) + "\0\1\0\1").getBytes(UTF_8));
        sendMessage(socket, "B", bind.toByteArray());
        sendMessage(socket, "E", "\0\0\0\0\0");
        sendMessage(socket, "S", "");
        DataInputStream input = new DataInputStream(socket.getInputStream());
        while (true) {
            char type = (char) input.readByte();
            byte[] body = input.readNBytes(input.readInt() - Integer.BYTES);
            assertThat(type).as(new String(body, UTF_8)).isNotIn('E', 'Z');
            if (type == 'D') {
                assertThat(readResponseTypes(socket)).isEqualTo("CZ");
                return body;
            }
        }
    }

    private void restartWithBufferLimit(Path dataDirectory, Path stateDirectory, int rowSize) {
        cluster.close();
        DuckDb.writeParquet(dataDirectory.resolve("items/0.parquet"), "SELECT " + rowSize + " AS size");
        cluster = TestCluster.start(dataDirectory, stateDirectory, 1, List.of(), Map.of("http.buffer_limit", "32MB"));
    }

    private static String prepareStatements(Socket socket) throws IOException {
        StringBuilder types = new StringBuilder();
        for (int index = 0; index < 150; index++) {
            sendMessage(socket, "P", "s" + index + "\0SELECT '" + "x".repeat(7000) + "'\0\0\0");
            sendMessage(socket, "S", "");
            types.append(readResponseTypes(socket));
        }
        return types.toString();
    }

    private Socket openSession() throws IOException {
        URI url = URI.create(cluster.getUrl());
        Socket socket = new Socket(url.getHost(), url.getPort());
        socket.setReceiveBufferSize(256 << 10);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(60_000);
        sendMessage(socket, "", "\0\3\0\0user\0ann\0\0");
        assertThat(readResponseTypes(socket)).startsWith("R");
        return socket;
    }

    private static void sendMessage(Socket socket, String type, String body) throws IOException {
        sendMessage(socket, type, body.getBytes(UTF_8));
    }

    private static void sendMessage(Socket socket, String type, byte[] body) throws IOException {
        DataOutputStream output = new DataOutputStream(socket.getOutputStream());
        output.writeBytes(type);
        output.writeInt(Integer.BYTES + body.length);
        output.write(body);
    }

    /** Returns the type of each message up to ReadyForQuery. */
    private static String readResponseTypes(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        StringBuilder types = new StringBuilder();
        while (types.indexOf("Z") < 0) {
            types.append((char) input.readByte());
            input.skipNBytes((long) input.readInt() - Integer.BYTES);
        }
        return types.toString();
    }
}
