package dev.zaffre.broadcast;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.broadcast.StoreCluster.Worker;
import dev.zaffre.broadcast.cache.SectionProtocol;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.join.image.SectionId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a new version of a table costs the workers that hold the previous one. */
class TableChangeTest {
    private static final List<Integer> KEY = List.of(0);

    @TempDir
    Path root;

    private StoreCluster cluster;
    private TestTable table;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onePercentOfChangedRowsSendsAtMostFivePercent(boolean hasLongText) {
        startCluster(Map.of(), hasLongText);
        long imageBytes = cluster.sumMetric("received_bytes");

        verifyJoins(createNextVersion());

        assertThat(cluster.sumMetric("received_bytes") - imageBytes).isBetween(1L, imageBytes / 20);
    }

    @Test
    void unchangedRowsInAnotherOrderShareEverySection() {
        startCluster(Map.of(), false);
        long imageBytes = cluster.sumMetric("received_bytes");

        verifyJoins(TestTable.create(cluster, table.types(), table.rows().reversed()));

        assertThat(cluster.sumMetric("received_bytes")).isEqualTo(imageBytes);
        assertThat(cluster.workers).allMatch(worker -> worker.getMetric("loads") == 1);
    }

    @Test
    void versionThatTwoCoordinatorsPrepareIsBuiltOnceAndThenNeedsNoTransfer() {
        startCluster(Map.of(), false);
        TestTable next = createNextVersion();

        ImageDirectory otherDirectory = cluster.createDirectory();
        otherDirectory.acquire(List.of(table.createSpec(KEY))).join().close();

        StoreCluster.runConcurrently(Stream.of(cluster.directory, otherDirectory)
                .map(directory -> () -> cluster.prepareVersion(directory, next)));

        assertThat(cluster.sumMetric("builds")).isEqualTo(2);
        assertThat(cluster.directory.isUniqueKey(TestTable.NAME, next.version(), List.of("c0")))
                .isTrue();
        assertThat(cluster.directory.acquire(List.of(next.createSpec(KEY)))).isCompleted();
        long receivedBytes = cluster.sumMetric("received_bytes");
        verifyJoins(next);
        assertThat(cluster.sumMetric("received_bytes")).isEqualTo(receivedBytes);
    }

    @Test
    void repetitionOfAnAbortedChangeReusesItsSections() {
        startCluster(Map.of(), false);
        cluster.prepareVersion(cluster.directory, createNextVersion());
        long receivedBytes = cluster.sumMetric("received_bytes");

        verifyJoins(createNextVersion());

        assertThat(cluster.sumMetric("received_bytes")).isEqualTo(receivedBytes);
    }

    @Test
    void imageThatIsNoLongerUsedStopsDelayingChanges() {
        startCluster(Map.of(), false);

        for (int version = 0; version < 5; version++) {
            cluster.prepareVersion(cluster.directory, createNextVersion());
        }

        assertThat(cluster.sumMetric("builds")).isEqualTo(4);
    }

    @Test
    void changeOfALargeTableWaitsOnlyForAnImageWhoseUseHasRepeated() {
        cluster = new StoreCluster(root, 1);
        table = TestTable.createProducts(cluster, (int) ImagePreparer.MAX_CHEAP_ROW_COUNT + 1);
        var _ = cluster.acquireDescriptor(table.createSpec(KEY));

        cluster.prepareVersion(cluster.directory, createNextVersion());
        assertThat(cluster.sumMetric("builds")).isEqualTo(1);

        var _ = cluster.acquireDescriptor(table.createSpec(KEY));
        cluster.prepareVersion(cluster.directory, createNextVersion());
        assertThat(cluster.sumMetric("builds")).isEqualTo(2);
    }

    @Test
    void newWorkerLoadsTheImagesInUseBeforeItJoins() {
        startCluster(Map.of(), false);

        Worker worker = cluster.addWorker();

        long receivedBytes = worker.getMetric("received_bytes");
        verifyJoins(table);
        assertThat(worker.getMetric("received_bytes")).isPositive().isEqualTo(receivedBytes);
    }

    @Test
    void workerLoadsARecurringImageThatNoneOfItsQueriesHasRead() {
        cluster = new StoreCluster(root, 1);
        Worker worker = cluster.addWorker();
        ImagePrefetcher prefetcher = worker.store().getPrefetcher();
        List<NodeAddress> coordinators = List.of(cluster.coordinatorTransport.getAddress());
        cluster.removeWorker(worker);
        table = TestTable.createProducts(cluster, 10_000);
        for (int count = 1; count < ImagePreparer.MIN_RECURRING_USE_COUNT; count++) {
            var _ = cluster.acquireDescriptor(table.createSpec(KEY));
        }
        prefetcher.loadRecurringSections(coordinators).join();
        assertThat(worker.getMetric("received_bytes")).isZero();

        ImageDescriptor descriptor = cluster.acquireDescriptor(table.createSpec(KEY));
        prefetcher.loadRecurringSections(coordinators).join();

        long receivedBytes = worker.getMetric("received_bytes");
        table.verifyJoin(worker, descriptor);
        assertThat(worker.getMetric("received_bytes")).isPositive().isEqualTo(receivedBytes);
    }

    @Test
    void failedPreparationLeavesTheBuildToTheFirstQuery() {
        startCluster(Map.of(), false);
        TestTable next = createNextVersion();
        cluster.runPermission = CompletableFuture.failedFuture(new ZaffreException(ErrorCode.BUSY, "no memory"));

        cluster.prepareVersion(cluster.directory, next);

        cluster.runPermission = CompletableFuture.completedFuture(null);
        verifyJoins(next);
    }

    @Test
    void outdatedVersionIsDeletedBelowTheDiskLimit() {
        startCluster(Map.of("broadcast.retention", "0"), false);
        Worker worker = cluster.listWorkersExcept(cluster.findSource(cluster.acquireDescriptor(table.createSpec(KEY))))
                .getFirst();
        TestTable next = createNextVersion();

        verifyJoins(next);

        long expectedBytes = cluster.acquireDescriptor(next.createSpec(KEY)).listSections().stream()
                .skip(1)
                .mapToLong(section -> section.id().size())
                .sum();
        waitUntil("only the new version is left", () -> worker.getGauge("mapped_bytes") == expectedBytes);
    }

    @Test
    void anEarlierVersionWhoseSectionsAreGoneIsBuiltAgain() {
        startCluster(Map.of("broadcast.retention", "0"), false);
        String imageId = SectionId.createImageId(TestTable.NAME, table.version(), List.of("c0"));
        verifyJoins(createNextVersion());
        for (Worker worker : cluster.workers) {
            waitUntil(
                    worker.identity().id() + " has deleted the first index",
                    () -> cluster
                            .coordinatorTransport
                            .connect(worker.identity().address())
                            .call(
                                    SectionProtocol.LIST_SECTIONS,
                                    new SectionProtocol.ImageReference(imageId),
                                    Duration.ofMinutes(1))
                            .join()
                            .sections()
                            .stream()
                            .noneMatch(SectionId::isIndex));
        }
        long buildCount = cluster.sumMetric("builds");

        cluster.prepareVersion(cluster.directory, table);

        assertThat(cluster.sumMetric("builds")).isGreaterThan(buildCount);
    }

    private void startCluster(Map<String, String> settings, boolean hasLongText) {
        cluster = new StoreCluster(root, 3, 4096, StoreCluster.UNLIMITED, settings);
        TestTable products = TestTable.createProducts(cluster, 10_000);
        String suffix = hasLongText ? " is a long text that compresses well".repeat(4) : "";
        table = TestTable.create(
                cluster,
                products.types(),
                products.rows().stream()
                        .map(row -> List.of(row.get(0), row.get(1), row.get(2) + suffix))
                        .toList());
        verifyJoins(table);
    }

    /** Updates, deletes or inserts one row in a hundred, and shuffles the rows. */
    private TestTable createNextVersion() {
        List<List<Object>> rows = new ArrayList<>(table.rows());
        for (int row = 0; row < rows.size(); row += 100) {
            rows.set(
                    row,
                    List.of(row % 200 == 0 ? rows.get(row).getFirst() : (long) row, "new category", "new name " + row));
        }
        Collections.shuffle(rows, new Random(1));
        return TestTable.create(cluster, table.types(), rows);
    }

    private void verifyJoins(TestTable version) {
        ImageDescriptor descriptor = cluster.acquireDescriptor(version.createSpec(KEY));
        cluster.workers.forEach(worker -> version.verifyJoin(worker, descriptor));
    }
}
