package dev.zaffre.client;

import static dev.zaffre.testing.QueryRows.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Java client against a cluster whose spool is smaller than the results. */
class ResultReaderTest {
    private static final int SALE_COUNT = 300_000;
    private static final QueryRequest ALL_SALES = QueryRequest.of("SELECT * FROM sales ORDER BY sale_id");
    private static final JsonRowsDecoder DECODER = new JsonRowsDecoder();

    private static TestCluster cluster;

    private final URI url = URI.create(cluster.getUrl());

    @AutoClose
    private final ZaffreClient client = new ZaffreClient(List.of(url));

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory) throws IOException {
        new DatasetGenerator(new DatasetSpec(5, SALE_COUNT, 1_000, 1_000), Shard.WHOLE).generate(dataDirectory, 2);
        cluster = TestCluster.start(
                dataDirectory,
                stateDirectory,
                1,
                List.of(),
                Map.of("spool.memory_limit", "2MB", "spool.disk_limit", "2MB"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void readsEveryRowInOrderAlthoughItsPagesExceedTheSpool() throws IOException {
        for (OptionalLong pageRowCount : List.of(OptionalLong.empty(), OptionalLong.of(SALE_COUNT))) {
            List<Long> ids = new ArrayList<>();
            try (ResultReader<JsonNode> reader = client.readResult(ALL_SALES, DECODER, pageRowCount)) {
                while (reader.hasNextPage()) {
                    reader.readPage()
                            .content()
                            .forEach(row -> ids.add(row.get(0).asLong()));
                }
            }
            assertThat(ids).hasSize(SALE_COUNT).isSorted();
            assertThat(ids.stream().distinct().count()).isEqualTo(SALE_COUNT);
        }
    }

    @Test
    void bindsParametersOfEveryType() throws IOException {
        QueryRequest request = QueryRequest.of(
                "SELECT ?, ?, ?, ?, ?, ?::date, ?::timestamp, ?::double, ?::int",
                "it's",
                true,
                Long.MAX_VALUE,
                new BigDecimal("0.10"),
                new BigDecimal("1E+3"),
                LocalDate.of(2026, 3, 1),
                LocalDateTime.of(2026, 3, 1, 8, 30),
                Double.NaN,
                null);

        try (ResultReader<JsonNode> reader = client.readResult(request, DECODER)) {
            assertThat(reader.readPage().content().toString().replace('"', '`'))
                    .isEqualTo("[[`it's`,true,9223372036854775807,`0.10`,`1000`,`2026-03-01`,"
                            + "`2026-03-01T08:30:00`,`NaN`,null]]");
        }
        assertFailure(ErrorCode.INVALID_VALUE, () -> QueryRequest.of("SELECT ?", List.of()));
    }

    @Test
    void aWholeBigDecimalDividesAsADecimal() throws IOException {
        QueryRequest request = QueryRequest.of(
                "SELECT 150 / ? = 1.5, 150 / ? = -1.5, 2000000000 * ? = 20000000000 LIMIT ?",
                new BigDecimal("100"),
                new BigDecimal("-1E+2"),
                BigDecimal.TEN,
                BigDecimal.ONE);

        try (ResultReader<JsonNode> reader = client.readResult(request, DECODER)) {
            assertThat(reader.readPage().content()).hasToString("[[true,true,true]]");
        }
    }

    @Test
    void floatsAndTimestampsKeepTheirTypes() throws IOException {
        QueryRequest request = QueryRequest.of(
                "SELECT DATE '2026-01-03' < ?, 0.1::real = ?, ? / 9007199254740992 > 0",
                LocalDateTime.of(2026, 1, 3, 12, 0),
                0.1f,
                1000.0);

        try (ResultReader<JsonNode> reader = client.readResult(request, DECODER)) {
            assertThat(reader.readPage().content()).hasToString("[[true,true,true]]");
        }
    }

    @Test
    void aSubmissionWhoseResponseIsLostCreatesOneQuery() throws IOException {
        long admittedCount = cluster.sumMetric("zaffre_queries_admitted_total");
        try (ResponseDroppingProxy proxy = new ResponseDroppingProxy(url);
                ZaffreClient proxiedClient = new ZaffreClient(List.of(proxy.getUrl()))) {
            proxy.dropNextResponse();

            try (ResultReader<JsonNode> reader = proxiedClient.readResult(QueryRequest.of("SELECT 7"), DECODER)) {
                assertThat(proxy.hasPendingDrop()).isFalse();
                proxy.dropNextResponse();
                assertThat(reader.readPage().content()).hasToString("[[7]]");
            }
        }
        assertThat(cluster.sumMetric("zaffre_queries_admitted_total")).isEqualTo(admittedCount + 1);
    }

    @Test
    void failsOverWhenTheCoordinatorIsLostBeforeTheFirstPage() throws IOException {
        ResponseDroppingProxy proxy = new ResponseDroppingProxy(url);
        try (ZaffreClient failoverClient = new ZaffreClient(List.of(proxy.getUrl(), url));
                ResultReader<JsonNode> reader = failoverClient.readResult(QueryRequest.of("SELECT 7"), DECODER)) {
            assertThat(reader.getQuery().getCoordinatorUrl().getPort())
                    .isEqualTo(proxy.getUrl().getPort());
            proxy.close();

            assertThat(reader.readPage().content()).hasToString("[[7]]");
        }
    }

    @Test
    void aRequestDoesNotSpendItsAttemptsOnTheClosedConnectionsOfThePool() throws Exception {
        try (ResponseDroppingProxy proxy = new ResponseDroppingProxy(url);
                ZaffreClient proxyClient = new ZaffreClient(List.of(proxy.getUrl()));
                Query query = proxyClient.submit(ALL_SALES)) {
            CountDownLatch openResponses = new CountDownLatch(8);
            PageDecoder<Integer> waitingDecoder = new PageDecoder<>() {
                @Override
                public PageFormat getFormat() {
                    return PageFormat.JSON;
                }

                @Override
                public Integer decode(InputStream body) throws IOException {
                    openResponses.countDown();
                    Uninterruptibles.awaitUninterruptibly(openResponses);
                    return body.readAllBytes().length;
                }
            };
            QueryRows.runConcurrently(
                    Collections.nCopies(8, () -> query.fetchPage(FetchRequest.of(0, 1), waitingDecoder)));
            proxy.closeConnections();

            assertThat(query.fetchPage(FetchRequest.of(0, 1), DECODER).rowCount())
                    .isEqualTo(1);
        }
    }

    @Test
    void failsRatherThanRestartsOnceRowsHaveBeenRead() throws IOException {
        ResponseDroppingProxy proxy = new ResponseDroppingProxy(url);
        try (ZaffreClient failoverClient =
                new ZaffreClient(List.of(proxy.getUrl(), url), ClientSecurity.NONE, Duration.ofSeconds(1))) {
            ResultReader<JsonNode> reader =
                    failoverClient.readResult(QueryRequest.of("SELECT * FROM store"), DECODER, OptionalLong.of(10));
            reader.readPage();
            proxy.close();

            assertThatThrownBy(reader::readPage)
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("reconnect timeout of 1 s");
        }
    }
}
