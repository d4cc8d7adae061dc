package dev.zaffre.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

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
}
