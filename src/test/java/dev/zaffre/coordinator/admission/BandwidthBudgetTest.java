package dev.zaffre.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.coordinator.admission.BandwidthBudget.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class BandwidthBudgetTest {
    private static final long BYTES_PER_SECOND = 1_000;

    private final AtomicLong clock = new AtomicLong();
    private final BandwidthBudget budget = new BandwidthBudget(BYTES_PER_SECOND, clock::get);

    @Test
    void idleTimeBuysOnlyAShortBurst() {
        advanceClock(3_600);
        List<Request> requests = requestTransfers("user", 20);
        assertThat(requests).filteredOn(Request::isAdmitted).hasSize(2);
        for (int second = 0; second < 10; second++) {
            advanceClock(1);
            assertThat(requests).filteredOn(Request::isAdmitted).hasSize(3 + second);
        }
    }

    @Test
    void aUserDoesNotWaitBehindAllTransfersOfAnother() {
        List<Request> earlier = requestTransfers("first", 20);
        assertThat(earlier.getFirst().isAdmitted()).isTrue();
        Request later = requestTransfers("second", 1).getFirst();
        advanceClock(2);
        assertThat(later.isAdmitted()).isTrue();
    }

    @Test
    void aCorrectionDelaysTheNextTransferAndAWithdrawnOneCostsNothing() {
        budget.chargeBytes(5 * BYTES_PER_SECOND);
        List<Request> requests = requestTransfers("user", 2);
        requests.getFirst().close();
        advanceClock(3);
        assertThat(requests.getLast().isAdmitted()).isFalse();
        advanceClock(1);
        assertThat(requests.getLast().isAdmitted()).isTrue();
    }

    @Test
    void aTransferWaitsUntilARunningOneEndsOrTimesOut() {
        BandwidthBudget limited = new BandwidthBudget(BYTES_PER_SECOND, 2, clock::get);
        List<Request> requests = Stream.generate(() -> limited.requestTransfer(Owners.createOwner("user", 0), 1))
                .limit(6)
                .toList();
        assertThat(requests).filteredOn(Request::isAdmitted).hasSize(2);

        requests.getFirst().close();
        assertThat(requests.subList(1, 6)).filteredOn(Request::isAdmitted).hasSize(2);

        advanceClock(11);
        assertThat(requests.subList(1, 6)).filteredOn(Request::isAdmitted).hasSize(4);
    }

    private List<Request> requestTransfers(String user, int count) {
        return Stream.generate(() -> budget.requestTransfer(Owners.createOwner(user, 0), BYTES_PER_SECOND))
                .limit(count)
                .toList();
    }

    private void advanceClock(int seconds) {
        clock.addAndGet(Duration.ofSeconds(seconds).toNanos());
    }
}
