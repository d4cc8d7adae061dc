package dev.zaffre.coordinator.attempt;

import dev.zaffre.common.EventClock;
import dev.zaffre.coordinator.result.ResultTarget;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.PlanNode;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an attempt leaves a worker that is stopping. It stays if it may finish within the worker's shutdown timeout,
 * and another attempt would have to repeat its work. Not thread-safe.
 */
final class ShutdownHandover {
    /** Most attempts end within this time. It is also the interval between two decisions, each of which may cost a placement. */
    private static final Duration GRACE_PERIOD = Duration.ofSeconds(1);

    private final EventClock clock;
    private final ResultTarget target;
    private final List<Fragment> fragments;
    private @Nullable Long periodStartNanos;
    private boolean wasAlwaysBlocked = true;
    private boolean wasEverBlocked;

    ShutdownHandover(EventClock clock, ResultTarget target, List<Fragment> fragments) {
        this.clock = clock;
        this.target = target;
        this.fragments = fragments;
    }

    /** Returns how the attempt should end now, if at all. It is called several times a second while the worker is stopping. */
    @Nullable
    AttemptOutcome checkAttempt() {
        if (periodStartNanos == null) {
            periodStartNanos = clock.getNanos();
        }
        boolean isBlocked = !target.hasSpace() && !target.isAwaited();
        wasAlwaysBlocked &= isBlocked;
        wasEverBlocked |= isBlocked;
        if (clock.getTimeSince(periodStartNanos).compareTo(GRACE_PERIOD) < 0) {
            return null;
        }
        periodStartNanos = clock.getNanos();
        if (wasAlwaysBlocked) {
            // It resumes when its client needs rows, so the restarts of further workers until then cost it nothing.
            return new AttemptOutcome.Suspended();
        }
        // A scan keeps its complete splits, whereas a sort starts again.
        return wasEverBlocked || (target.hasProgressed() && !hasSort()) ? new AttemptOutcome.Rescheduled() : null;
    }

    private boolean hasSort() {
        return fragments.stream()
                .flatMap(fragment -> fragment.listSteps().stream())
                .anyMatch(PlanNode.Sort.class::isInstance);
    }
}
