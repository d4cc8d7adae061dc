package dev.zaffre.protocol.http;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.common.ErrorCode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Closing a harness without {@link ApiHarness#beginShutdown} leaves on disk what a crash would. */
class DurableResultTest {
    private static final String DURABLE = ",\"durable\":true";

    @TempDir
    Path directory;

    @Test
    void aDurableResultSurvivesCrashesUnderItsIdAndOffsets() {
        String queryId;
        String plainQueryId;
        String runningQueryId;
        JsonNode status;
        try (ApiHarness api = new ApiHarness(directory, "spool.memory_limit=2MB")) {
            queryId = api.submitQuery(FakeQuery.createProducing(50_000), DURABLE);
            plainQueryId = api.submitQuery(FakeQuery.createProducing(50_000));
            runningQueryId = api.submitQuery(FakeQuery.createIdle(10), DURABLE);
            status = waitUntilDurable(api, queryId);
            api.waitUntilSpooled(plainQueryId);
            assertThat(api.fetchStatus(plainQueryId).get("durable").asBoolean()).isFalse();
            assertThat(api.fetchStatus(runningQueryId).get("durable").asBoolean())
                    .isFalse();
            api.fetchPage(queryId, 20_000, 1000).assertPage(20_000, 1000, false);
        }
        for (long offset = 20_000; offset < 50_000; offset += 15_000) {
            try (ApiHarness api = new ApiHarness(directory, "spool.memory_limit=2MB")) {
                JsonNode restored = api.fetchStatus(queryId);
                for (String path : new String[] {
                    "/state", "/durable", "/row_count", "/stats/result_bytes", "/stats/spooled_after_ms"
                }) {
                    assertThat(restored.at(path)).as(path).isEqualTo(status.at(path));
                }
                api.fetchPage(plainQueryId, 0, 1).assertError(ErrorCode.QUERY_NOT_FOUND);
                api.fetchPage(runningQueryId, 0, 1).assertError(ErrorCode.QUERY_NOT_FOUND);
                api.fetchPage(queryId, 0, 1).assertError(ErrorCode.INVALID_OFFSET);
                api.assertResult(api.submitQuery(FakeQuery.createProducing(50_000)), 50_000, 25_000);
                api.fetchPage(queryId, offset, 15_000).assertPage(offset, 15_000, offset == 35_000);
            }
        }
    }

    @Test
    void everySpooledResultSurvivesAShutdownWhateverTheDiskLimit() {
        String retainedQueryId;
        String emptyQueryId;
        String deletedQueryId;
        try (ApiHarness api = new ApiHarness(directory, "spool.disk_limit=1KB")) {
            retainedQueryId = api.submitQuery(FakeQuery.createProducing(5000), ",\"retain\":true");
            emptyQueryId = api.submitQuery(FakeQuery.createProducing(0));
            deletedQueryId = api.submitQuery(FakeQuery.createProducing(100));
            api.waitUntilSpooled(retainedQueryId);
            api.waitUntilSpooled(emptyQueryId);
            api.beginShutdown();
            waitUntilDurable(api, deletedQueryId);
            api.deleteQuery(deletedQueryId);
        }
        try (ApiHarness api = new ApiHarness(directory, "spool.disk_limit=1KB")) {
            api.fetchPage(retainedQueryId, 4000, 1000).assertPage(4000, 1000, true);
            api.assertResult(retainedQueryId, 5000, 700);
            api.assertResult(emptyQueryId, 0, 10);
            api.fetchPage(deletedQueryId, 0, 1).assertError(ErrorCode.QUERY_NOT_FOUND);
            api.deleteQuery(retainedQueryId);
            api.deleteQuery(emptyQueryId);
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void aRestoredResultExpires() {
        try (ApiHarness api = new ApiHarness(directory)) {
            waitUntilDurable(api, api.submitQuery(FakeQuery.createProducing(5000), DURABLE));
        }
        assertThat(directory).isNotEmptyDirectory();
        try (ApiHarness api = new ApiHarness(directory, "query.idle_timeout=100ms")) {
            api.waitUntilEmpty();
        }
        assertThat(directory).isEmptyDirectory();
    }

    private static JsonNode waitUntilDurable(ApiHarness api, String queryId) {
        waitUntil(
                "the result is durable",
                () -> api.fetchStatus(queryId).get("durable").asBoolean());
        return api.fetchStatus(queryId);
    }
}
