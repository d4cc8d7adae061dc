package dev.zaffre.spool;

import static dev.zaffre.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.testing.Fuzzer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class DamagedSegmentTest {
    private static final int FRAME_ROW_COUNT = 20;
    private static final int ROW_COUNT = 3 * FRAME_ROW_COUNT;

    private final FakeSegmentStore store = new FakeSegmentStore();

    /** No frame fits in memory, so each is on disk before the next is accepted. */
    private final Spool spool = new Spool(store, new Configuration(Map.of("spool.memory_limit", "1KB")), new Metrics());

    @AfterEach
    void closeSpool() {
        spool.close();
    }

    @Test
    @Tag(Fuzzer.TAG)
    void aPageHasTheRightRowsOrFails() throws Exception {
        byte[] validSegment = checkResult(UnaryOperator.identity());

        new Fuzzer("spool segments", 300, Fuzzer.hasCode(ErrorCode.DATA_CORRUPT))
                .assertSurvives(validSegment, bytes -> checkResult(_ -> bytes));
    }

    @Test
    void swappedFramesOfEqualSizeFailTheQuery() {
        SpooledResult result = NumberedRows.admitResult(spool, 0);
        for (long firstNumber : List.of(100L, 151L)) {
            NumberedRows.appendFrame(result, firstNumber, FRAME_ROW_COUNT);
            NumberedRows.awaitSpace(result);
        }
        result.finish();
        waitUntil("both frames are on disk", () -> spool.getUsage().memoryBytes() == 0);
        assertThat(store.segments.get(0L)).hasSameSizeAs(store.segments.get(1L));
        store.segments.put(0L, store.segments.put(1L, store.segments.get(0L)));

        try (PageCursor cursor =
                result.openCursor(result.awaitPage(new PageRequest(0, 1, 0)).join())) {
            assertThatThrownBy(cursor::readBatch).hasMessageContaining("not those that were written there");
        }
        assertThat(result.whenFailed().join().getCode()).isEqualTo(ErrorCode.DATA_CORRUPT);
    }

    /** Spools a result, changes its first segment, checks all rows, and returns the changed segment. */
    private byte[] checkResult(UnaryOperator<byte[]> changeSegment) {
        SpooledResult result = NumberedRows.admitResult(spool, 0);
        try {
            NumberedRows.writeResult(result, ROW_COUNT, FRAME_ROW_COUNT, () -> false);
            byte[] segment = store.segments.compute(
                    Collections.min(store.segments.keySet()), (_, bytes) -> changeSegment.apply(bytes));
            NumberedRows.assertRows(
                    result, result.awaitPage(new PageRequest(0, ROW_COUNT, 0)).join(), 0);
            return segment;
        } finally {
            result.abortResult(new ZaffreException(ErrorCode.CANCELLED, "The case ended"));
            while (spool.getUsage().memoryBytes() + spool.getUsage().diskBytes() > 0) {
                Thread.yield();
            }
        }
    }
}
