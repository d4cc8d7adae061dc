package dev.zaffre.coordinator.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.placement.WorkerAdministration;
import dev.zaffre.table.placement.WorkerAdministration.WorkerChange;
import dev.zaffre.testing.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each key has a bucket of its own, so the bounds of a file on a worker's disk name its bucket. */
final class BucketPlacementTest {
    private static final int KEY_COUNT = 8;
    private static final int PARTITION_ROW_COUNT = 2_000;

    @AutoClose
    private WriteCluster cluster;

    private int partitionCount;

    @Test
    void theFilesOfABucketStayOnTheSameWorkers(@TempDir Path root) throws IOException {
        cluster = new WriteCluster(root, Map.of());
        cluster.fetchRows("""
                CREATE TABLE t (part bigint, key bigint)
                WITH (partition_by = 'part', distribute_by = 'hash(key)', bucket_count = 200, file_rows = 1000)""");
        insertPartition();
        insertPartition();
        waitUntilBucketsAreTogether(WriteCluster.WORKER_IDS);

        cluster.nodes.stopNode("worker-1");
        insertPartition();
        cluster.nodes.startWorker("worker-1");
        waitUntilBucketsAreTogether(WriteCluster.WORKER_IDS);

        cluster.nodes.startWorker("worker-3");
        insertPartition();
        cluster.startCommand(WorkerAdministration.ADD_WORKER, new WorkerChange("worker-3"))
                .join();
        insertPartition();
        waitUntilBucketsAreTogether(StorageCluster.listWorkerIds(4));
        assertThat(cluster.listCopies("t", List.of("worker-3"))).isNotEmpty();

        cluster.startCommand(WorkerAdministration.DRAIN_WORKER, new WorkerChange("worker-2"))
                .join();
        insertPartition();
        waitUntilBucketsAreTogether(List.of("worker-0", "worker-1", "worker-3"));

        assertThat(cluster.fetchRows("SELECT count(*) FROM t GROUP BY key"))
                .hasSize(KEY_COUNT)
                .containsOnly("[" + partitionCount * PARTITION_ROW_COUNT / KEY_COUNT + "]");
    }

    private void insertPartition() throws IOException {
        cluster.fetchRows("INSERT INTO t SELECT %d, id %% %d FROM generate_series(1, %d) g(id)"
                .formatted(partitionCount++, KEY_COUNT, PARTITION_ROW_COUNT));
    }

    private void waitUntilBucketsAreTogether(List<String> workerIds) {
        Column key = new Column("key", Type.BIGINT);
        Polling.waitUntil("two workers have all partitions of each key", () -> {
            Multiset<List<String>> fileCounts = HashMultiset.create();
            for (String workerId : workerIds) {
                cluster.listCopies("t", List.of(workerId))
                        .forEach(copy -> fileCounts.add(
                                List.of(workerId, copy.getStatistics(0, key).minimum())));
            }
            return fileCounts.elementSet().size() == 2 * KEY_COUNT
                    && fileCounts.entrySet().stream().allMatch(entry -> entry.getCount() == partitionCount);
        });
    }
}
