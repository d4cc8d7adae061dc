package dev.zaffre.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.testing.Polling;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SpoolTest {
    private static final long MEMORY_LIMIT = 8 << 20;

    private final FakeSegmentStore store = new FakeSegmentStore();
    private final Spool spool = new Spool(
            store, new Configuration(Map.of("spool.memory_limit", String.valueOf(MEMORY_LIMIT))), new Metrics());
    private final List<SpooledResult> results = new ArrayList<>();

    @AfterEach
    void closeSpool() {
        results.forEach(result -> result.abortResult(new ZaffreException(ErrorCode.CANCELLED, "The test ended")));
        spool.close();
        assertThat(spool.getUsage()).isEqualTo(new SpoolUsage(0, 0, 0));
        assertThat(store.segments).isEmpty();
    }

    @Test
    void aDiskThatAnotherProgramFillsCausesBackpressureAndRefusalsUntilItHasSpace() {
        store.isFull = true;
        SpooledResult result = admitResult(30 << 20);
        CompletableFuture<Void> production = CompletableFuture.runAsync(() -> appendRows(result, 300_000));
        Polling.waitUntil("the producer is blocked", () -> result.getBlocker() != null);
        Polling.waitUntil("a write has failed", () -> spool.lock.read(spool.manager::isDiskFull));
        assertThatThrownBy(() -> admitResult(30 << 20))
                .isInstanceOfSatisfying(
                        ZaffreException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.BUSY));
        for (long offset = 0; offset < 120_000; offset += 60_000) {
            NumberedRows.assertRows(result, awaitPage(result, offset, 60_000), 0);
            assertThat(spool.getUsage().memoryBytes()).isLessThanOrEqualTo(MEMORY_LIMIT);
        }
        assertThat(production).isNotDone();
        store.isFull = false;
        result.whenSpooled().orTimeout(30, TimeUnit.SECONDS).join();
        admitResult(30 << 20);
        NumberedRows.assertRows(result, awaitPage(result, 120_000, 180_000), 0);
    }

    @Test
    void theReservationShrinksToTheActualBytesOnceSpooled() {
        SpooledResult result = admitResult(100 << 20);
        assertThat(spool.getUsage().committedBytes()).isGreaterThan(100 << 20);
        appendRows(result, 1000);
        assertThat(spool.getUsage().committedBytes())
                .isEqualTo(result.getStatus().byteCount());
    }

    @Test
    void theRowsThatAreReadLastSpillFirstAndAcknowledgedOnesFreeTheDisk() {
        SpooledResult smallResult = admitResult(0);
        appendRows(smallResult, 10);
        SpooledResult result = admitResult(0);
        appendRows(result, 200_000);
        assertThat(awaitPage(smallResult, 0, 10).inMemory()).isTrue();
        assertThat(awaitPage(result, 0, 10_000).inMemory()).isTrue();
        assertThat(awaitPage(result, 100_000, 10_000).inMemory()).isFalse();
        awaitPage(result, 200_000, 1);
        Polling.waitUntil("the disk is empty", () -> spool.getUsage().diskBytes() == 0);
    }

    @Test
    void aRowLargerThanTheMemoryPassesThroughToTheDisk() {
        SpooledResult result = admitResult(0);
        String text = "x ".repeat((int) MEMORY_LIMIT);
        NumberedRows.appendRows(result, List.of(List.of(0L, text)));
        result.finish();
        Polling.waitUntil(
                "the row is on disk",
                () -> spool.getUsage().diskBytes() > 0 && spool.getUsage().memoryBytes() == 0);
        try (PageCursor cursor = result.openCursor(awaitPage(result, 0, 1))) {
            assertThat(cursor.readBatch().getColumn(1).getStringLength(0)).isEqualTo(text.length());
        }
    }

    @Test
    void spareBuffersOfALargeResultAreFreedOnceItStopsGrowing() {
        try (Spool largeSpool =
                new Spool(store, new Configuration(Map.of("spool.memory_limit", "1GB")), new Metrics())) {
            SpooledResult result = largeSpool.admitResult(NumberedRows.TYPES, 0);
            appendRows(result, 300_000);
            NumberedRows.assertRows(result, awaitPage(result, 150_000, 150_000), 0);
            awaitPage(result, 300_000, 1);
            Polling.waitUntil("the pool is empty", () -> largeSpool.pool.getUsedBytes() == 0);
        }
    }

    private SpooledResult admitResult(long expectedBytes) {
        results.add(spool.admitResult(NumberedRows.TYPES, expectedBytes));
        return results.getLast();
    }

    private static void appendRows(SpooledResult result, int rowCount) {
        NumberedRows.writeResult(
                result, rowCount, 1000, () -> result.whenFailed().isDone());
    }

    private static Page awaitPage(SpooledResult result, long offset, long limit) {
        return result.awaitPage(new PageRequest(offset, limit, offset))
                .orTimeout(30, TimeUnit.SECONDS)
                .join();
    }
}
