package dev.zaffre.client;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.cli.cluster.NodeEntry;
import dev.zaffre.cli.cluster.Role;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.testing.ProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorRestartIT {
    private static final int SALE_COUNT = 100_000;
    private static final QueryRequest ALL_SALES = QueryRequest.of("SELECT sale_id FROM sales ORDER BY 1");

    @Test
    void readersContinueAtTheirOffsetsAfterACrashAndAShutdown(@TempDir Path dataDirectory, @TempDir Path stateDirectory)
            throws Exception {
        new DatasetGenerator(new DatasetSpec(5, SALE_COUNT, 1_000, 1_000), Shard.WHOLE).generate(dataDirectory, 2);
        ProcessCluster cluster = ProcessCluster.startWithoutSimulator(dataDirectory, stateDirectory, "--workers=1");
        try {
            List<Long> durableIds = new ArrayList<>();
            ResultReader<JsonNode> durableReader = startReader(cluster, ALL_SALES.withDurable(true), durableIds);
            ResultReader<JsonNode> lostReader = startReader(cluster, ALL_SALES, new ArrayList<>());
            waitUntil("the result is durable", () -> fetchStatus(durableReader).isDurable());

            NodeEntry coordinator = cluster.killFirstNode(Role.COORDINATOR);
            FutureTask<List<Long>> reading = new FutureTask<>(() -> readRemainingIds(durableReader, durableIds));
            Thread.startVirtualThread(reading);
            cluster.restartNode(coordinator);

            assertThat(reading.get()).hasSize(SALE_COUNT).isSorted().doesNotHaveDuplicates();
            assertThatThrownBy(lostReader::readPage)
                    .isInstanceOfSatisfying(
                            ZaffreException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.QUERY_NOT_FOUND));

            List<Long> plainIds = new ArrayList<>();
            ResultReader<JsonNode> plainReader = startReader(cluster, ALL_SALES, plainIds);
            waitUntil("the result is spooled", () -> !fetchStatus(plainReader).isRunning());
            cluster.restartNode(coordinator);

            assertThat(readRemainingIds(plainReader, plainIds)).isEqualTo(durableIds);
        } finally {
            cluster.stop();
        }
    }

    private static ResultReader<JsonNode> startReader(ProcessCluster cluster, QueryRequest request, List<Long> ids)
            throws IOException {
        ResultReader<JsonNode> reader =
                cluster.getClient().readResult(request, new JsonRowsDecoder(), OptionalLong.of(7_000));
        reader.readPage().content().forEach(row -> ids.add(row.get(0).asLong()));
        return reader;
    }

    private static List<Long> readRemainingIds(ResultReader<JsonNode> reader, List<Long> ids) throws IOException {
        while (reader.hasNextPage()) {
            reader.readPage().content().forEach(row -> ids.add(row.get(0).asLong()));
        }
        return ids;
    }

    private static QueryStatus fetchStatus(ResultReader<?> reader) {
        try {
            return reader.getQuery().fetchStatus();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
