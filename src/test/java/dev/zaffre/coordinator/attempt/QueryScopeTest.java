package dev.zaffre.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FinalFailure;
import dev.zaffre.common.SimulatedClock;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.retry.RetryBudget;
import dev.zaffre.coordinator.retry.WorkerHealth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryScopeTest {
    private final SimulatedClock clock = new SimulatedClock();
    private final QueryScope scope =
            new QueryScope(QueryOwner.SYSTEM, clock, new RetryBudget(new WorkerHealth(clock), Duration.ZERO));

    @Test
    void aCheckEndsAWait() {
        FinalFailure timeout = new FinalFailure(ErrorCode.WORKER_LOST, "The outage has lasted too long");
        CompletableFuture<Void> wait = scope.await(new CompletableFuture<Void>(), () -> {
            if (clock.getNanos() >= Duration.ofSeconds(3).toNanos()) {
                throw timeout;
            }
        });
        clock.advanceTime(Duration.ofSeconds(2));
        assertThat(wait).isNotDone();

        clock.advanceTime(Duration.ofSeconds(1));

        assertThat(wait.exceptionNow()).isSameAs(timeout);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCancellationEndsAnEarlierOrLaterWait(boolean isCancelledFirst) {
        if (isCancelledFirst) {
            scope.cancel();
        }
        CompletableFuture<Boolean> wait = scope.waitUntil(() -> false);
        if (!isCancelledFirst) {
            scope.cancel();
        }

        clock.advanceTime(Duration.ZERO);

        assertThat(ZaffreException.from(wait.exceptionNow()).getCode()).isEqualTo(ErrorCode.CANCELLED);
    }

    @Test
    void anInlineEventLeavesTheEventsThatItAddsToAnotherThread() {
        List<String> events = new ArrayList<>();
        EventQueue other = new EventQueue(clock);

        scope.getEvents().executeInline(() -> {
            scope.getEvents().executeInline(() -> events.add("later"));
            other.executeInline(() -> events.add("nested"));
            events.add("first");
        });
        assertThat(events).containsExactly("first");

        clock.advanceTime(Duration.ZERO);
        assertThat(events).containsExactlyInAnyOrder("first", "later", "nested");
    }
}
