package dev.zaffre.table.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.table.catalog.StorageMessages;
import dev.zaffre.table.catalog.StorageMessages.FileIds;
import dev.zaffre.table.catalog.StorageMessages.Instructions;
import dev.zaffre.table.catalog.StorageMessages.Report;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ReporterTest {
    /** If each report waited for the coordinator, their timeouts would outlast that of the first report. */
    @Test
    void theReportOfACopyWaitsOnlyForCoordinatorsThatHaveStarted() {
        try (Transport coordinator = TestNodes.startTransport("coordinator");
                Transport worker = TestNodes.startTransport("worker")) {
            CompletableFuture<Response<Empty>> start = new CompletableFuture<>();
            AtomicInteger reportCount = new AtomicInteger();
            coordinator.registerHandler(StorageMessages.OPEN_REPORTS, (_, _, _) -> start);
            coordinator.registerSyncHandler(StorageMessages.REPORT, (_, _) -> {
                reportCount.incrementAndGet();
                return new Instructions(true, 0, List.of(), Set.of(), null);
            });
            FileIds noFiles = FileIds.of(List.of());
            Reporter reporter = new Reporter(
                    1,
                    _ -> new Report(
                            worker.getAddress(),
                            "",
                            null,
                            Set.of(),
                            Set.of(),
                            noFiles,
                            noFiles,
                            Set.of(),
                            false,
                            0,
                            0));
            CompletableFuture<?> firstReport = reporter.addCoordinator(worker.connect(coordinator.getAddress()));

            for (int index = 0; index < 20; index++) {
                reporter.reportToConnected();
            }
            start.complete(Response.of(Empty.INSTANCE));
            firstReport.join();
            reporter.reportToConnected();

            assertThat(reportCount).hasValue(2);
        }
    }
}
