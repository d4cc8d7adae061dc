package dev.zaffre.table.transaction;

import static dev.zaffre.table.StorageCluster.WRITER;
import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.CatalogFile;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.testing.DuckDb;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes that begin while a stopped coordinator still has a lease. */
@Tag("slow")
class LostCoordinatorTest {
    private static final Duration LEASE_DURATION = Duration.ofSeconds(7);

    @TempDir
    Path root;

    private StorageCluster cluster;
    private TableChange addition;

    @BeforeEach
    void addTable() {
        cluster = new StorageCluster(root);
        cluster.setSetting("storage.recovery_timeout", "100ms");
        cluster.setSetting("storage.report_interval", "50ms");
        cluster.startNodes(3);
        addition = new TableChange(Action.ADD, "t", writeRows(0));
        cluster.changeTable(WRITER, addition);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void aChangeStoresNoFileWhileAnOutdatedCoordinatorHasALease() {
        Append append = new Append("t", writeRows(1), null, null);
        Stopwatch leaseAge = addAndStopCoordinator();
        var change = CompletableFuture.supplyAsync(
                () -> cluster.call(WRITER, TableAdministration.APPEND_ROWS, append), Thread::startVirtualThread);

        waitUntil(
                "the file is stored",
                () -> cluster.listFiles("worker-0", ".index").size() == 2);

        assertThat(leaseAge.elapsed()).isGreaterThan(LEASE_DURATION);
        assertThat(change).succeedsWithin(Duration.ofSeconds(90));
        assertThat(cluster.readTable("t")).hasSize(2);
    }

    @Test
    void aRefusalWaitsForTheLeaseOfALostCoordinator() {
        Stopwatch leaseAge = addAndStopCoordinator();

        assertThatThrownBy(() -> cluster.changeTable(WRITER, addition)).hasMessageContaining("already exists");

        assertThat(leaseAge.elapsed()).isGreaterThan(LEASE_DURATION);
    }

    /** Returns a stopwatch that was started before the coordinator requested its lease. */
    private Stopwatch addAndStopCoordinator() {
        var catalog = new CatalogFile(new StorageDirectory(cluster.getNodeDirectory(WRITER)));
        waitUntil(
                "the workers vote",
                () -> catalog.readGroup().group().listVoterIds().containsAll(StorageCluster.listWorkerIds(3)));
        Stopwatch leaseAge = Stopwatch.createStarted();
        cluster.addCoordinator("coordinator-1");
        cluster.stopNode("coordinator-1");
        return leaseAge;
    }

    private Source writeRows(int id) {
        Path file = root.resolve(id + "/rows.parquet");
        DuckDb.writeParquet(file, "SELECT " + id + " AS id");
        return new Source(file.getParent().toString(), false, 3);
    }
}
