package dev.zaffre.table.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.TestManifests;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplicaLocationsTest {
    private static final long FILE_ID = 1;

    @Test
    void aWorkerWithAFailedDiskStaysUntilItsLastCopyHasAReplica() {
        ReplicaLocations replicaLocations = new ReplicaLocations(new TablePins());
        replicaLocations.retainTable(
                new ManifestIndex(TestManifests.createManifest(2, _ -> List.of("worker-0")), null));
        try (Transport failed = TestNodes.startTransport("worker-0");
                Transport other = TestNodes.startTransport("worker-1")) {
            reportFile(replicaLocations, failed, true);
            assertThat(replicaLocations.getHolders(FILE_ID)).containsExactly("worker-0");
            assertThat(replicaLocations.createLossTest(Duration.ofHours(1)).test("worker-0"))
                    .isTrue();

            reportFile(replicaLocations, other, false);

            assertThatThrownBy(() -> reportFile(replicaLocations, failed, true)).hasMessageContaining("has failed");
            assertThat(replicaLocations.getHolders(FILE_ID)).containsExactly("worker-1");
        }
    }

    private static void reportFile(ReplicaLocations replicaLocations, Transport worker, boolean hasDiskFailed) {
        replicaLocations.addReport(
                worker.connect(worker.getAddress()),
                new StorageMessages.Report(
                        worker.getAddress(),
                        "",
                        null,
                        Set.of(),
                        Set.of(),
                        StorageMessages.FileIds.of(Set.of(FILE_ID)),
                        StorageMessages.FileIds.of(Set.of()),
                        Set.of(),
                        hasDiskFailed,
                        Long.MAX_VALUE,
                        0));
    }
}
