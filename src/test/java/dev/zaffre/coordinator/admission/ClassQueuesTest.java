package dev.zaffre.coordinator.admission;

import static dev.zaffre.coordinator.admission.Owners.createOwner;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.SimulatedClock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClassQueuesTest {
    private static final int QUERY_COUNT = 200;

    @Test
    void fewerAttemptsRunAfterARejection() {
        ClassQueues queues = createQueues(9);
        QueryOwner owner = createOwner("dashboards", 1);
        var _ = queues.awaitRetry(owner, 100, CompletableFuture.completedFuture(null));

        assertThat(Stream.generate(() -> queues.requestPermit(owner, 1, 100).whenGranted())
                        .limit(10))
                .filteredOn(CompletableFuture::isDone)
                .hasSize(3);
    }

    @Test
    void newQueriesAdmitTheRetriesOfTheirOwnApplicationOnly() {
        ClassQueues queues = createQueues(30);
        QueryOwner owner = createOwner("dashboards", 1);
        List<CompletableFuture<Void>> grants = Stream.generate(
                        () -> queues.awaitRetry(owner, 100, new CompletableFuture<>()))
                .limit(QUERY_COUNT)
                .toList();

        grants.forEach(_ -> queues.recordFirstAttempt(createOwner("analyst", 1)));
        grants.forEach(_ -> queues.recordFirstAttempt(createOwner("dashboards", 2)));
        assertThat(grants.getLast()).isNotDone();

        grants.forEach(_ -> queues.recordFirstAttempt(owner));
        assertThat(grants.getLast()).succeedsWithin(Duration.ofSeconds(10));
    }

    private static ClassQueues createQueues(int runningCount) {
        SimulatedClock clock = new SimulatedClock();
        InteractiveLoad load = new InteractiveLoad(clock::getNanos, Duration.ofSeconds(1), runningCount);
        return new ClassQueues(clock, /* isInteractive= */ true, runningCount, Duration.ofMinutes(1), load);
    }
}
