package dev.zaffre.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class IoThreadsTest {
    private final CompletableFuture<Void> blockageEnd = new CompletableFuture<>();
    private final IoThreads threads = new IoThreads(1);

    @AfterEach
    void closeThreads() {
        blockageEnd.complete(null);
        threads.close();
    }

    @Test
    void anInteractiveReadDoesNotWaitForBlockedBatchReads() {
        blockThreads(threads.getExecutor("user", /* isInteractive= */ false), 100);

        assertThat(CompletableFuture.runAsync(() -> {}, threads.getExecutor("user", /* isInteractive= */ true)))
                .succeedsWithin(Duration.ofSeconds(30));
    }

    @Test
    void aBatchReadDoesNotWaitForBlockedSpills() {
        blockThreads(threads.getSpillExecutor("user"), 100);

        assertThat(CompletableFuture.runAsync(() -> {}, threads.getExecutor("user", /* isInteractive= */ false)))
                .succeedsWithin(Duration.ofSeconds(30));
    }

    @Test
    void aReadWaitsForOneQueuedReadOfEachOtherUser() {
        Executor load = threads.getExecutor("load", /* isInteractive= */ false);
        CompletableFuture<Void> firstReadEnd = new CompletableFuture<>();
        load.execute(firstReadEnd::join);
        blockThreads(load, 3);
        load.execute(() -> {});
        blockThreads(load, 100);

        CompletableFuture<Void> read =
                CompletableFuture.runAsync(() -> {}, threads.getExecutor("analyst", /* isInteractive= */ false));
        firstReadEnd.complete(null);

        assertThat(read).succeedsWithin(Duration.ofSeconds(30));
    }

    private void blockThreads(Executor executor, int operationCount) {
        for (int index = 0; index < operationCount; index++) {
            executor.execute(blockageEnd::join);
        }
    }
}
