package dev.zaffre.lookup;

import static dev.zaffre.lookup.LookupFixture.createExpectedRows;
import static dev.zaffre.lookup.LookupFixture.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.RateLimiter;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SimulatedClock;
import dev.zaffre.common.ZaffreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ThrottledStoreTest {
    @Test
    void aStoreThatProgressesFailsNoRequestThatWaitsBeyondTheTimeout() {
        FakeStore store = new FakeStore(1, 10);
        RateLimiter requestRate = RateLimiter.create(20);
        store.requestAction = request -> {
            if (requestRate.tryAcquire()) {
                request.answer();
            } else {
                request.result.completeExceptionally(new ZaffreException(ErrorCode.BUSY, "throttled"));
            }
        };
        List<Long> keys = createKeys(0, 600);
        try (LookupFixture fixture = new LookupFixture(store, Map.of("lookup.timeout", "1s"))) {
            assertThat(fixture.runJoin(keys)).isEqualTo(createExpectedRows("v1", keys));
        }
    }

    @Test
    void interactiveAttemptsAreRepeatedBeforeEarlierBulkOnes() {
        ThrottledAttempts attempts = new ThrottledAttempts(new SimulatedClock(), new Random(1));
        List<String> order = new ArrayList<>();
        for (String name : List.of("bulk 1", "bulk 2", "interactive 1", "interactive 2")) {
            var _ = attempts.awaitTurn(name.startsWith("interactive"), () -> Long.MAX_VALUE)
                    .thenRun(() -> order.add(name));
        }
        while (!attempts.isEmpty()) {
            attempts.grantTurn();
        }
        assertThat(order).containsExactly("interactive 1", "interactive 2", "bulk 1", "bulk 2");
    }
}
