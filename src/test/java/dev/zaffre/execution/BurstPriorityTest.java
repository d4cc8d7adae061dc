package dev.zaffre.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.testing.Polling;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BurstPriorityTest {
    @Test
    void anExecutionThreadHasAHighPriorityOnlyDuringABurst() throws InterruptedException {
        BlockingQueue<Integer> niceValues = new LinkedBlockingQueue<>();
        CompletableFuture<Void> burstEnd = new CompletableFuture<>();
        try (TaskScheduler scheduler = new TaskScheduler(1, () -> niceValues::add)) {
            Polling.waitUntil("the thread has started", scheduler::hasIdleThread);
            scheduler.executePreparation(burstEnd::join);
            assertThat(niceValues).containsExactly(ThreadPriorities.RAISED_NICE_VALUE);
            niceValues.clear();

            burstEnd.complete(null);

            assertThat(niceValues.poll(30, TimeUnit.SECONDS)).isZero();
        }
    }

    @Test
    void aSteadyLoadHasAHighPriorityForHalfOfTheTime() {
        AtomicInteger niceValue = new AtomicInteger();
        BurstPriority priority = new BurstPriority(0);
        priority.addThread(niceValue::set);
        int raisedMillis = 0;
        for (int millis = 0; millis < 100_000; millis++) {
            priority.recordState(/* hasInteractiveWork= */ true, TimeUnit.MILLISECONDS.toNanos(millis));
            raisedMillis += niceValue.get() < 0 ? 1 : 0;
        }

        assertThat(raisedMillis).isBetween(49_000, 52_000);
    }
}
