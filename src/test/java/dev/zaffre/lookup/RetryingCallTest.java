package dev.zaffre.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SimulatedClock;
import dev.zaffre.common.ZaffreException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetryingCallTest {
    private final SimulatedClock clock = new SimulatedClock();
    private final LongAdder retries = new LongAdder();
    private final OutageTimer timer = new OutageTimer(clock);
    private final RetryingCall.Policy policy =
            RetryingCall.Policy.create(clock, new Random(1), Configuration.DEFAULTS, retries);

    @Test
    void callsShareTheirRetriesDuringAnOutageAndAllSucceedAfterIt() {
        AtomicBoolean isAvailable = new AtomicBoolean();
        ZaffreException failure = new ZaffreException(ErrorCode.LOOKUP_FAILED, "connection refused");
        List<CompletableFuture<String>> results = Stream.generate(() -> RetryingCall.<String>start(
                        policy,
                        timer,
                        clock::getNanos,
                        _ -> timer.trackAttempt(
                                isAvailable.get()
                                        ? CompletableFuture.completedFuture("row")
                                        : CompletableFuture.failedFuture(failure))))
                .limit(1000)
                .toList();

        clock.advanceTime(Duration.ofMillis(100));
        assertThat(retries.sum()).isBetween(1L, 2L);

        isAvailable.set(true);
        clock.advanceTime(Duration.ofSeconds(1));
        assertThat(results).map(CompletableFuture::resultNow).containsOnly("row");
    }

    @Test
    void theTimeoutOfTheLastAttemptDoesNotHideTheStoresError() {
        AtomicLong startNanos = new AtomicLong();
        AtomicBoolean hasReplied = new AtomicBoolean();

        CompletableFuture<Object> result = RetryingCall.start(policy, timer, startNanos::get, _ -> {
            if (!hasReplied.getAndSet(true)) {
                throw new ZaffreException(ErrorCode.LOOKUP_FAILED, "the server is a replica");
            }
            startNanos.addAndGet(-Duration.ofHours(1).toNanos());
            throw new ZaffreException(ErrorCode.LOOKUP_FAILED, "no response", new TimeoutException());
        });
        clock.advanceTime(Duration.ofSeconds(1));

        assertThat(result.exceptionNow()).hasMessageContaining("the server is a replica");
    }
}
