package dev.zaffre.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.broadcast.StoreCluster.Worker;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.ImageSpec.TableImage;
import dev.zaffre.plan.JoinType;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Broadcasts over real sockets to more workers than a tree of a few levels holds. */
class ManyWorkersTest {
    private static final int WORKER_COUNT = Integer.getInteger("zaffre.test.workerCount", 120);
    private static final List<Integer> KEY = List.of(0);
    private static final int CHUNK_SIZE = 1 << 20;

    @TempDir
    Path root;

    private StoreCluster cluster;

    @BeforeEach
    void startCluster() {
        cluster = new StoreCluster(root, WORKER_COUNT);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void everyWorkerReceivesAndSendsOneCopyForEightCoordinators() {
        TestTable table = createTableOfTwoChunks();
        TableImage spec = table.createSpec(KEY);
        List<CompletableFuture<ImageLease>> leases =
                Stream.generate(cluster::createDirectory).limit(8).toList().stream()
                        .map(directory -> directory.acquire(List.of(spec)))
                        .toList();
        List<ImageDescriptor> descriptors = leases.stream()
                .map(lease -> lease.join().getDescriptors().get(spec.id()))
                .toList();

        StoreCluster.runConcurrently(IntStream.range(0, 2 * WORKER_COUNT)
                .mapToObj(index -> () -> verifyFirstRow(
                        table, cluster.workers.get(index / 2), descriptors.get(index % descriptors.size()))));

        Worker builder = cluster.findSource(descriptors.getFirst());
        long copySize = getCopySize(descriptors.getFirst());
        assertThat(cluster.sumMetric("builds")).isEqualTo(1);
        assertThat(builder.getMetric("sent_bytes")).isEqualTo(copySize);
        assertThat(cluster.listWorkersExcept(builder))
                .allSatisfy(
                        worker -> assertThat(worker.getMetric("received_bytes")).isEqualTo(copySize));
        // The stripes differ in size by less than a chunk.
        assertThat(cluster.workers).allSatisfy(worker -> {
            assertThat(worker.getMetric("sent_bytes")).isLessThanOrEqualTo(copySize + CHUNK_SIZE / 4);
            assertThat(worker.getMetric("loads")).isEqualTo(1);
            // Two parents, two children, and the coordinators that have searched here. Each of the three stripes may
            // also ask the coordinator of its first request for a route, or whether a slow parent is live.
            assertThat(worker.getConnectionCount()).isLessThanOrEqualTo(2 + 2 + 8 + 3);
        });
    }

    @Test
    void lateWorkersGetTheImageFromPeersAfterTheBuilderAndInnerNodesDied() {
        TestTable table = TestTable.createProducts(cluster, 500);
        TableImage spec = table.createSpec(KEY);
        ImageDescriptor descriptor = cluster.acquireDescriptor(spec);
        Worker builder = cluster.findSource(descriptor);
        List<Worker> receivers = cluster.listWorkersExcept(builder).stream()
                .sorted(Comparator.comparing(
                        worker -> worker.identity().address().port()))
                .toList();
        List<Worker> lateWorkers = List.of(receivers.get(0), receivers.get(WORKER_COUNT / 2), receivers.getLast());
        lateWorkers.forEach(cluster::removeWorker);
        StoreCluster.runConcurrently(cluster.workers.stream()
                .filter(worker -> !lateWorkers.contains(worker))
                .map(worker -> () -> table.verifyJoin(worker, descriptor)));

        Stream.of(builder, receivers.get(WORKER_COUNT / 4 - 1), receivers.get(WORKER_COUNT * 3 / 4))
                .forEach(cluster::killWorker);

        table.verifyJoin(lateWorkers.get(1), cluster.acquireDescriptor(spec));
        // A worker before all others in one tree has no ancestor there, and makes the coordinator find another source.
        cluster.removeWorker(builder);
        lateWorkers.forEach(worker -> table.verifyJoinWithOneRetry(worker, cluster, spec));
        assertThat(cluster.scans).hasSize(1);
        assertThat(lateWorkers).allMatch(worker -> worker.getMetric("received_bytes") == getCopySize(descriptor));
    }

    @Test
    void subqueryImagesShareConnectionsAndReachALoneWorkerThroughFewRelays() {
        TestTable table = TestTable.createProducts(cluster, 3_000);
        try (ImageLease lease = cluster.acquireLease(table.createSubquerySpec(KEY))) {
            ImageDescriptor descriptor = lease.getDescriptors().get(TestTable.IMAGE_ID);
            verifyFirstRow(
                    table,
                    cluster.listWorkersExcept(cluster.findSource(descriptor)).getFirst(),
                    descriptor);
            int depth = Integer.SIZE - Integer.numberOfLeadingZeros(WORKER_COUNT);
            assertThat(cluster.sumMetric("received_bytes")).isLessThanOrEqualTo(depth * getCopySize(descriptor));
        }

        for (int queryIndex = 0; queryIndex < 6; queryIndex++) {
            try (ImageLease lease = cluster.acquireLease(table.createSubquerySpec(KEY))) {
                ImageDescriptor descriptor = lease.getDescriptors().get(TestTable.IMAGE_ID);
                StoreCluster.runConcurrently(
                        cluster.workers.stream().map(worker -> () -> verifyFirstRow(table, worker, descriptor)));
            }
        }

        // A source shifts the positions by one at most. The roots also connect to each source.
        assertThat(cluster.workers)
                .allSatisfy(worker -> assertThat(worker.getConnectionCount()).isLessThanOrEqualTo(16));
    }

    /** Returns a table whose only large section fills almost two chunks. */
    private TestTable createTableOfTwoChunks() {
        Random random = new Random(1);
        List<List<Object>> rows = IntStream.range(0, 1_000)
                .mapToObj(row -> {
                    byte[] value = new byte[2_000];
                    random.nextBytes(value);
                    return List.<Object>of((long) row, value);
                })
                .toList();
        return TestTable.create(cluster, List.of(Type.BIGINT, Type.VARBINARY), rows);
    }

    private static void verifyFirstRow(TestTable table, Worker worker, ImageDescriptor descriptor) {
        List<List<Object>> keys = List.of(table.rows().getFirst().subList(0, 1));
        assertThat(worker.runJoin(table.createJoin(JoinType.INNER, null), descriptor, keys))
                .usingRecursiveComparison()
                .isEqualTo(table.rows().subList(0, 1));
    }

    /** Returns the size without the key column, which a join takes from its probe side. */
    private static long getCopySize(ImageDescriptor descriptor) {
        return descriptor.listSections().stream()
                .skip(1)
                .mapToLong(section -> section.id().size())
                .sum();
    }
}
