package dev.zaffre.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CompilerThreadTest {
    @Test
    void theCompilerHasALowPriorityOnlyDuringABurst() throws InterruptedException {
        BlockingQueue<Integer> niceValues = new LinkedBlockingQueue<>();
        CompilerThread compiler = new CompilerThread(niceValues::add);
        CompletableFuture<Void> burstEnd = new CompletableFuture<>();
        try (TaskScheduler scheduler = new TaskScheduler(1, () -> compiler)) {
            scheduler.executePreparation(burstEnd::join);
            assertThat(niceValues).containsExactly(CompilerThread.LOW_NICE_VALUE);
            niceValues.clear();

            burstEnd.complete(null);

            assertThat(niceValues.poll(30, TimeUnit.SECONDS)).isZero();
        }
    }
}
