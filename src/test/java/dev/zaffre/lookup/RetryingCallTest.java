package dev.zaffre.lookup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetryingCallTest {
    @Test
    void callsShareTheirRetriesDuringAnOutageAndAllSucceedAfterIt() {
        AtomicBoolean isAvailable = new AtomicBoolean();
        LongAdder retries = new LongAdder();
        OutageTimer timer = new OutageTimer();
        ZaffreException failure = new ZaffreException(ErrorCode.LOOKUP_FAILED, "connection refused");
        try (ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor()) {
            RetryingCall.Policy policy = RetryingCall.Policy.create(scheduler, Configuration.DEFAULTS, retries);
            long startNanos = System.nanoTime();
            List<CompletableFuture<String>> results = Stream.generate(() -> RetryingCall.<String>start(
                            policy,
                            timer,
                            System::nanoTime,
                            _ -> timer.trackAttempt(
                                    isAvailable.get()
                                            ? CompletableFuture.completedFuture("row")
                                            : CompletableFuture.failedFuture(failure))))
                    .limit(1000)
                    .toList();
            long retryCount = CompletableFuture.supplyAsync(
                            retries::sum, CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, scheduler))
                    .join();
            long intervalCount = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) / 50;
            isAvailable.set(true);

            assertThat(retryCount).isLessThanOrEqualTo(64 + intervalCount);
            assertThat(results).map(CompletableFuture::join).containsOnly("row");
        }
    }

    @Test
    void theTimeoutOfTheLastAttemptDoesNotHideTheStoresError() {
        AtomicLong startNanos = new AtomicLong(System.nanoTime());
        AtomicBoolean hasReplied = new AtomicBoolean();
        try (ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor()) {
            RetryingCall.Policy policy = RetryingCall.Policy.create(scheduler, Configuration.DEFAULTS, new LongAdder());

            CompletableFuture<Object> result = RetryingCall.start(policy, new OutageTimer(), startNanos::get, _ -> {
                if (!hasReplied.getAndSet(true)) {
                    throw new ZaffreException(ErrorCode.LOOKUP_FAILED, "the server is a replica");
                }
                startNanos.addAndGet(-Duration.ofHours(1).toNanos());
                throw new ZaffreException(ErrorCode.LOOKUP_FAILED, "no response", new TimeoutException());
            });

            assertThatThrownBy(result::join).hasMessageContaining("the server is a replica");
        }
    }
}
