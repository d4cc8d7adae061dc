package dev.zaffre.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class IoThreadsTest {
    @Test
    void anInteractiveReadDoesNotWaitForBlockedBatchReads() {
        CompletableFuture<Void> batchReadEnd = new CompletableFuture<>();
        try (IoThreads threads = new IoThreads(1)) {
            for (int index = 0; index < 100; index++) {
                threads.getExecutor(/* isInteractive= */ false).execute(batchReadEnd::join);
            }

            assertThat(CompletableFuture.runAsync(() -> {}, threads.getExecutor(/* isInteractive= */ true)))
                    .succeedsWithin(Duration.ofSeconds(30));
        } finally {
            batchReadEnd.complete(null);
        }
    }
}
