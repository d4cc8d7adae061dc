package dev.zaffre.coordinator.access;

import static dev.zaffre.testing.QueryRows.assertFailure;

import com.google.common.base.Ticker;
import dev.zaffre.common.ErrorCode;
import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class FailureLimiterTest {
    private static final InetAddress ADDRESS = InetAddress.ofLiteral("127.0.0.1");
    private static final User ANN = new User("ann", false);
    private static final User BOB = new User("bob", false);

    private long nowNanos;

    @Test
    void guessingBlocksOnlyNewUsersOfThatAddressForOneInterval() {
        FailureLimiter limiter = new FailureLimiter(new Ticker() {
            @Override
            public long read() {
                return nowNanos;
            }
        });
        for (int index = 0; index < 2 * FailureLimiter.MAX_FAILURE_COUNT; index++) {
            limiter.recordAttempt(ADDRESS, "revoked", null);
        }
        limiter.recordAttempt(ADDRESS, "of ann", ANN);
        for (int index = 1; index < FailureLimiter.MAX_FAILURE_COUNT; index++) {
            limiter.recordAttempt(ADDRESS, "guess " + index, null);
        }

        assertFailure(ErrorCode.BUSY, () -> limiter.recordAttempt(ADDRESS, "guess", null));
        assertFailure(ErrorCode.BUSY, () -> limiter.recordAttempt(ADDRESS, "of bob", BOB));
        limiter.recordAttempt(ADDRESS, "of ann", ANN);
        limiter.recordAttempt(InetAddress.ofLiteral("127.0.0.2"), "of bob", BOB);
        nowNanos += FailureLimiter.INTERVAL.toNanos();
        limiter.recordAttempt(ADDRESS, "of bob", BOB);
    }
}
