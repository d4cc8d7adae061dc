package dev.zaffre.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.coordinator.admission.QueryOwner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PlanningSchedulerTest {
    @Test
    void mediumStatementsArePlannedConcurrentlyBesideALongOne() throws InterruptedException {
        long[] lengths = {1 << 20, 80_000, 80_000, 80_000, 80_000};
        CountDownLatch starts = new CountDownLatch(lengths.length);
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        try (PlanningScheduler scheduler = new PlanningScheduler(8)) {
            for (long length : lengths) {
                scheduler.schedulePlanning(
                        QueryOwner.SYSTEM,
                        /* shape= */ 0,
                        length,
                        () -> {
                            starts.countDown();
                            release.join();
                        });
            }
            boolean haveAllStarted = starts.await(30, TimeUnit.SECONDS);
            release.complete(true);

            assertThat(haveAllStarted).isTrue();
        }
    }
}
