package dev.zaffre.broadcast;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.broadcast.StoreCluster.Worker;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.retry.FailureRule;
import dev.zaffre.plan.ImageSpec.TableImage;
import dev.zaffre.plan.JoinType;
import dev.zaffre.transport.codec.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImageDirectoryTest {
    private static final List<Integer> KEY = List.of(0);

    @TempDir
    Path root;

    private StoreCluster cluster;
    private TestTable table;
    private TableImage spec;

    @BeforeEach
    void startCluster() {
        cluster = new StoreCluster(root, 3);
        table = TestTable.createProducts(cluster, 5_000);
        spec = table.createSpec(KEY);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void concurrentQueriesShareOneBuildThatSurvivesCancellation() {
        cluster.runPermission = new CompletableFuture<>();
        List<CompletableFuture<ImageLease>> leases = acquireLeases(600);
        leases.getFirst().cancel(false);
        cluster.runPermission.complete(null);

        assertThat(leases.stream()
                        .skip(1)
                        .map(lease -> lease.join().getDescriptors())
                        .distinct())
                .hasSize(1);
        assertThat(cluster.scans).hasSize(1);
        assertThat(cluster.directory.acquire(List.of(spec))).isCompleted();
    }

    @Test
    void failedBuildWakesEveryWaiterAndTheNextQuerySucceeds() {
        cluster.runPermission = new CompletableFuture<>();
        List<CompletableFuture<ImageLease>> leases = acquireLeases(15);
        cluster.runPermission.completeExceptionally(new ZaffreException(ErrorCode.DATA_UNAVAILABLE, "no replica"));
        leases.forEach(lease -> assertThatThrownBy(lease::join).hasRootCauseMessage("no replica"));

        cluster.runPermission = CompletableFuture.completedFuture(null);
        table.verifyJoin(cluster.workers.getFirst(), cluster.acquireDescriptor(spec));
    }

    @Test
    void addedColumnsAlignWithTheIndexAndCountNoBuildOrLoad() {
        ImageDescriptor narrow = cluster.acquireDescriptor(table.createSpec(List.of(0, 1), KEY));
        TestTable narrowView = new TestTable(table.version(), table.types().subList(0, 2), table.rows());
        cluster.workers.forEach(
                worker -> worker.runJoin(narrowView.createJoin(JoinType.INNER, null), narrow, table.listKeys()));

        ImageDescriptor wide = cluster.acquireDescriptor(spec);

        cluster.workers.forEach(worker -> table.verifyJoin(worker, wide));
        assertThat(cluster.scans.getLast().columns()).extracting(Column::name).containsExactly("c2");
        assertThat(cluster.sumMetric("builds")).isEqualTo(1);
        assertThat(cluster.workers).allMatch(worker -> worker.getMetric("loads") == 1);
    }

    @Test
    void eachStringColumnOfALargeTableHasItsOwnBuildThatOtherCoordinatorsFind() {
        TableImage largeSpec =
                new TableImage(spec.id(), spec.tableName(), spec.tableVersion(), 10_000_000, spec.columns(), KEY);

        ImageDescriptor descriptor = cluster.acquireDescriptor(largeSpec);
        ImageLease otherLease =
                cluster.createDirectory().acquire(List.of(largeSpec)).join();

        assertThat(listSections(otherLease)).isEqualTo(descriptor.listSections());
        assertThat(cluster.scans).hasSize(3).allMatch(scan -> scan.columns().size() == 1);
        cluster.workers.forEach(worker -> table.verifyJoin(worker, descriptor));
    }

    @Test
    void textKeepsItsValuesIfOnlySomeSplitsCompressIt() {
        // The five splits have 2,000 rows each. The second has few distinct values, and the fourth short ones.
        String prefix = "a long and repeated text é ".repeat(4);
        List<List<Object>> rows = IntStream.range(0, 10_000)
                .mapToObj(row -> Arrays.<Object>asList(
                        prefix + row,
                        row % 50 == 0
                                ? null
                                : row / 2_000 == 1 ? prefix + row % 3 : row / 2_000 == 3 ? "" + row : prefix + row))
                .toList();
        table = TestTable.create(cluster, List.of(Type.VARCHAR, Type.VARCHAR), rows);

        ImageDescriptor descriptor = cluster.acquireDescriptor(table.createSpec(KEY));

        // The builder alone would not compress a column of less than 1 MB.
        assertThat(descriptor.columns().getLast().id().size()).isLessThan(500_000);
        table.verifyJoin(cluster.workers.getFirst(), descriptor);
    }

    @Test
    void newTableVersionGetsItsOwnImage() {
        cluster.acquireDescriptor(spec);
        table = TestTable.createProducts(cluster, 4_000);

        table.verifyJoin(cluster.workers.getFirst(), cluster.acquireDescriptor(table.createSpec(KEY)));
        assertThat(cluster.sumMetric("builds")).isEqualTo(2);
    }

    @Test
    void otherCoordinatorFindsTheExistingImage() {
        ImageDescriptor descriptor = cluster.acquireDescriptor(spec);

        ImageLease lease = cluster.createDirectory().acquire(List.of(spec)).join();

        assertThat(listSections(lease)).isEqualTo(descriptor.listSections());
        assertThat(cluster.scans).hasSize(1);
    }

    @Test
    void coordinatorsThatStartTogetherShareOneBuild() {
        cluster.runPermission = new CompletableFuture<>();
        CompletableFuture<ImageLease> first = cluster.directory.acquire(List.of(spec));
        CompletableFuture<ImageLease> second = cluster.createDirectory().acquire(List.of(spec));
        waitUntil("both coordinators have started a plan", () -> cluster.runs.size() == 2);
        cluster.runPermission.complete(null);

        assertThat(listSections(first.join())).isEqualTo(listSections(second.join()));
        assertThat(cluster.sumMetric("builds")).isEqualTo(1);
    }

    @Test
    void lostSourceIsReplacedByAnotherHolderWithoutABuild() {
        ImageDescriptor descriptor = cluster.acquireDescriptor(spec);
        Worker source = cluster.findSource(descriptor);
        List<Worker> others = cluster.listWorkersExcept(source);
        // Without a route through the last worker, the first one alone gets a copy.
        cluster.removeWorker(others.getLast());
        table.verifyJoin(others.getFirst(), descriptor);
        cluster.killWorker(source);

        table.verifyJoinWithOneRetry(others.getLast(), cluster, spec);

        assertThat(cluster.scans).hasSize(1);
    }

    @Test
    void anotherBuilderProducesTheSameSections() {
        ImageDescriptor descriptor = cluster.acquireDescriptor(spec);
        cluster.killWorker(cluster.findSource(descriptor));
        Worker worker =
                cluster.listWorkersExcept(cluster.findSource(descriptor)).getFirst();
        assertThatThrownBy(() -> table.verifyJoin(worker, descriptor))
                .isInstanceOfSatisfying(
                        ZaffreException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.WORKER_LOST));

        ImageDescriptor rebuilt = cluster.acquireDescriptor(spec);

        assertThat(rebuilt.index().source()).isNotEqualTo(descriptor.index().source());
        assertThat(rebuilt.listSections().stream().map(SectionDescriptor::id))
                .isEqualTo(descriptor.listSections().stream()
                        .map(SectionDescriptor::id)
                        .toList());
    }

    @Test
    void imageThatWorkersHoldIsHandedOutAtOnceAfterItsSourceDied() {
        ImageDescriptor descriptor = cluster.acquireDescriptor(spec);
        cluster.workers.forEach(worker -> table.verifyJoin(worker, descriptor));
        Worker source = cluster.findSource(descriptor);
        cluster.killWorker(source);
        cluster.removeWorker(source);

        assertThat(cluster.directory.acquire(List.of(spec))).isCompleted();
        cluster.listWorkersExcept(source).forEach(worker -> table.verifyJoin(worker, cluster.acquireDescriptor(spec)));
        assertThat(cluster.scans).hasSize(1);
    }

    @Test
    void keyIsUniqueOnlyOnceAnImageHasShownIt() {
        assertThat(cluster.directory.isUniqueKey(TestTable.NAME, table.version(), List.of("c0")))
                .isFalse();
        cluster.acquireDescriptor(spec);
        cluster.acquireDescriptor(table.createSpec(List.of(1)));

        assertThat(cluster.directory.isUniqueKey(TestTable.NAME, table.version(), List.of("c0")))
                .isTrue();
        assertThat(cluster.directory.isUniqueKey(TestTable.NAME, table.version(), List.of("c1")))
                .isFalse();
        assertThat(cluster.directory.isUniqueKey(TestTable.NAME, "other", List.of("c0")))
                .isFalse();
    }

    @Test
    void descriptorsSurviveSerialization() throws IOException {
        for (int rowCount : new int[] {10, 5_000}) {
            table = TestTable.createProducts(cluster, rowCount);
            try (ImageLease lease = cluster.acquireLease(table.createSubquerySpec(KEY))) {
                byte[] bytes = RecordCodec.encodeValue(lease.getDescriptors().get(TestTable.IMAGE_ID));
                ImageDescriptor copy = RecordCodec.decodeValue(bytes, ImageDescriptor.class);

                assertThat(RecordCodec.encodeValue(copy)).isEqualTo(bytes).hasSizeLessThan(2_000);
                assertThat(copy.isInline()).isEqualTo(rowCount == 10);
                cluster.workers.forEach(worker -> table.verifyJoin(worker, copy));
            }
        }
    }

    @Test
    void cancellationCancelsTheBuildOfASubquery() {
        cluster.runPermission = new CompletableFuture<>();

        cluster.directory.acquire(List.of(table.createSubquerySpec(KEY))).cancel(false);

        assertThat(cluster.runs).singleElement().matches(CompletableFuture::isCancelled);
    }

    @Test
    void aBuildThatKeepsLosingWorkersEndsAfterThreeBuilders() {
        AtomicInteger runCount = new AtomicInteger();
        PlanRunner runner = _ -> {
            runCount.incrementAndGet();
            return CompletableFuture.failedFuture(new ZaffreException(ErrorCode.WORKER_LOST, "No response to a ping"));
        };

        assertThat(cluster.directory.acquire(List.of(table.createSubquerySpec(KEY)), (_, _) -> runner))
                .isCompletedExceptionally();
        assertThat(runCount).hasValue(3);
    }

    @Test
    void enclosingSubqueriesDoNotRepeatTheBuildsOfAFailedImage() {
        AtomicInteger runCount = new AtomicInteger();
        PlanRunner innermostRunner = _ -> {
            runCount.incrementAndGet();
            return CompletableFuture.failedFuture(
                    new ZaffreException(ErrorCode.WORKER_LOST, "Cannot fetch the filter"));
        };

        CompletableFuture<ImageLease> lease = acquireNestedSubquery(3, innermostRunner);

        assertThatThrownBy(lease::join)
                .cause()
                .isInstanceOfSatisfying(
                        ZaffreException.class,
                        failure -> assertThat(FailureRule.classifyFailure(failure, false))
                                .isEqualTo(FailureRule.UNAVAILABLE_WORKER));
        assertThat(runCount).hasValue(3);
    }

    @Test
    void acquisitionWithoutWorkersFails() {
        cluster.workers.forEach(cluster::removeWorker);

        assertThatThrownBy(() -> cluster.acquireLease(spec)).hasMessageContaining("No live worker");
        assertThatThrownBy(() -> cluster.acquireLease(table.createSubquerySpec(KEY)))
                .hasMessageContaining("No live worker");
    }

    /** Acquires a subquery with {@code depth} levels, each of which first acquires the next. */
    private CompletableFuture<ImageLease> acquireNestedSubquery(int depth, PlanRunner innermostRunner) {
        PlanRunner runner = depth == 1
                ? innermostRunner
                : _ -> acquireNestedSubquery(depth - 1, innermostRunner).thenApply(_ -> List.of());
        return cluster.directory.acquire(List.of(table.createSubquerySpec(KEY)), (_, _) -> runner);
    }

    private List<SectionDescriptor> listSections(ImageLease lease) {
        return lease.getDescriptors().get(spec.id()).listSections();
    }

    private List<CompletableFuture<ImageLease>> acquireLeases(int count) {
        return Stream.generate(() -> cluster.directory.acquire(List.of(spec)))
                .limit(count)
                .toList();
    }
}
