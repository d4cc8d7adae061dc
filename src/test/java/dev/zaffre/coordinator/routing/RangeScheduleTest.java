package dev.zaffre.coordinator.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.spool.ResultProgress;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RangeScheduleTest {
    private static final long SPOOLED_ROW_COUNT = 250_000;

    @ParameterizedTest
    @CsvSource({
        // No fetch, and only a first page.
        "0, 60000, false",
        "10000, 1, false",
        // 10,000 rows each second.
        "140000, 14000, false",
        "160000, 16000, true",
        // A fast export, and a client that has stopped near the end.
        "100000, 20, true",
        "240000, 600000, false"
    })
    void aRangeIsNeededTenSecondsBeforeItsClientReachesIt(
            long fetchedRowCount, long elapsedMillis, boolean isExpected) {
        assertThat(RangeSchedule.isNeededSoon(
                        new ResultProgress(SPOOLED_ROW_COUNT, 0, fetchedRowCount),
                        Duration.ofMillis(elapsedMillis).toNanos()))
                .isEqualTo(isExpected);
    }
}
