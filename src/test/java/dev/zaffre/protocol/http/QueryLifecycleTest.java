package dev.zaffre.protocol.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Work;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.query.PreparedQuery.Statistics;
import dev.zaffre.protocol.http.ApiHarness.Reply;
import dev.zaffre.spool.NumberedRows;
import dev.zaffre.testing.Polling;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryLifecycleTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    @TempDir
    Path directory;

    private ApiHarness api;

    @AfterEach
    void stopServer() {
        api.close();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void aRecordHasNoPartialWorkBeforeTheLastRelease() {
        api = new ApiHarness(directory);
        FakeQuery query = FakeQuery.createProducing(1);
        query.statistics = new Statistics(1, 0, new Work(1_000_000, 100, 2_000_000, 3_000_000), 0, null);
        String queryId = api.submitQuery(query);
        api.waitUntilSpooled(queryId);

        assertThat(api.createRecord(queryId))
                .extracting("cpuMs", "scannedBytes", "diskMs", "lookupMs")
                .containsExactly(0.0, 0L, 0.0, 0.0);

        query.statistics = new Statistics(1, 0, new Work(2_000_000, 200, 4_000_000, 6_000_000), 0, 7.0);
        assertThat(api.createRecord(queryId))
                .extracting("cpuMs", "scannedBytes", "diskMs", "lookupMs")
                .containsExactly(2.0, 200L, 4.0, 6.0);
    }

    @Test
    void anIdempotencyKeyNamesOneQueryUntilItIsDeleted() {
        api = new ApiHarness(directory);
        String key = UUID.randomUUID().toString();
        String sql = api.registerQuery(new FakeQuery(NumberedRows.TYPES, 1, 1));
        String queryId = api.postWithKey(sql, key).readJson().get("query_id").asText();

        assertThat(api.postWithKey(sql, key).readJson().get("query_id").asText())
                .isEqualTo(queryId);
        api.postWithKey("other", key).assertError(ErrorCode.INVALID_REQUEST);
        api.postWithKey(sql, "short").assertError(ErrorCode.INVALID_REQUEST);
        assertThat(api.readMetric("zaffre_queries_admitted_total")).isOne();

        api.deleteQuery(queryId);
        api.postWithKey("other", key).assertError(ErrorCode.INVALID_SQL);
    }

    @ParameterizedTest
    @ValueSource(strings = {"fails", "is deleted while it commits", "is deleted", "expires"})
    void aWriteThatMayHaveCommittedIsNeitherRepeatedNorReportedAsWithoutEffect(String end) {
        api = new ApiHarness(directory, "query.idle_timeout=" + (end.equals("expires") ? "2s" : "1h"));
        String key = UUID.randomUUID().toString();
        FakeQuery write = FakeQuery.createIdle(1);
        write.hasBegunCommit = true;
        String sql = api.registerQuery(write);
        String queryId = api.postWithKey(sql, key).readJson().get("query_id").asText();

        switch (end) {
            case "fails" -> write.getWriter().fail(new ZaffreException(ErrorCode.COMMIT_UNKNOWN, "No quorum"));
            case "is deleted while it commits" -> api.deleteQuery(queryId);
            case "is deleted" -> {
                write.produceRows(1, 1);
                api.waitUntilSpooled(queryId);
                api.deleteQuery(queryId);
            }
            default -> {
                write.produceRows(1, 1);
                Polling.waitUntil("the query has expired", () -> api.readMetric("zaffre_open_queries") == 0);
            }
        }

        api.fetchPage(queryId, 0, 1).assertError(ErrorCode.COMMIT_UNKNOWN);
        api.postWithKey(sql, key).assertError(ErrorCode.COMMIT_UNKNOWN);
        assertThat(api.readMetric("zaffre_queries_admitted_total")).isOne();
    }

    @Test
    void theProducerFinishesWithoutAnyFetch() {
        api = new ApiHarness(directory, "spool.memory_limit=1MB");
        FakeQuery query = FakeQuery.createProducing(100_000);
        String queryId = api.submitQuery(query);
        assertThat(query.production).succeedsWithin(TIMEOUT);
        JsonNode status = api.fetchStatus(queryId);
        assertThat(status.get("state").asText()).isEqualTo("SPOOLED");
        assertThat(status.get("row_count").asLong()).isEqualTo(100_000);
        assertThat(status.get("error").isNull()).isTrue();
        assertThat(status.at("/stats/released_after_ms").asDouble())
                .isCloseTo(7 + status.at("/stats/queued_ms").asDouble(), within(1e-6));
        assertThat(status.at("/stats/spooled_after_ms").asDouble()).isPositive();
        query.getWriter().fail(new ZaffreException(ErrorCode.WORKER_LOST, "A worker died afterwards"));
        api.assertResult(queryId, 100_000, 30_000);
    }

    @Test
    void progressIsRequestedOnlyForAClientThatAsks() {
        api = new ApiHarness(directory);
        FakeQuery unobserved = FakeQuery.createIdle(10);
        api.submitQuery(unobserved);
        FakeQuery query = FakeQuery.createIdle(10);
        String queryId = api.submitQuery(query);

        Polling.waitUntil(
                "all splits are read",
                () -> api.fetchStatus(queryId).at("/stats/completed_splits").asInt() >= 2);
        assertThat(api.fetchStatus(queryId).at("/stats/progress").asDouble()).isEqualTo(0.99);
        query.getWriter().finish();
        api.waitUntilSpooled(queryId);
        assertThat(api.fetchStatus(queryId).at("/stats/progress").asDouble()).isOne();
        assertThat(unobserved.progressRequestCount).hasValue(0);
    }

    @Test
    void aFailureEndsWaitingFetchesKeepsItsErrorAndFreesTheSpool() {
        api = new ApiHarness(directory);
        FakeQuery query = FakeQuery.createIdle(10);
        String queryId = api.submitQuery(query);
        NumberedRows.appendFrame(query.getWriter(), 0, 5);
        CompletableFuture<Reply> waiting = api.fetchAsync(queryId, "limit=10&wait=1h");
        query.getWriter().fail(new ZaffreException(ErrorCode.WORKER_LOST, "worker-1 was lost"));
        query.getWriter().finish();
        waiting.join().assertError(ErrorCode.WORKER_LOST);
        api.fetchPage(queryId, 0, 1).assertError(ErrorCode.WORKER_LOST);
        assertThat(api.fetchState(queryId)).isEqualTo("FAILED");
        assertThat(api.fetchStatus(queryId).get("error"))
                .hasToString("{\"code\":\"WORKER_LOST\",\"message\":\"worker-1 was lost\",\"retryable\":true}");
        api.waitUntilEmpty();
    }

    @Test
    void deletionEndsABlockedProducerAndEveryFetch() {
        api = new ApiHarness(directory, "spool.memory_limit=1MB", "spool.disk_limit=1MB");
        FakeQuery query = FakeQuery.createProducing(1_000_000);
        String queryId = api.submitQuery(query);
        Polling.waitUntil("the producer is blocked", () -> query.getWriter().getBlocker() != null);
        FakeQuery idleQuery = FakeQuery.createIdle(1);
        String idleQueryId = api.submitQuery(idleQuery);
        CompletableFuture<Reply> waiting = api.fetchAsync(idleQueryId, "wait=1h");
        api.deleteQuery(queryId);
        api.deleteQuery(idleQueryId);
        api.deleteQuery(queryId);
        waiting.join().assertError(ErrorCode.CANCELLED);
        api.fetchPage(queryId, 0, 1).assertError(ErrorCode.CANCELLED);
        assertThat(api.fetchState(queryId)).isEqualTo("CANCELLED");
        assertThat(CompletableFuture.allOf(query.production, query.cancellation))
                .succeedsWithin(TIMEOUT);
        NumberedRows.appendFrame(idleQuery.getWriter(), 0, 5);
        api.waitUntilEmpty();
    }

    @Test
    void deletionAndTheLastFetchBothReturnWhenTheyRace() {
        api = new ApiHarness(directory);
        for (int iteration = 0; iteration < 100; iteration++) {
            String queryId = api.submitQuery(FakeQuery.createProducing(500));
            CompletableFuture<Reply> fetch = api.fetchAsync(queryId, "limit=500");
            api.deleteQuery(queryId);
            if (fetch.join().getStatus() == 200) {
                fetch.join().assertPage(0, 500, true);
            } else {
                fetch.join().assertError(ErrorCode.CANCELLED);
            }
        }
    }

    @Test
    void abandonedQueriesExpireButAWaitingFetchKeepsItsQuery() {
        api = new ApiHarness(directory, "query.idle_timeout=1s");
        FakeQuery awaitedQuery = FakeQuery.createIdle(1);
        CompletableFuture<Reply> waiting =
                CompletableFuture.supplyAsync(() -> api.postQuery(awaitedQuery, ",\"limit\":1"));
        awaitedQuery.getWriter();
        FakeQuery abandonedQuery = FakeQuery.createProducing(1000);
        String queryId = api.submitQuery(abandonedQuery);
        Polling.waitUntil("one query has expired", () -> api.readMetric("zaffre_open_queries") == 1);
        api.fetchPage(queryId, 0, 1).assertError(ErrorCode.QUERY_EXPIRED);
        api.send("GET", "/" + queryId, "").assertError(ErrorCode.QUERY_EXPIRED);
        awaitedQuery.getWriter().finish();
        waiting.join().assertPage(0, 0, true);
        api.waitUntilEmpty();
    }

    @Test
    void theQueryTimeoutFailsOnlyQueriesThatAreNotSpooled() {
        api = new ApiHarness(directory, "query.timeout=1s");
        String spooledQueryId = api.submitQuery(FakeQuery.createProducing(5));
        FakeQuery query = FakeQuery.createIdle(1);
        api.fetchPage(api.submitQuery(query), 0, 1).assertError(ErrorCode.QUERY_TIMEOUT);
        assertThat(query.cancellation).succeedsWithin(TIMEOUT);
        api.assertResult(spooledQueryId, 5, 5);
    }

    @Test
    void aResetSucceedsOnlyUntilARowIsDelivered() {
        api = new ApiHarness(directory);
        FakeQuery query = FakeQuery.createIdle(10);
        String queryId = api.submitQuery(query);
        NumberedRows.appendFrame(query.getWriter(), 900, 5);
        CompletableFuture<Reply> waiting = api.fetchAsync(queryId, "limit=8");
        assertThat(query.getWriter().tryReset()).isTrue();
        NumberedRows.appendFrame(query.getWriter(), 0, 10);
        waiting.join().assertPage(0, 8, false);
        assertThat(query.getWriter().tryReset()).isFalse();
        query.getWriter().finish();
        api.assertResult(queryId, 10, 4);
    }

    @Test
    void aClientThatDisconnectsBeforeItLearnsTheIdLosesItsQuery() throws IOException {
        api = new ApiHarness(directory);
        FakeQuery query = FakeQuery.createIdle(1);
        try (Socket _ =
                api.openRequest("POST", "?wait=1h", "{\"limit\":1,\"sql\":\"" + api.registerQuery(query) + "\"}")) {
            query.getWriter();
        }
        assertThat(query.cancellation).succeedsWithin(TIMEOUT);
    }

    @Test
    void stalledReadersHoldNoThreadAndReleaseTheirMemoryOnDisconnect() throws IOException {
        api = new ApiHarness(directory);
        String queryId = api.submitQuery(FakeQuery.createProducing(150_000));
        api.waitUntilSpooled(queryId);
        long allocatedBytes = api.readMetric("zaffre_spool_allocated_bytes");
        List<Socket> sockets = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            sockets.add(startLargeFetch(queryId));
        }
        api.fetchPage(queryId, 0, 50_000).assertPage(0, 50_000, false);
        for (Socket socket : sockets) {
            socket.close();
        }
        Polling.waitUntil(
                "the cursors are closed", () -> api.readMetric("zaffre_spool_allocated_bytes") == allocatedBytes);
    }

    @Test
    void deletionResetsTheConnectionOfAStalledReader() throws IOException {
        api = new ApiHarness(directory);
        String queryId = api.submitQuery(FakeQuery.createProducing(150_000));
        try (Socket socket = startLargeFetch(queryId)) {
            api.deleteQuery(queryId);
            api.waitUntilEmpty();
            assertThatThrownBy(socket.getInputStream()::readAllBytes).isInstanceOf(SocketException.class);
        }
    }

    @Test
    void aCorruptSegmentAbortsThePageAndFailsTheQuery() throws IOException {
        api = new ApiHarness(directory, "spool.memory_limit=0");
        String queryId = api.submitQuery(FakeQuery.createProducing(30_000));
        api.waitUntilSpooled(queryId);
        Polling.waitUntil("every segment is on disk", () -> api.getUsage().memoryBytes() == 0);
        Path file = findLastSegment();
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
        assertThatThrownBy(() -> api.fetchPage(queryId, 0, 30_000)).hasCauseInstanceOf(IOException.class);
        api.fetchPage(queryId, 0, 1).assertError(ErrorCode.DATA_CORRUPT);
        assertThat(api.fetchState(queryId)).isEqualTo("FAILED");
    }

    @Test
    void aMissingSegmentIsAnErrorResponse() throws IOException {
        api = new ApiHarness(directory, "spool.memory_limit=0");
        String queryId = api.submitQuery(FakeQuery.createProducing(100));
        api.waitUntilSpooled(queryId);
        Polling.waitUntil("every segment is on disk", () -> api.getUsage().memoryBytes() == 0);
        Files.delete(findLastSegment());
        api.fetchPage(queryId, 0, 100).assertError(ErrorCode.DATA_CORRUPT);
    }

    @Test
    void startupRemovesStaleSegments() throws IOException {
        Files.writeString(directory.resolve("17.segment"), "stale");
        api = new ApiHarness(directory);
        assertThat(directory).isEmptyDirectory();
    }

    /** Returns a connection whose response has begun, and is larger than the socket buffers. */
    private Socket startLargeFetch(String queryId) throws IOException {
        Socket socket = api.openRequest("GET", "/" + queryId + "/rows?limit=1000000", "");
        assertThat(new String(socket.getInputStream().readNBytes(12), ISO_8859_1))
                .isEqualTo("HTTP/1.1 200");
        return socket;
    }

    private Path findLastSegment() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.max(Comparator.comparingLong(
                            file -> Long.parseLong(file.getFileName().toString().replace(".segment", ""))))
                    .orElseThrow();
        }
    }
}
