package dev.zaffre.coordinator.admission;

import static dev.zaffre.coordinator.admission.Owners.createOwner;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.SimulatedClock;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RejectionQueuesTest {
    private static final QueryOwner OWNER = createOwner("dashboards", 1);

    private final RejectionQueues queues = new RejectionQueues(new SimulatedClock());

    @Test
    void fewerAttemptsRunAfterARejection() {
        List<Permit> permits = requestRetries(20);
        LongStream.range(0, 7).forEach(_ -> queues.recordAttempt(OWNER, /* isAccepted= */ true));
        assertThat(permits).filteredOn(RejectionQueuesTest::isGranted).hasSize(8);

        queues.recordAttempt(OWNER, /* isAccepted= */ false);
        permits.subList(0, 8).forEach(Permit::close);

        assertThat(permits.subList(8, 20))
                .filteredOn(RejectionQueuesTest::isGranted)
                .hasSize(4);
    }

    @Test
    void newQueriesQueueBehindTheRetriesOfTheirOwnApplicationOnly() {
        List<Permit> permits = requestRetries(200);

        assertThat(queues.requestPermit(createOwner("analyst", 1), 1000, /* wasRejected= */ false))
                .isNull();
        assertThat(queues.requestPermit(createOwner("dashboards", 2), 1000, /* wasRejected= */ false))
                .isNull();
        Permit newPermit = queues.requestPermit(OWNER, 1000, /* wasRejected= */ false);
        for (Permit permit : permits) {
            assertThat(permit.whenGranted()).isDone();
            assertThat(newPermit.whenGranted()).isNotDone();
            permit.close();
        }
        assertThat(newPermit.whenGranted()).isDone();
    }

    private List<Permit> requestRetries(int count) {
        return LongStream.range(0, count)
                .mapToObj(startNanos -> queues.requestPermit(OWNER, startNanos, /* wasRejected= */ true))
                .toList();
    }

    private static boolean isGranted(Permit permit) {
        return permit.whenGranted().isDone();
    }
}
