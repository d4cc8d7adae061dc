package dev.zaffre.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BackgroundExecutorTest {
    @Test
    void aTaskWaitsForInteractiveLoadButIsNotStarved() throws Exception {
        AtomicInteger checkCount = new AtomicInteger();
        try (BackgroundExecutor executor =
                new BackgroundExecutor(1, Thread::new, () -> checkCount.incrementAndGet() > 0)) {
            executor.execute(() -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(40)));

            assertThat(executor.submit(checkCount::get).get()).isPositive();
        }
    }
}
