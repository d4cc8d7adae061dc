package dev.zaffre.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StartFlusherTest {
    private final AtomicInteger flushCount = new AtomicInteger();
    private final AtomicLong clock = new AtomicLong();
    private final StartFlusher flusher = new StartFlusher(flushCount::incrementAndGet, clock::get);

    @Test
    void aStartWaitsForThatOfAQueryWhichIsBeingPlanned() {
        assertThat(flusher.trackPlanning(this::startAndCountFlushes)).isZero();
        assertThat(startAndCountFlushes()).isOne();
    }

    @Test
    void aStartDoesNotWaitForSlowPlanning() {
        int count = flusher.trackPlanning(() -> {
            clock.addAndGet(StartFlusher.MAX_PLANNING_NANOS + 1);
            return startAndCountFlushes();
        });

        assertThat(count).isOne();
    }

    private int startAndCountFlushes() {
        flusher.handleStart();
        return flushCount.get();
    }
}
