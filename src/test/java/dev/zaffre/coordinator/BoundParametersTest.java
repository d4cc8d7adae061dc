package dev.zaffre.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.common.Json;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Binds values through the HTTP API. Statements repeat with other values, which no cache may confuse. */
class BoundParametersTest {
    private static TestCluster cluster;
    private static HttpClient client;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory) {
        cluster = TestCluster.start(dataDirectory, stateDirectory, 1, List.of(), Map.of());
        client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT ?, ?, ?, ?                      | [1, true, null, "a"]          | [[1,true,null,"a"]]
            SELECT ?                               | [0.10]                        | [["0.10"]]
            SELECT ?                               | [1e300]                       | [[1.0E300]]
            SELECT ?                               | [9007199254740993]            | [[9007199254740993]]
            SELECT ?                               | [99999999999999999999]        | [["99999999999999999999"]]
            SELECT ?                               | ["', 2 --"]                   | [["', 2 --"]]
            SELECT 1-?                             | [-1]                          | [[2]]
            SELECT '?', /* ? */ ? AS "$2"          | [5]                           | [["?",5]]
            SELECT $2, $1, $2                      | [1, 2]                        | [[2,1,2]]
            SELECT DATE '2026-03-02' - ?           | ["2026-03-01"]                | [[1]]
            SELECT 'a%' LIKE ? ESCAPE ?            | ["a!%", "!"]                  | [[true]]
            VALUES (2), (1) ORDER BY ?, 1          | [9]                           | [[1],[2]]
            VALUES (1), (2), (3) LIMIT ? OFFSET ?  | [1, 1]                        | [[2]]
            VALUES (1), (2), (3) LIMIT ? OFFSET ?  | [null, 1]                     | [[2],[3]]
            VALUES (1), (2) OFFSET ? ROWS FETCH NEXT ? ROWS ONLY | [1, 5]          | [[2]]
            SELECT x / $1 FROM (VALUES (4), (5)) t(x) GROUP BY x / $1 | [2]        | [[2]]
            """)
    void parametersAreValues(String sql, String parameters, String expectedRows) throws Exception {
        JsonNode response = submitQuery(sql, parameters);

        assertThat(response.at("/page/rows")).as("%s", response).isEqualTo(Json.TEXT.readTree(expectedRows));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT ?, ?          | [1]            | INVALID_REQUEST | values is 1, expected 2
            SELECT 1             | [1]            | INVALID_REQUEST | values is 1, expected 0
            SELECT ?             | [[1]]          | INVALID_REQUEST | parameters[0] is [1]
            SELECT ?             | [{"type": "REAL", "value": "x"}] | INVALID_REQUEST | parameters[0] is
            SELECT ?             | 1              | INVALID_REQUEST | expected an array
            SELECT ?             | [1e999999999]  | INVALID_VALUE   | 1E+999999999
            SELECT ?, $1         | [1]            | INVALID_SQL     | both ? and $n
            SELECT $0            | []             | INVALID_SQL     | expected 1 to 65535
            SELECT * FROM ?      | ["sales"]      | INVALID_SQL     | column 15
            SELECT 1 LIMIT ?     | [-1]           | INVALID_VALUE   | '-1'
            SELECT 1 LIMIT ?     | ["1 OFFSET 1"] | INVALID_VALUE   | '1 OFFSET 1'
            """)
    void invalidParametersAreRefused(String sql, String parameters, String expectedCode, String expectedMessage)
            throws Exception {
        JsonNode error = submitQuery(sql, parameters).path("error");

        assertThat(error.path("message").asText()).contains(expectedMessage);
        assertThat(error.path("code").asText()).isEqualTo(expectedCode);
    }

    private static JsonNode submitQuery(String sql, String parameters) throws IOException, InterruptedException {
        String body = "{\"sql\": %s, \"parameters\": %s, \"limit\": 10}"
                .formatted(Json.TEXT.writeValueAsString(sql), parameters);
        HttpRequest request = HttpRequest.newBuilder(URI.create(cluster.getUrl() + "/v1/queries"))
                .POST(BodyPublishers.ofString(body))
                .build();
        return Json.TEXT.readTree(client.send(request, BodyHandlers.ofString()).body());
    }
}
