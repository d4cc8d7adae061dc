package dev.zaffre.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
    @Test
    void permitsOfOneOwnerAreGrantedInOrderAndWithdrawnOnesAreSkipped() {
        AdmissionQueue queue = new AdmissionQueue(Duration.ofHours(1));
        List<Permit> permits = Stream.generate(() -> queue.requestPermit(QueryOwner.SYSTEM, 1, 2))
                .limit(5)
                .toList();
        assertThat(permits).map(AdmissionQueueTest::isGranted).containsExactly(true, true, false, false, false);

        permits.get(2).close();
        permits.get(1).close();
        permits.get(1).close();
        assertThat(permits).map(AdmissionQueueTest::isGranted).containsExactly(true, true, false, true, false);
    }

    @Test
    void aPermitThatIsNeverReleasedTimesOut() {
        AdmissionQueue queue = new AdmissionQueue(Duration.ofMillis(10));
        queue.requestPermit(QueryOwner.SYSTEM, 1, 1);

        assertThat(queue.requestPermit(QueryOwner.SYSTEM, 1, 1).whenGranted()).succeedsWithin(Duration.ofSeconds(30));
    }

    @Test
    void newQueriesAreRefusedOnlyWhileAnAdmittedOneWaitsTooLong() {
        ClassQueues queues = new ClassQueues(1, Duration.ZERO);
        Permit first = queues.requestPermit(QueryOwner.SYSTEM, 1, 1_000);
        assertThatCode(queues::checkCapacity).doesNotThrowAnyException();

        Permit second = queues.requestPermit(QueryOwner.SYSTEM, 1, 1_000);
        assertThatThrownBy(queues::checkCapacity)
                .hasFieldOrPropertyWithValue("code", ErrorCode.BUSY)
                .hasMessageContaining("coordinator.max_queue_wait");

        first.close();
        assertThat(second.whenGranted()).isCompleted();
        assertThatCode(queues::checkCapacity).doesNotThrowAnyException();
    }

    private static boolean isGranted(Permit permit) {
        return permit.whenGranted().isDone();
    }
}
