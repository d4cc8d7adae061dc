package dev.zaffre.table.catalog;

import static dev.zaffre.table.StorageCluster.WRITER;
import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.metadata.ManifestRevision;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The table {@code t} starts with the id 0. */
@Tag("slow")
final class TableReservationsTest {
    private static final String OTHER = "coordinator-1";
    private static final int MAX_ATTEMPT_COUNT = 5;

    @TempDir
    Path root;

    private StorageCluster cluster;
    private CoordinatorStorage other;

    @BeforeEach
    void startCluster() {
        cluster = new StorageCluster(root);
        cluster.setSetting("storage.compaction_interval", "1h");
        cluster.startNodes(2);
        cluster.changeTable(WRITER, new TableChange(Action.ADD, "t", writeSource(0)));
        other = cluster.addCoordinator(OTHER);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void aChangeCommitsAlthoughAnotherCoordinatorAppendsDuringEachAttempt() throws IOException {
        List<CompletableFuture<?>> appends = new ArrayList<>();
        boolean isCommitted = false;
        try (CatalogChange change = cluster.getWriter().getCatalog().beginChange()) {
            while (!isCommitted && appends.size() < MAX_ATTEMPT_COUNT) {
                TableSet tables = change.readLatestTables();
                CatalogUpdate update = new CatalogUpdate(tables.getState());
                TableVersion table = tables.getReadableTable("t");
                ManifestRevision truncation = new ManifestRevision(table.getIndex());
                truncation.replaceFiles(table.getManifest().entries(), List.of());
                update.putTable("t", truncation.createManifest());
                appends.add(startAppend(OTHER, appends.size() + 1));
                waitUntil(
                        "the append has ended or waits", () -> appends.getLast().isDone() || isWaiting(OTHER));
                isCommitted = change.commitUpdate(update);
            }
        }
        appends.forEach(CompletableFuture::join);

        assertThat(isCommitted).isTrue();
        assertThat(cluster.readTable("t")).containsExactly(List.of((long) appends.size()));
    }

    @Test
    void reservedFilesDelayADeleteButNoAppend() {
        CompletableFuture<?> deletion;
        try (CatalogChange change = cluster.getWriter().getCatalog().beginChange()) {
            deletion = startBlockedDeletion(change);

            startAppend(OTHER, 1).join();

            assertThat(cluster.readTable("t")).hasSize(2);
        }
        deletion.join();
        assertThat(cluster.readTable("t")).containsExactly(List.of(1L));
    }

    @Test
    @ExpectedToFail(value = "A table command is a blocking call", withExceptions = AssertionError.class)
    void aWaitingTableCommandHoldsNoThread() {
        CompletableFuture<?> deletion;
        long threadCount;
        try (CatalogChange change = cluster.getWriter().getCatalog().beginChange()) {
            deletion = startBlockedDeletion(change);
            threadCount = Thread.getAllStackTraces().values().stream()
                    .filter(frames -> Arrays.toString(frames).contains("TableChanges.runCommand"))
                    .count();
        }
        deletion.join();

        assertThat(threadCount).as("threads of table commands").isZero();
    }

    @Test
    void aReservationEndsWithItsCoordinator() {
        TableReservations reservations = other.getCatalog().beginChange().getReservations();
        reservations.reserveFiles(Set.of("t"));
        reservations.reserveExclusively(Set.of("t"));
        CompletableFuture<?> append = startAppend(WRITER, 1);
        waitUntil("the append waits", () -> isWaiting(WRITER));

        cluster.stopNode(OTHER);

        append.join();
        assertThat(cluster.readTable("t")).hasSize(2);
    }

    @Test
    void aReservationEndsWhenItsCoordinatorLosesAWorker() {
        cluster.startWorker("worker-2");
        waitUntil(
                "the holder knows the worker", () -> other.getReplicaLocations().findWorker("worker-2") != null);
        try (CatalogChange holder = other.getCatalog().beginChange()) {
            holder.getReservations().reserveFiles(Set.of("t"));
            holder.getReservations().reserveExclusively(Set.of("t"));
            CompletableFuture<?> append = startAppend(WRITER, 1);
            waitUntil("the append waits", () -> isWaiting(WRITER));

            cluster.stopNode("worker-2");

            waitUntil("the append has ended", append::isDone);
            assertThat(append).isCompleted();
        }
    }

    @Test
    void aCancellationEndsTheWait() {
        try (CatalogChange holder = other.getCatalog().beginChange();
                CatalogChange waiter = cluster.getWriter().getCatalog().beginChange()) {
            holder.getReservations().reserveFiles(Set.of("t"));
            waiter.getReservations().setCancellationCheck(() -> {
                throw new ZaffreException(ErrorCode.CANCELLED, "cancelled");
            });

            assertThatThrownBy(() -> waiter.getReservations().reserveFiles(Set.of("t")))
                    .hasMessage("cancelled");
        }
    }

    @Test
    void theLockTimeoutEndsTheWait() {
        try (CatalogChange holder = other.getCatalog().beginChange();
                CatalogChange waiter = cluster.getWriter().getCatalog().beginChange()) {
            holder.getReservations().reserveFiles(Set.of("t"));
            waiter.getReservations().setLockTimeout(Duration.ofMillis(1));

            assertThatThrownBy(() -> waiter.getReservations().reserveFiles(Set.of("t")))
                    .hasMessage("The wait for another write exceeded lock_timeout=1ms");
        }
    }

    /** Returns whether the coordinator has a position in the queue, beside its one change. */
    private boolean isWaiting(String coordinatorId) {
        return new CatalogFile(new StorageDirectory(cluster.getNodeDirectory(WRITER)))
                        .readGroup().computeLastVersion().openChanges().stream()
                                .filter(change -> change.ownerId().equals(coordinatorId))
                                .count()
                > 1;
    }

    /** Reserves the table for {@code holder}, and returns a deletion once it waits for that reservation. */
    private CompletableFuture<?> startBlockedDeletion(CatalogChange holder) {
        holder.getReservations().reserveFiles(Set.of("T"));
        CompletableFuture<?> deletion = CompletableFuture.runAsync(
                () -> cluster.call(
                        OTHER, TableAdministration.DELETE_ROWS, new TableAdministration.Deletion("t", "id = 0")),
                BlockingTasks::start);
        waitUntil("the deletion waits", () -> isWaiting(OTHER));
        return deletion;
    }

    private CompletableFuture<?> startAppend(String coordinatorId, int id) {
        TableAdministration.Append append = new TableAdministration.Append("t", writeSource(id), null, null);
        return CompletableFuture.runAsync(
                () -> cluster.call(coordinatorId, TableAdministration.APPEND_ROWS, append), BlockingTasks::start);
    }

    private Source writeSource(int id) {
        Path path = root.resolve(id + ".parquet");
        DuckDb.writeParquet(path, "SELECT " + id + "::BIGINT AS id");
        return new Source(path.toString(), false, 0);
    }
}
