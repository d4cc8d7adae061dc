package dev.zaffre.coordinator.admission;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.scheduling.SchedulingSettings;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleSupplier;

/**
 * Makes the attempts of one query class wait on the coordinator, where that is free, instead of on every worker. The more
 * workers an attempt has, the more its start and its rejection cost, so the fewer run at a time.
 */
public final class ClassQueues {
    /** A query that has waited this long, for an image or an earlier attempt, does not queue behind newer ones again. */
    private static final Duration PROMOTION_AGE = Duration.ofSeconds(3);

    /** At this age, the wait for one more {@link #BATCH_PERMIT_TIMEOUT} would take a query past 30 s. */
    private static final Duration OVERDUE_AGE = Duration.ofSeconds(20);

    /** A cluster of fewer workers than this runs proportionally more attempts. */
    private static final int LARGE_WORKER_COUNT = 256;

    /** An overload still admits the configured count, or proportionally fewer on more workers than this, where each takes longer. */
    private static final int SMALL_WORKER_COUNT = 32;

    /** After this time, an attempt is left to the workers' priorities, so that long queries cannot starve others. */
    private static final Duration BATCH_PERMIT_TIMEOUT = Duration.ofSeconds(10);

    /** It exceeds the default limit of the response time, so that admission sees the attempts that share the workers until then. */
    private static final Duration INTERACTIVE_PERMIT_TIMEOUT = Duration.ofSeconds(30);

    /** An admitted interactive query must finish well within a client's usual timeout of a minute. */
    private static final int INTERACTIVE_WAIT_DIVISOR = 4;

    /** The completions per second that are assumed until more have been measured. */
    private static final double MIN_INTERACTIVE_RATE = 1;

    /** In an overload, a backlog only makes every query late. */
    private static final int OVERLOAD_WAIT_DIVISOR = 200;

    /** This many queries run their subqueries or wait for their first permit. The rest hold nothing. */
    private static final int MAX_STARTING_COUNT = 256;

    /** Like {@link #MAX_STARTING_COUNT}, for the builds of images with each nesting height. */
    private static final int MAX_STARTING_BUILD_COUNT = 64;

    /** A cluster of few workers runs up to this many times the configured count. */
    private static final int MAX_INTERACTIVE_MULTIPLIER = 2;

    private static final int MAX_BATCH_MULTIPLIER = 16;

    /** An attempt on many workers mostly waits for the slowest, so a few would leave the others idle. */
    private static final int MIN_BATCH_MULTIPLIER = 3;

    private final EventClock clock;
    private final boolean isInteractive;
    private final int minRunningCount;
    private final Duration maxWait;

    /** The part of the attempts above {@link #minRunningCount} that may run now. */
    private final DoubleSupplier limitFraction;

    private final Backlog backlog;

    /** A wait for the image of a table ends with its build, however many queries share it, so none of these completes. */
    private final Backlog imageWaits;

    private final AdmissionQueue starts;
    private final Map<Integer, AdmissionQueue> buildStartsByHeight = new ConcurrentHashMap<>();
    private final RejectionQueues rejections;
    private final AdmissionQueue runs;

    /** The batch queries that a fault or an image has delayed. They neither yield nor wait for the permits of newer ones. */
    private final AdmissionQueue overdueRuns;

    private ClassQueues(
            EventClock clock,
            boolean isInteractive,
            int minRunningCount,
            Duration maxQueueWait,
            DoubleSupplier limitFraction) {
        this.clock = clock;
        this.isInteractive = isInteractive;
        this.minRunningCount = minRunningCount;
        this.limitFraction = limitFraction;
        maxWait = isInteractive ? maxQueueWait.dividedBy(INTERACTIVE_WAIT_DIVISOR) : maxQueueWait;
        imageWaits = new Backlog(clock, maxWait);
        imageWaits.setMinCounts(new Backlog.MinCounts(MAX_STARTING_COUNT));
        backlog = new Backlog(
                clock,
                maxWait,
                maxQueueWait.dividedBy(OVERLOAD_WAIT_DIVISOR),
                isInteractive ? new InteractiveLoad(imageWaits::getCount) : null);
        starts = new AdmissionQueue(clock, null);
        starts.setLimits(MAX_STARTING_COUNT, 2 * MAX_STARTING_COUNT);
        rejections = new RejectionQueues(clock);
        runs = new AdmissionQueue(clock, getPermitTimeout());
        overdueRuns = new AdmissionQueue(clock, getPermitTimeout());
    }

    /** Returns the interactive queues, of which a large cluster runs {@code minRunningCount} attempts. */
    public static ClassQueues createInteractive(EventClock clock, int minRunningCount, Duration maxQueueWait) {
        return new ClassQueues(clock, /* isInteractive= */ true, minRunningCount, maxQueueWait, () -> 1);
    }

    /** Returns batch queues that yield to no other work. */
    public static ClassQueues createIndependent(EventClock clock, int minRunningCount, Duration maxQueueWait) {
        return new ClassQueues(clock, /* isInteractive= */ false, minRunningCount, maxQueueWait, () -> 1);
    }

    /** Returns batch queues that yield to these. */
    public ClassQueues createBatch(int minBatchCount, Duration maxQueueWait) {
        return new ClassQueues(
                clock, /* isInteractive= */ false, minBatchCount, maxQueueWait, backlog::getBatchFraction);
    }

    /** Throws BUSY if a query of {@code owner} would wait for too long, and that is known without a deferral. */
    public void checkCapacity(QueryOwner owner, int workerCount) {
        backlog.setMinCounts(computeMinCounts(workerCount));
        if (imageWaits.refusesQuery(owner)) {
            throw createRefusal("Queries like this one have waited for the image of a table for longer than");
        }
        if (backlog.refusesQuery(owner)) {
            throw createRefusal();
        }
    }

    /** Adds a query that has passed {@link #checkCapacity}, and was submitted {@code age} ago. The caller closes the result. */
    public Backlog.Entry requestAdmission(QueryOwner owner, Duration age) {
        return backlog.requestAdmission(owner, age);
    }

    /** Returns the error of a query that is not admitted. */
    public ZaffreException createRefusal() {
        return createRefusal("Queries like this one arrive faster than the workers complete them, and would exceed");
    }

    private ZaffreException createRefusal(String reason) {
        return new ZaffreException(
                ErrorCode.BUSY,
                "%s their limit of %d s%s from %s"
                        .formatted(
                                reason,
                                maxWait.toSeconds(),
                                isInteractive ? ", or less in an overload," : "",
                                SchedulingSettings.MAX_QUEUE_WAIT.key()));
    }

    private Backlog.MinCounts computeMinCounts(int workerCount) {
        // A batch query that gets a permit at once does not wait, and the timeout of the permits guarantees a rate.
        int refusalCount = Math.max(Backlog.MIN_COUNT, isInteractive ? 0 : computeLimit(workerCount, 1));
        double minRate = isInteractive
                ? MIN_INTERACTIVE_RATE
                : computeLimit(workerCount, limitFraction.getAsDouble()) / (double) BATCH_PERMIT_TIMEOUT.toSeconds();
        int overloadCount = minRunningCount * SMALL_WORKER_COUNT / Math.max(SMALL_WORKER_COUNT, workerCount);
        return new Backlog.MinCounts(
                refusalCount,
                Math.max(refusalCount, (int) (minRate * (double) maxWait.toSeconds())),
                Math.max(Backlog.MIN_COUNT, overloadCount));
    }

    /** Adds an admitted query that waits for the workers or runs on them. */
    public Backlog.Entry addQuery(QueryOwner owner) {
        return backlog.addQuery(owner);
    }

    /** Adds a query that has had to wait for the image of a table. The caller closes the result, and does not complete it. */
    public Backlog.Entry addBlockedQuery(QueryOwner owner) {
        return imageWaits.addQuery(owner);
    }

    /** Returns the run time after which a query counts neither toward the limit nor toward the backlog. */
    public Duration getPermitTimeout() {
        return isInteractive ? INTERACTIVE_PERMIT_TIMEOUT : BATCH_PERMIT_TIMEOUT;
    }

    public RejectionQueues getRejectionQueues() {
        return rejections;
    }

    public Permit requestStartPermit(QueryOwner owner, double cost) {
        return starts.requestPermit(owner, cost);
    }

    /** A build holds this permit while it waits for builds of a lower {@code height}, so one queue for all could deadlock. */
    public Permit requestBuildStartPermit(QueryOwner owner, double cost, int height) {
        AdmissionQueue queue = buildStartsByHeight.computeIfAbsent(height, _ -> new AdmissionQueue(clock, null));
        int limit = Math.ceilDiv(MAX_STARTING_BUILD_COUNT, Math.max(1, height));
        queue.setLimits(limit, 2 * limit);
        return queue.requestPermit(owner, cost);
    }

    /** Requests the permit for an attempt of a query that has waited since {@code waitStartNanos}. */
    public Permit requestPermit(QueryOwner owner, double cost, int workerCount, long waitStartNanos) {
        Duration age = clock.getTimeSince(waitStartNanos);
        if (!isInteractive && age.compareTo(OVERDUE_AGE) > 0) {
            int limit = computeLimit(workerCount, 1);
            overdueRuns.setLimits(limit, limit);
            return overdueRuns.requestPermitByAge(owner, cost, waitStartNanos);
        }
        updateLimits(workerCount);
        Permit permit = age.compareTo(PROMOTION_AGE) > 0
                ? runs.requestPermitByAge(owner, cost, waitStartNanos)
                : runs.requestPermit(owner, cost);
        if (!isInteractive) {
            var _ = permit.whenReleased().thenRun(() -> updateLimits(workerCount));
        }
        return permit;
    }

    private void updateLimits(int workerCount) {
        int limit = computeLimit(workerCount, limitFraction.getAsDouble());
        runs.setLimits(limit, 2 * limit);
    }

    private int computeLimit(int workerCount, double fraction) {
        int sizeMultiplier = LARGE_WORKER_COUNT / Math.max(1, workerCount);
        int multiplier = isInteractive
                ? Math.min(MAX_INTERACTIVE_MULTIPLIER, 1 + sizeMultiplier)
                : Math.min(MAX_BATCH_MULTIPLIER, MIN_BATCH_MULTIPLIER + sizeMultiplier);
        return minRunningCount + (int) (fraction * minRunningCount * (multiplier - 1));
    }
}
