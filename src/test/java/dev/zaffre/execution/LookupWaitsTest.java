package dev.zaffre.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LookupWaitsTest {
    @Test
    void aWaitCountsFromItsFirstRecordUntilAQuarterOfItsDurationAfterItsEnd() {
        AtomicLong nowNanos = new AtomicLong();
        LookupWaits waits = new LookupWaits(nowNanos::get);
        CompletableFuture<Boolean> rows = new CompletableFuture<>();
        assertThat(waits.isWaiting(0)).isFalse();
        waits.recordWait(rows);
        nowNanos.set(400);
        waits.recordWait(rows);
        assertThat(waits.isWaiting(400)).isTrue();
        assertThat(waits.isWaiting(401)).isFalse();

        rows.complete(true);
        nowNanos.set(499);
        assertThat(waits.isWaiting(400)).isTrue();
        nowNanos.set(500);
        assertThat(waits.isWaiting(0)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"4, true", "5, false"})
    void shortWaitsAddUpUnlessTheQueryWorksBetweenThem(long workNanos, boolean isWaiting) {
        AtomicLong nowNanos = new AtomicLong();
        LookupWaits waits = new LookupWaits(nowNanos::get);
        for (int index = 0; index < 5; index++) {
            nowNanos.addAndGet(workNanos);
            CompletableFuture<Boolean> rows = new CompletableFuture<>();
            waits.recordWait(rows);
            nowNanos.addAndGet(20);
            rows.complete(true);
        }

        assertThat(waits.isWaiting(100)).isEqualTo(isWaiting);
    }
}
