package dev.zaffre.coordinator.admission;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.AdmissionQueue.Permit;
import dev.zaffre.coordinator.scheduling.SchedulingSettings;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Makes the attempts of one query class wait on the coordinator, where that is free, instead of on every worker. The more
 * workers an attempt has, the more its start and its rejection cost, so the fewer run at a time.
 */
public final class ClassQueues {
    /** A cluster of fewer workers than this runs proportionally more attempts. */
    private static final int LARGE_WORKER_COUNT = 256;

    /** After this time, an attempt is left to the workers' priorities, so that long queries cannot starve others. */
    private static final Duration RUN_PERMIT_TIMEOUT = Duration.ofSeconds(10);

    /** A retry that an unresponsive worker delays blocks the others for no longer than this. */
    private static final Duration RETRY_PERMIT_TIMEOUT = Duration.ofMillis(300);

    /** This many queries run their subqueries or wait for their first permit. The rest hold nothing. */
    private static final int MAX_STARTING_COUNT = 256;

    /** Like {@link #MAX_STARTING_COUNT}, for the builds of images with each nesting height. */
    private static final int MAX_STARTING_BUILD_COUNT = 64;

    private static final long MIN_BACKOFF_MILLIS = 20;

    /** A cluster of few workers runs up to this many times the configured count. */
    private static final int MAX_INTERACTIVE_MULTIPLIER = 2;

    private static final int MAX_BATCH_MULTIPLIER = 16;

    private final EventClock clock;
    private final int minRunningCount;
    private final Duration maxWait;
    private final boolean isInteractive;

    /** Interactive queues feed it, and batch queues yield to it. */
    private final InteractiveLoad load;

    private final AdmissionQueue starts;
    private final Map<Integer, AdmissionQueue> buildStartsByHeight = new ConcurrentHashMap<>();
    private final AdmissionQueue runs;
    private final AdmissionQueue retries;
    private final ImageWaits imageWaits;
    private volatile @Nullable Retry latestRetry;

    private record Retry(QueryOwner owner, Permit permit) {}

    /** Creates the queues of one class, of which a large cluster runs {@code minRunningCount} attempts. */
    public ClassQueues(
            EventClock clock, boolean isInteractive, int minRunningCount, Duration maxWait, InteractiveLoad load) {
        this.clock = clock;
        this.isInteractive = isInteractive;
        this.minRunningCount = minRunningCount;
        this.maxWait = maxWait;
        this.load = load;
        starts = new AdmissionQueue(clock, null);
        runs = new AdmissionQueue(clock, RUN_PERMIT_TIMEOUT);
        retries = new AdmissionQueue(clock, RETRY_PERMIT_TIMEOUT);
        imageWaits = new ImageWaits(clock);
        starts.setLimits(MAX_STARTING_COUNT, 2 * MAX_STARTING_COUNT);
        retries.setLimits(1, 1);
    }

    /** Returns batch queues that yield to no other work. */
    public static ClassQueues createIndependent(EventClock clock, int minRunningCount, Duration maxWait) {
        return new ClassQueues(
                clock,
                /* isInteractive= */ false,
                minRunningCount,
                maxWait,
                new InteractiveLoad(clock::getNanos, maxWait, 1));
    }

    /** Throws BUSY if a query of {@code owner} would wait for longer than {@code maxWait}, or add to an interactive overload. */
    public void checkCapacity(QueryOwner owner) {
        if (imageWaits.getWait(owner, MAX_STARTING_COUNT).compareTo(maxWait) > 0) {
            throw new ZaffreException(
                    ErrorCode.BUSY,
                    "Queries like this one have waited for the image of a table for longer than their limit of %d s from %s"
                            .formatted(maxWait.toSeconds(), SchedulingSettings.MAX_QUEUE_WAIT.key()));
        }
        Duration wait =
                starts.estimateWait(owner).plus(runs.estimateWait(owner)).plus(retries.estimateWait(owner));
        String reason;
        if (wait.compareTo(maxWait) > 0) {
            reason = "A query of this class would wait " + wait.toSeconds()
                    + " s for the workers, which exceeds its limit of " + maxWait.toSeconds() + " s";
        } else if (isInteractive && load.isFull() && runs.hasTypicalDemand(owner)) {
            reason =
                    "Interactive queries arrive faster than the workers complete them, and this one would exceed their waiting time";
        } else {
            return;
        }
        if (isInteractive) {
            load.recordRefusal();
        }
        throw new ZaffreException(ErrorCode.BUSY, reason + " from " + SchedulingSettings.MAX_QUEUE_WAIT.key());
    }

    public Permit requestStartPermit(QueryOwner owner, double cost) {
        Permit permit = starts.requestPermit(owner, cost, isInteractive && load.isOverloaded());
        if (isInteractive && !permit.whenGranted().isDone()) {
            load.addQuery();
            var _ = CompletableFuture.anyOf(permit.whenGranted(), permit.whenReleased())
                    .thenRun(() -> load.removeQuery(/* hasRun= */ false));
        }
        return permit;
    }

    /** Records that a query, which holds no permit, waits for the images of tables until {@code acquisition} completes. */
    public void recordImageWait(QueryOwner owner, CompletableFuture<?> acquisition) {
        imageWaits.addWait(owner);
        if (isInteractive) {
            load.changeBlockedCount(1);
        }
        var _ = acquisition.whenComplete((_, _) -> {
            imageWaits.removeWait(owner);
            if (isInteractive) {
                load.changeBlockedCount(-1);
            }
        });
    }

    /** A build holds this permit while it waits for builds of a lower {@code height}, so one queue for all could deadlock. */
    public Permit requestBuildStartPermit(QueryOwner owner, double cost, int height) {
        AdmissionQueue queue = buildStartsByHeight.computeIfAbsent(height, _ -> new AdmissionQueue(clock, null));
        int limit = Math.ceilDiv(MAX_STARTING_BUILD_COUNT, Math.max(1, height));
        queue.setLimits(limit, 2 * limit);
        return queue.requestPermit(owner, cost);
    }

    public Permit requestPermit(QueryOwner owner, double cost, int workerCount) {
        updateLimits(workerCount);
        if (isInteractive) {
            load.addQuery();
        }
        Permit permit = runs.requestPermit(owner, cost, isInteractive && load.isOverloaded());
        var _ = permit.whenReleased().thenRun(() -> {
            if (isInteractive) {
                load.removeQuery(permit.whenGranted().isDone());
            } else {
                updateLimits(workerCount);
            }
        });
        return permit;
    }

    /** Lets rejected queries try again one at a time. If {@code acceptance} fails, the next waits 1 ms more for each worker. */
    public CompletableFuture<Void> awaitRetry(QueryOwner owner, int workerCount, CompletableFuture<Void> acceptance) {
        Executor backoff = task -> clock.schedule(Duration.ofMillis(MIN_BACKOFF_MILLIS + workerCount), task);
        runs.recordCongestion();
        Permit permit = retries.requestPermit(owner, 1);
        var _ = acceptance.exceptionallyAsync(_ -> null, backoff).thenRun(permit::close);
        return permit.whenGranted().thenRun(() -> latestRetry = new Retry(owner, permit));
    }

    /** Each new query of the retrying application admits one more retry, because new queries would otherwise starve rejected ones. */
    public void recordFirstAttempt(QueryOwner owner) {
        Retry retry = latestRetry;
        if (retry != null && retry.owner().getApplicationKey().equals(owner.getApplicationKey())) {
            retry.permit().close();
        }
    }

    private void updateLimits(int workerCount) {
        int multiplier = 1 + LARGE_WORKER_COUNT / Math.max(1, workerCount);
        int limit;
        if (!isInteractive) {
            limit = minRunningCount
                    + (int) (load.getBatchFraction()
                            * minRunningCount
                            * (Math.min(MAX_BATCH_MULTIPLIER, multiplier) - 1));
        } else if (runs.isCongested()) {
            limit = Math.ceilDiv(minRunningCount, 3);
        } else {
            limit = minRunningCount * Math.min(MAX_INTERACTIVE_MULTIPLIER, multiplier);
        }
        runs.setLimits(limit, 2 * limit);
    }
}
