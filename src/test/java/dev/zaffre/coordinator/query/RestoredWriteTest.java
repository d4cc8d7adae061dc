package dev.zaffre.coordinator.query;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Json;
import dev.zaffre.testing.NodeEndpoints;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredWriteTest {
    @TempDir
    Path directory;

    @AutoClose
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @Test
    void aWriteOfAnEarlierProcessIsNotReportedAsCancelled() throws Exception {
        Map<String, String> errorCodesByPath;
        try (TestCluster cluster = startCluster()) {
            errorCodesByPath = Map.of(
                    persistResult(cluster, "/* daily */ CREATE TABLE t AS SELECT 1 AS id"), "COMMIT_UNKNOWN",
                    persistResult(cluster, "SELECT count(*) AS row_count FROM t"), "CANCELLED");
        }

        try (TestCluster cluster = startCluster()) {
            for (Map.Entry<String, String> query : errorCodesByPath.entrySet()) {
                assertThat(sendRequest(cluster, "DELETE", query.getKey(), "")).isEmpty();
                assertThat(sendRequest(cluster, "GET", query.getKey() + "/rows", ""))
                        .contains(query.getValue());
            }
        }
    }

    /** Returns the path of the query. */
    private String persistResult(TestCluster cluster, String sql) throws IOException, InterruptedException {
        String body = Json.TEXT.writeValueAsString(Map.of("sql", sql, "durable", true));
        String path = "/v1/queries/"
                + Json.TEXT
                        .readTree(sendRequest(cluster, "POST", "/v1/queries", body))
                        .get("query_id")
                        .asText();
        waitUntil(
                "the result is durable",
                () -> NodeEndpoints.fetchText(cluster.getUrl() + path).contains("durable\":true"));
        return path;
    }

    private String sendRequest(TestCluster cluster, String method, String path, String body)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(cluster.getUrl() + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }

    private TestCluster startCluster() throws IOException {
        return TestCluster.start(
                Files.createDirectories(directory.resolve("data")), directory.resolve("state"), 1, List.of(), Map.of());
    }
}
