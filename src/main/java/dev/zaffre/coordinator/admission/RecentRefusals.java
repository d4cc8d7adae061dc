package dev.zaffre.coordinator.admission;

import dev.zaffre.common.ZaffreException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The capacity checks that have just refused a repeated statement. A check needs the class of a plan, so it follows the planning,
 * which in an overload would take the CPU from the admitted queries. Repeating it refuses the next ones unplanned. Thread-safe.
 */
public final class RecentRefusals {
    /** Other literals may give the statement another class, so a check stands for it only this long. */
    static final Duration VALIDITY = Duration.ofMillis(200);

    /** Each check retains its plan. */
    private static final int MAX_CHECK_COUNT = 64;

    private record Refusal(Runnable check, long timeNanos) {}

    private final LongSupplier clock;
    private final Map<Object, Refusal> refusalsByApplication = new ConcurrentHashMap<>();

    public RecentRefusals(LongSupplier clock) {
        this.clock = clock;
    }

    /** Runs the {@code check} of a planned statement, which does not block, and keeps it if it throws. */
    public void runCheck(QueryOwner owner, Runnable check) {
        try {
            check.run();
        } catch (ZaffreException e) {
            if (owner.application() != 0 && refusalsByApplication.size() < MAX_CHECK_COUNT) {
                refusalsByApplication.put(owner.getApplicationKey(), new Refusal(check, clock.getAsLong()));
            }
            throw e;
        }
    }

    /** Throws if the check that has just refused a statement of this application still does. */
    public void repeatCheck(QueryOwner owner) {
        Refusal refusal = refusalsByApplication.get(owner.getApplicationKey());
        if (refusal != null && !hasExpired(refusal)) {
            refusal.check().run();
        }
    }

    public void removeExpiredChecks() {
        refusalsByApplication.values().removeIf(this::hasExpired);
    }

    private boolean hasExpired(Refusal refusal) {
        return clock.getAsLong() - refusal.timeNanos() > VALIDITY.toNanos();
    }
}
