package dev.zaffre.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HoldingsTest {
    private static final long FILE_ID = 1;

    @Test
    void aWorkerWithAFailedDiskStaysUntilItsLastCopyHasAReplica() {
        Holdings holdings = new Holdings(_ -> true);
        try (Transport failed = TestNodes.startTransport("worker-0");
                Transport other = TestNodes.startTransport("worker-1")) {
            reportFile(holdings, failed, true);
            assertThat(holdings.getHolders(FILE_ID)).containsExactly("worker-0");
            assertThat(holdings.isLost("worker-0", Duration.ofHours(1))).isTrue();

            reportFile(holdings, other, false);

            assertThatThrownBy(() -> reportFile(holdings, failed, true)).hasMessageContaining("has failed");
            assertThat(holdings.getHolders(FILE_ID)).containsExactly("worker-1");
        }
    }

    private static void reportFile(Holdings holdings, Transport worker, boolean hasDiskFailed) {
        holdings.addReport(
                worker.connect(worker.getAddress()),
                new StorageMessages.Report(
                        worker.getAddress(),
                        "",
                        null,
                        Set.of(),
                        Set.of(FILE_ID),
                        Set.of(),
                        Set.of(),
                        hasDiskFailed,
                        Long.MAX_VALUE,
                        0));
    }
}
