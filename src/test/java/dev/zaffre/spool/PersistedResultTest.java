package dev.zaffre.spool;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.Workload;
import dev.zaffre.common.ZaffreException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PersistedResultTest {
    private static final int ROW_COUNT = 20_000;
    private static final String DESCRIPTION = "of its query";
    private static final ZaffreException CANCELLATION = new ZaffreException(ErrorCode.CANCELLED, "Deleted");

    private final List<Spool> spools = new ArrayList<>();
    private final FakeSegmentStore store = new FakeSegmentStore();
    private final SpooledResult result = NumberedRows.admitResult(openSpool(store), 0);

    @AfterEach
    void closeSpools() {
        store.syncPermit.complete(true);
        spools.forEach(Spool::close);
    }

    @Test
    void isReadableWhileItSyncsAndSurvivesPowerLossOnlyAfterwards() {
        store.syncPermit = new CompletableFuture<>();
        CompletableFuture<?> persistence = spoolAndPersist();
        assertRows(result, 0);
        assertThat(persistence).isNotDone();
        FakeSegmentStore earlyDisk = store.copyAfterPowerLoss();
        assertThat(openSpool(earlyDisk).takeStoredResults()).isEmpty();
        assertThat(earlyDisk.segments).isEmpty();

        store.syncPermit.complete(true);
        persistence.join();

        assertRows(restoreResult(store.copyAfterPowerLoss()), 0);
    }

    @Test
    void keepsATruncatedSegmentTruncated() {
        NumberedRows.appendFrame(result, 0, 1000);
        assertThat(result.tryTruncate(400)).isTrue();
        NumberedRows.appendFrame(result, 400, ROW_COUNT - 400);
        NumberedRows.awaitSpace(result);
        result.finish();
        result.persistResult("name", DESCRIPTION).join();

        assertRows(restoreResult(store.copyAfterPowerLoss()), 0);
    }

    @Test
    void aFullDiskFailsTheCallButNotTheResult() {
        NumberedRows.writeResult(result, 1000, 100, () -> false);
        store.isFull = true;
        assertThat(getFailureCode(result.persistResult("name", DESCRIPTION))).isEqualTo(ErrorCode.DISK_FULL);
        assertThat(store.indexes).isEmpty();

        store.isFull = false;
        result.persistResult("name", DESCRIPTION).join();

        assertThat(restoreResult(store.copyAfterPowerLoss()).getStatus().rowCount())
                .isEqualTo(1000);
    }

    @Test
    void aFailedSyncIsNotReportedAsTransient() {
        store.failsSyncs = true;

        assertThat(getFailureCode(spoolAndPersist())).isEqualTo(ErrorCode.DATA_CORRUPT);
        assertThat(store.indexes).isEmpty();
    }

    @Test
    void aDeletionDuringTheSyncLeavesNoFile() {
        store.syncPermit = new CompletableFuture<>();
        CompletableFuture<?> persistence = spoolAndPersist();
        result.abortResult(CANCELLATION);
        store.syncPermit.complete(true);

        assertThat(getFailureCode(persistence)).isEqualTo(ErrorCode.CANCELLED);
        waitUntil("the disk is empty", () -> store.segments.isEmpty() && store.indexes.isEmpty());
    }

    @Test
    void aLostSegmentIsAnErrorAndNeverAShorterResult() {
        spoolAndPersist().join();
        FakeSegmentStore disk = store.copyAfterPowerLoss();
        disk.segments.remove(Collections.max(disk.segments.keySet()));
        SpooledResult restored = restoreResult(disk);

        assertThatThrownBy(() -> assertRows(restored, 0)).isInstanceOf(ZaffreException.class);
        assertThat(restored.whenFailed().join().getCode()).isEqualTo(ErrorCode.DATA_CORRUPT);
    }

    @Test
    void discardsAResultWhoseIndexIsDamaged() {
        spoolAndPersist().join();
        FakeSegmentStore disk = store.copyAfterPowerLoss();
        disk.indexes.get("name")[20] ^= 1;

        assertThat(openSpool(disk).takeStoredResults()).isEmpty();
        assertThat(disk.indexes).isEmpty();
        assertThat(disk.segments).isEmpty();
    }

    private CompletableFuture<?> spoolAndPersist() {
        NumberedRows.writeResult(result, ROW_COUNT, 100, () -> false);
        return result.persistResult("name", DESCRIPTION);
    }

    private Spool openSpool(FakeSegmentStore disk) {
        spools.add(new Spool(disk, new Configuration(Map.of("spool.memory_limit", "1MB")), new Metrics()));
        return spools.getLast();
    }

    private SpooledResult restoreResult(FakeSegmentStore disk) {
        Spool spool = openSpool(disk);
        StoredResult stored = spool.takeStoredResults().getFirst();
        assertThat(stored.getName()).isEqualTo("name");
        assertThat(stored.getDescription()).isEqualTo(DESCRIPTION);
        return spool.restoreResult(stored, Workload.SYSTEM, Long.MAX_VALUE);
    }

    private static ErrorCode getFailureCode(CompletableFuture<?> future) {
        return future.handle((_, failure) -> ZaffreException.from(failure).getCode())
                .join();
    }

    private static void assertRows(SpooledResult rows, long offset) {
        Page page = rows.awaitPage(new PageRequest(offset, ROW_COUNT, 0)).join();
        assertThat(page.getNextOffset()).isEqualTo(ROW_COUNT);
        NumberedRows.assertRows(rows, page, 0);
    }
}
