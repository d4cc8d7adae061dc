package dev.zaffre.coordinator.admission;

import static dev.zaffre.coordinator.admission.Owners.createOwner;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.SimulatedClock;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
    private static final QueryOwner ANN = createOwner("ann", 1);

    private final SimulatedClock clock = new SimulatedClock();
    private final AdmissionQueue queue = new AdmissionQueue(clock, Duration.ofHours(1));

    @Test
    void permitsOfOneOwnerAreGrantedInOrderAndWithdrawnOnesAreSkipped() {
        queue.setLimits(2, 4);
        List<Permit> permits = requestPermits(ANN, 5);
        assertThat(permits).map(AdmissionQueueTest::isGranted).containsExactly(true, true, false, false, false);

        permits.get(2).close();
        permits.get(1).close();
        permits.get(1).close();
        assertThat(permits).map(AdmissionQueueTest::isGranted).containsExactly(true, true, false, true, false);
    }

    @Test
    void aBacklogDelaysNeitherOtherUsersNorOtherApplications() {
        queue.setLimits(4, 8);
        List<Permit> backlog = requestPermits(ANN, 2000);

        assertThat(queue.requestPermit(createOwner("bob", 1), 1000).whenGranted())
                .isCompleted();
        assertThat(queue.requestPermit(createOwner("ann", 2), 1000).whenGranted())
                .isCompleted();
        assertThat(backlog).filteredOn(AdmissionQueueTest::isGranted).hasSize(4);
    }

    @Test
    void manyApplicationsStayWithinTheHardLimit() {
        queue.setLimits(4, 8);

        assertThat(IntStream.range(0, 100).mapToObj(index -> queue.requestPermit(createOwner("ann", index), 1)))
                .filteredOn(AdmissionQueueTest::isGranted)
                .hasSizeBetween(4, 7);
        assertThat(queue.requestPermit(createOwner("bob", 1), 1).whenGranted()).isCompleted();
    }

    @Test
    void aPermitThatIsNeverReleasedTimesOut() {
        AdmissionQueue expiringQueue = new AdmissionQueue(clock, Duration.ofMillis(10));
        expiringQueue.setLimits(1, 1);
        expiringQueue.requestPermit(ANN, 1);

        Permit next = expiringQueue.requestPermit(ANN, 1);
        clock.advanceTime(Duration.ofMillis(10));

        assertThat(next.whenGranted()).isCompleted();
    }

    private List<Permit> requestPermits(QueryOwner owner, int count) {
        return Stream.generate(() -> queue.requestPermit(owner, 1)).limit(count).toList();
    }

    private static boolean isGranted(Permit permit) {
        return permit.whenGranted().isDone();
    }
}
