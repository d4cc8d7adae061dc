package dev.zaffre.broadcast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.zaffre.broadcast.StoreCluster.Worker;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.ImageSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Images across restarts, and on disks that are damaged or fail. */
class ImageDiskTest {
    private static final List<Integer> KEY = List.of(0);

    private enum Damage {
        FLIP_BIT,
        TRUNCATE,
        DELETE
    }

    @TempDir
    Path root;

    private StoreCluster cluster;
    private TestTable table;

    @BeforeEach
    void startCluster() {
        cluster = new StoreCluster(root, 3, 4096, StoreCluster.UNLIMITED, Map.of("broadcast.fan_out", "1"));
        table = TestTable.createProducts(cluster, 5_000);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void restartOfEveryNodeNeedsNoBuildOrTransfer() {
        verifyJoins(table.createSpec(KEY), cluster.workers);

        cluster.restartWorkers(() -> {});

        assertThat(cluster.workers).allMatch(worker -> worker.getMetric("loads") == 1);
        verifyJoins(table.createSpec(KEY), cluster.workers);
        assertThat(cluster.scans).hasSize(1);
        assertThat(cluster.sumMetric("received_bytes")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"FLIP_BIT,false", "FLIP_BIT,true", "TRUNCATE,false", "TRUNCATE,true", "DELETE,false", "DELETE,true"})
    void damagedSavedCopiesCostOnlyARebuild(Damage damage, boolean isMetadata) {
        verifyJoins(table.createSpec(KEY), cluster.workers);

        cluster.restartWorkers(() -> damageSavedFiles(damage, isMetadata));

        verifyJoins(table.createSpec(KEY), cluster.workers);
        assertThat(cluster.scans).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void failingDiskAffectsOnlyItsWorkerAndOnlyWhileItFails(int workerIndex) throws IOException {
        Worker worker = cluster.workers.get(workerIndex);
        Path movedDirectory = Files.move(worker.directory(), root.resolve("moved"));
        Files.createFile(worker.directory());
        try {
            verifyJoins(table.createSubquerySpec(KEY), cluster.listWorkersExcept(worker));
            verifyJoins(table.createSpec(KEY), cluster.listWorkersExcept(worker));
            assertThatThrownBy(() -> verifyJoins(table.createSpec(KEY), List.of(worker)))
                    .extracting(failure -> ZaffreException.from(failure).getCode())
                    .isEqualTo(ErrorCode.DISK_FULL);
        } finally {
            Files.move(movedDirectory, worker.directory(), StandardCopyOption.REPLACE_EXISTING);
        }

        verifyJoins(table.createSpec(KEY), cluster.workers);
        assertThat(cluster.sumMetric("builds")).isEqualTo(2);
    }

    @Test
    void deletedDirectoriesAreCreatedAgain() throws IOException {
        for (Worker worker : cluster.workers) {
            MoreFiles.deleteRecursively(worker.directory());
        }

        verifyJoins(table.createSpec(KEY), cluster.workers);
    }

    /** Uses a new coordinator, which has to find the sections on the workers. */
    private void verifyJoins(ImageSpec spec, List<Worker> workers) {
        try (ImageLease lease = cluster.createDirectory().acquire(List.of(spec)).join()) {
            workers.forEach(
                    worker -> table.verifyJoin(worker, lease.getDescriptors().get(spec.id())));
        }
    }

    private void damageSavedFiles(Damage damage, boolean isMetadata) {
        try (Stream<Path> paths = Files.walk(root)) {
            List<Path> files = paths.filter(
                            path -> Files.isRegularFile(path) && path.toString().endsWith(".entry") == isMetadata)
                    .toList();
            assertThat(files).isNotEmpty();
            for (Path file : files) {
                byte[] content = Files.readAllBytes(file);
                content[content.length / 2] ^= 1;
                switch (damage) {
                    case FLIP_BIT -> Files.write(file, content);
                    case TRUNCATE -> Files.write(file, Arrays.copyOf(content, content.length / 2));
                    case DELETE -> Files.delete(file);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
