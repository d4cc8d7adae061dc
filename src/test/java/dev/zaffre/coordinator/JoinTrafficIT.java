package dev.zaffre.coordinator;

import static dev.zaffre.cli.cluster.Role.LOOKUP_SIMULATOR;
import static dev.zaffre.cli.cluster.Role.WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.cli.cluster.NodeEntry;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.testing.ProcessCluster;
import dev.zaffre.testing.QueryRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Checks, by the public metrics, that join state moves once in a cluster with two coordinators and two lookup shards. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class JoinTrafficIT {
    private static final int WORKER_COUNT = 2;
    private static final int CATEGORY_COUNT = 40;
    private static final String PRODUCT_JOIN =
            "SELECT count(p.category) FROM sales s JOIN product p ON s.product_id = p.product_id";
    private static final String PROFILE_JOIN =
            "SELECT count(c.%s) FROM sales s LEFT JOIN customer_profile c ON s.customer_id = c.customer_id";

    private static ProcessCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory) throws Exception {
        new DatasetGenerator(new DatasetSpec(5, 300_000, 20_000, 20_000), Shard.WHOLE).generate(dataDirectory, 2);
        cluster = ProcessCluster.start(
                dataDirectory,
                stateDirectory,
                "--workers=" + WORKER_COUNT,
                "--coordinators=2",
                "--replicas=1",
                "--lookup-shards=2",
                "--set=lookup_simulator.latency=200ms",
                "--set=lookup.timeout=8s");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.stop();
    }

    @Test
    void concurrentJoinsWithDifferentFiltersShareOneBuildAndOneLoadPerWorker() throws Exception {
        List<Callable<Long>> joins = IntStream.range(0, CATEGORY_COUNT)
                .<Callable<Long>>mapToObj(
                        index -> () -> fetchCount(PRODUCT_JOIN + " WHERE p.category = 'category_" + index + "'"))
                .toList();
        long rowCount = QueryRows.runConcurrently(joins).stream()
                .mapToLong(Long::longValue)
                .sum();
        long sentBytes = cluster.sumMetric(WORKER, "zaffre_broadcast_sent_bytes_total");

        assertThat(rowCount).isPositive().isEqualTo(fetchCount(PRODUCT_JOIN));
        assertThat(cluster.sumMetric(WORKER, "zaffre_broadcast_builds_total")).isOne();
        assertThat(cluster.readMetric(WORKER, "zaffre_broadcast_loads_total")).containsOnly(1L);
        assertThat(cluster.sumMetric(WORKER, "zaffre_broadcast_received_bytes_total"))
                .isPositive()
                .isEqualTo(sentBytes);
    }

    @Test
    void aWorkerRequestsEachKeyOnceInBatchesAndNoNullKey() throws IOException {
        long distinctKeyCount = fetchCount("SELECT count(DISTINCT customer_id) FROM sales");
        long initialKeyCount = countServedKeys();
        long initialRequestCount = countServedRequests();

        assertThat(fetchCount(PROFILE_JOIN.formatted("city") + " WHERE s.customer_id IS NULL"))
                .isZero();
        assertThat(countServedKeys()).isEqualTo(initialKeyCount);

        assertThat(fetchCount(PROFILE_JOIN.formatted("city"))).isPositive();
        long keyCount = countServedKeys() - initialKeyCount;
        assertThat(keyCount).isBetween(distinctKeyCount, WORKER_COUNT * distinctKeyCount);
        assertThat(countServedRequests() - initialRequestCount).isBetween(keyCount / 1000, keyCount / 20);
    }

    /** Runs last, because the shard's restart empties the caches once more when each coordinator has reconnected. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aDeadLookupShardFailsTheQueryAndLeavesNoCachedAbsence() throws Exception {
        long expectedCount = fetchCount(PROFILE_JOIN.formatted("birth_year"));
        NodeEntry shard = cluster.killFirstNode(LOOKUP_SIMULATOR);

        QueryRows.assertFailure(ErrorCode.LOOKUP_FAILED, () -> fetchCount(PROFILE_JOIN.formatted("segment")));
        cluster.waitUntilWorkersAreIdle();

        cluster.restartNode(shard);
        assertThat(fetchCount(PROFILE_JOIN.formatted("segment"))).isEqualTo(expectedCount);
    }

    private static long fetchCount(String sql) throws IOException {
        return QueryRows.fetchCount(cluster.getClient(), sql);
    }

    private static long countServedKeys() {
        return cluster.sumMetric(LOOKUP_SIMULATOR, "zaffre_lookup_keys_total");
    }

    private static long countServedRequests() {
        return cluster.sumMetric(LOOKUP_SIMULATOR, "zaffre_lookup_requests_total");
    }
}
