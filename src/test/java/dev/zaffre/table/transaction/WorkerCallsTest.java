package dev.zaffre.table.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.StorageMessages;
import dev.zaffre.table.catalog.StorageMessages.FileIds;
import dev.zaffre.table.catalog.StorageMessages.Report;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TestManifests;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class WorkerCallsTest {
    private final ReplicaLocations locations = new ReplicaLocations(new TablePins());
    private final WorkerCalls workerCalls = new WorkerCalls(locations);

    /** Each iteration of the wait for lost workers polls the failure detector. */
    private final AtomicInteger pollCount = new AtomicInteger();

    private final List<Manifest.Entry> files =
            TestManifests.createManifest(1, _ -> List.of("worker-0")).entries();

    @Test
    void aCommitDoesNotWaitForAFileThatItsConnectedWorkerHasDeleted() {
        try (Transport worker = TestNodes.startTransport("worker-0")) {
            reportFiles(worker, Set.of());
            locations.setFailureDetector(() -> {
                pollCount.incrementAndGet();
                return Set.of("worker-1");
            });

            assertThatThrownBy(() -> workerCalls.evacuateFiles(files, Set.of()))
                    .hasMessageContaining("No live worker has a copy");
            assertThat(pollCount).hasValueLessThan(2);
        }
    }

    @Test
    void aCommitWaitsForTheAbsentWorkerOfAFileAlthoughEnoughOthersAreConnected() {
        try (Transport absent = TestNodes.startTransport("worker-0");
                Transport other = TestNodes.startTransport("worker-1")) {
            reportFiles(other, Set.of());
            locations.setFailureDetector(() -> {
                if (pollCount.incrementAndGet() == 2) {
                    reportFiles(absent, Set.of(files.getFirst().fileId()));
                }
                return Set.of("worker-0");
            });

            assertThat(workerCalls.evacuateFiles(files, Set.of())).isEqualTo(files);
        }
    }

    @Test
    void aCommitTriesNoFurtherReceiverOnceTheLastCopyOfAFileIsDeleted() {
        try (Transport holder = TestNodes.startTransport("worker-1");
                Transport first = TestNodes.startTransport("worker-0");
                Transport second = TestNodes.startTransport("worker-2")) {
            Set<Long> fileIds = Set.of(files.getFirst().fileId());
            Connection holderConnection = reportFiles(holder, fileIds);
            AtomicInteger copyCount = new AtomicInteger();
            for (Transport worker : List.of(holder, first, second)) {
                worker.registerSyncHandler(StorageMessages.COPY_FILES, (_, _) -> {
                    copyCount.incrementAndGet();
                    addReport(holder, holderConnection, Set.of(), fileIds);
                    throw new ZaffreException(ErrorCode.DATA_UNAVAILABLE, "no source worked");
                });
            }
            reportFiles(first, Set.of());
            reportFiles(second, Set.of());

            assertThatThrownBy(() -> workerCalls.evacuateFiles(files, Set.of()))
                    .hasMessageContaining("no source worked");
            assertThat(copyCount).hasValue(1);
        }
    }

    @CanIgnoreReturnValue
    private Connection reportFiles(Transport worker, Set<Long> fileIds) {
        Connection connection = worker.connect(worker.getAddress());
        addReport(worker, connection, fileIds, Set.of());
        return connection;
    }

    private void addReport(Transport worker, Connection connection, Set<Long> addedIds, Set<Long> removedIds) {
        locations.addReport(
                connection,
                new Report(
                        worker.getAddress(),
                        "",
                        null,
                        Set.of(),
                        Set.of(),
                        FileIds.of(addedIds),
                        FileIds.of(removedIds),
                        Set.of(),
                        false,
                        Long.MAX_VALUE,
                        0));
    }
}
