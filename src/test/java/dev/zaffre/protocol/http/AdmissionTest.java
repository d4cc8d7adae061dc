package dev.zaffre.protocol.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.protocol.http.ApiHarness.Reply;
import dev.zaffre.spool.SpoolUsage;
import dev.zaffre.testing.Polling;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
    private static final long MEMORY_LIMIT = 2 << 20;
    private static final long DISK_LIMIT = 6 << 20;

    @TempDir
    Path directory;

    private ApiHarness api;

    @AfterEach
    void stopServer() {
        api.close();
    }

    @Test
    void aFullSpoolRefusesLargeResultsFirstAndAdmittedQueriesFinish() {
        startTinySpool();
        List<String> queryIds = new ArrayList<>();
        Reply reply = api.postQuery(FakeQuery.createProducing(15_000), "");
        for (; reply.getStatus() == 201; reply = api.postQuery(FakeQuery.createProducing(15_000), "")) {
            queryIds.add(reply.readJson().get("query_id").asText());
        }
        reply.assertError(ErrorCode.BUSY);
        assertThat(reply.getHeader("Retry-After")).isEqualTo("1");
        assertThat(queryIds).hasSizeBetween(2, 8);
        api.assertResult(api.submitQuery(FakeQuery.createProducing(100)), 100, 100);
        for (String queryId : queryIds.reversed()) {
            api.assertResult(queryId, 15_000, 1000);
            assertWithinLimits();
        }
        api.submitQuery(FakeQuery.createProducing(15_000));
    }

    @Test
    void fullWorkersAndTooManyOpenQueriesAreBusy() {
        api = new ApiHarness(directory, "query.max_open_count=1");
        FakeQuery refusedQuery = FakeQuery.createIdle(1);
        refusedQuery.areWorkersFull = true;
        api.postQuery(refusedQuery, "").assertError(ErrorCode.BUSY);
        assertThat(refusedQuery.cancellation).isDone();
        api.submitQuery(FakeQuery.createIdle(1));
        api.postQuery(FakeQuery.createIdle(1), "").assertError(ErrorCode.BUSY);
    }

    @Test
    void aDeferredQueryIsAnsweredOnceItIsDecidedAndHoldsNothingIfItIsNotAdmitted() throws IOException {
        api = new ApiHarness(directory, "query.max_open_count=1");
        FakeQuery refusedQuery = createDeferredQuery();
        CompletableFuture<Reply> refusal = postDeferredQuery(refusedQuery);
        refusedQuery.room.completeExceptionally(new ZaffreException(ErrorCode.BUSY, "No room"));
        refusal.join().assertError(ErrorCode.BUSY);
        assertThat(refusedQuery.cancellation).isDone();

        FakeQuery abandonedQuery = createDeferredQuery();
        try (Socket _ = api.openRequest("POST", "", "{\"sql\": \"" + api.registerQuery(abandonedQuery) + "\"}")) {
            Polling.waitUntil("the query is deferred", abandonedQuery.admissionRequest::isDone);
        }
        Polling.waitUntil("its heap is free", () -> api.readMetric("zaffre_query_heap_bytes") == 0);
        assertThat(abandonedQuery.cancellation).isDone();

        FakeQuery admittedQuery = createDeferredQuery();
        CompletableFuture<Reply> admission = postDeferredQuery(admittedQuery);
        admittedQuery.room.complete(null);
        api.assertResult(admission.join().readJson().get("query_id").asText(), 10, 10);
    }

    private static FakeQuery createDeferredQuery() {
        FakeQuery query = FakeQuery.createProducing(10);
        query.room = new CompletableFuture<>();
        return query;
    }

    private CompletableFuture<Reply> postDeferredQuery(FakeQuery query) {
        CompletableFuture<Reply> reply =
                CompletableFuture.supplyAsync(() -> api.postQuery(query, ""), Thread::startVirtualThread);
        Polling.waitUntil("the query is deferred", query.admissionRequest::isDone);
        assertThat(reply).isNotDone();
        return reply;
    }

    @Test
    void overestimatesAloneCauseNoRefusal() {
        api = new ApiHarness(directory, "spool.disk_limit=10GB");
        for (int index = 0; index < 600; index++) {
            api.submitQuery(FakeQuery.createIdle(index < 20 ? Long.MAX_VALUE : 5_000_000));
        }
    }

    @ParameterizedTest
    @CsvSource({"1", "200000", "20000000"})
    void aResultLargerThanTheSpoolCompletesAtTheClientsPace(long estimatedRowCount) {
        startTinySpool();
        FakeQuery query = FakeQuery.createIdle(estimatedRowCount).produceRows(200_000, 2500);
        String queryId = api.submitQuery(query);
        Polling.waitUntil("the disk fills", () -> api.getUsage().diskBytes() > DISK_LIMIT / 2);
        assertThat(api.fetchState(queryId)).isEqualTo("RUNNING");
        assertWithinLimits();
        api.assertResult(queryId, 200_000, 65_000);
    }

    @Test
    void aFetchMaySkipMoreRowsThanTheSpoolHolds() {
        startTinySpool();
        api.fetchPage(api.submitQuery(FakeQuery.createProducing(200_000)), 199_990, 100)
                .assertPage(199_990, 10, true);
    }

    @Test
    void anOversizedPageIsRefusedAndTheQueryStaysReadable() {
        startTinySpool();
        String queryId = api.submitQuery(FakeQuery.createProducing(120_000));
        api.fetchPage(queryId, 0, 100_000).assertError(ErrorCode.PAGE_TOO_LARGE);
        api.assertResult(queryId, 120_000, 20_000);
    }

    @Test
    void retainedRowsCountAgainstThePageUntilTheyAreAcknowledged() {
        startTinySpool();
        String queryId = api.submitQuery(FakeQuery.createProducing(120_000), ",\"retain\":true");
        api.fetchPage(queryId, 90_000, 10).assertError(ErrorCode.PAGE_TOO_LARGE);
        api.fetchPage(queryId, 0, 10).assertPage(0, 10, false);
        api.fetchAsync(queryId, "offset=90000&limit=10&acknowledge=80000")
                .join()
                .assertPage(90_000, 10, false);
    }

    @Test
    void aPageThatNeedsTheSpaceOfAnIdleClientIsRefusedAfterATimeout() {
        startTinySpool("spool.page_timeout=200ms");
        FakeQuery query = FakeQuery.createIdle(1);
        String queryId = api.submitQuery(query);
        String idleQueryId = api.submitQuery(FakeQuery.createProducing(50_000));
        api.waitUntilSpooled(idleQueryId);
        query.produceRows(60_000, 1000);
        api.fetchPage(queryId, 0, 50_000).assertError(ErrorCode.PAGE_TOO_LARGE);
        api.fetchPage(queryId, 0, 10_000).assertPage(0, 10_000, false);
        api.deleteQuery(idleQueryId);
        api.assertResult(queryId, 60_000, 50_000);
    }

    @ParameterizedTest
    @CsvSource({"0,0", "1,1", "0,1", "10KB,10KB", "0,4MB", "1,1GB", "4MB,0", "4MB,1"})
    void degenerateLimitsStillMakeProgress(String memoryLimit, String diskLimit) {
        api = new ApiHarness(directory, "spool.memory_limit=" + memoryLimit, "spool.disk_limit=" + diskLimit);
        api.assertResult(api.submitQuery(FakeQuery.createProducing(45_000)), 45_000, 900);
    }

    @Test
    void sixHundredClientsFinishOnATinySpool() {
        startTinySpool();
        CompletableFuture<?>[] clients = IntStream.range(0, 600)
                .mapToObj(seed -> CompletableFuture.runAsync(() -> runClient(seed), Thread::startVirtualThread))
                .toArray(CompletableFuture[]::new);
        assertThat(CompletableFuture.allOf(clients)).succeedsWithin(Duration.ofMinutes(3));
    }

    private void runClient(int seed) {
        Random random = new Random(seed);
        int rowCount = random.nextInt(seed % 20 == 0 ? 20_000 : 500);
        long estimatedRowCount = (long) (rowCount * Math.pow(100, random.nextDouble(-1, 1)));
        Reply reply;
        do {
            LockSupport.parkNanos(random.nextLong(1_000_000_000));
            reply = api.postQuery(FakeQuery.createIdle(estimatedRowCount).produceRows(rowCount, 700), "");
        } while (reply.getStatus() == ErrorCode.BUSY.getHttpStatus());
        String queryId = reply.readJson().get("query_id").asText();
        api.assertResult(queryId, rowCount, random.nextInt(200, 5000));
        assertWithinLimits();
        api.deleteQuery(queryId);
    }

    private void startTinySpool(String... settings) {
        List<String> allSettings = new ArrayList<>(List.of(settings));
        allSettings.addAll(List.of("spool.memory_limit=" + MEMORY_LIMIT, "spool.disk_limit=" + DISK_LIMIT));
        api = new ApiHarness(directory, allSettings.toArray(String[]::new));
    }

    private void assertWithinLimits() {
        SpoolUsage usage = api.getUsage();
        assertThat(usage.memoryBytes()).isLessThanOrEqualTo(MEMORY_LIMIT);
        assertThat(usage.diskBytes()).isLessThanOrEqualTo(DISK_LIMIT);
    }
}
