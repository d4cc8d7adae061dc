package dev.zaffre.coordinator.attempt;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.Futures;
import dev.zaffre.coordinator.query.QueryProgress;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.plan.PlanOutline;
import dev.zaffre.plan.PlanStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Follows the latest attempt of a plan and of each of its subqueries. It sends nothing unless it is asked. */
public final class PlanMonitor {
    /** The attempts do the work from {@code startFraction} to {@code endFraction} of a plan that has {@code splitCount} splits. */
    private record Portion(double startFraction, double endFraction, int splitCount) {
        int countCompletedSplits(Usage usage) {
            double attemptFraction = (double) usage.completedSplitCount() / Math.max(1, usage.splitCount());
            return (int) Math.round(splitCount * (startFraction + attemptFraction * (endFraction - startFraction)));
        }
    }

    private final boolean isTimed;
    private final Map<Integer, PlanMonitor> subqueriesByImageId = new ConcurrentHashMap<>();
    private final AtomicLong imageWaitNanos = new AtomicLong();
    private volatile Supplier<CompletableFuture<Usage>> source = () -> CompletableFuture.completedFuture(Usage.NONE);

    private volatile @Nullable Portion portion;

    /** {@code isTimed} makes the operators measure all that EXPLAIN ANALYZE shows. */
    public PlanMonitor(boolean isTimed) {
        this.isTimed = isTimed;
    }

    public boolean isTimed() {
        return isTimed;
    }

    public void setSource(Supplier<CompletableFuture<Usage>> usageSource) {
        source = usageSource;
    }

    /** Counts the splits of the next attempts as a part of {@code splitCount}, so that progress continues from one range to the next. */
    public void beginPortion(double startFraction, double endFraction, int splitCount) {
        source = () -> CompletableFuture.completedFuture(Usage.NONE);
        portion = new Portion(startFraction, endFraction, splitCount);
    }

    /** Counts the current portion as complete, because an attempt that needed no release reports no splits. */
    public void completePortion() {
        Portion current = requireNonNull(portion);
        portion = new Portion(current.endFraction(), current.endFraction(), current.splitCount());
    }

    public PlanMonitor getSubqueryMonitor(int imageId) {
        return subqueriesByImageId.computeIfAbsent(imageId, _ -> new PlanMonitor(isTimed));
    }

    public void addImageWait(long nanos) {
        imageWaitNanos.addAndGet(nanos);
    }

    public long getImageWaitNanos() {
        return imageWaitNanos.get();
    }

    /** The split counts are those of this plan alone, because a subquery's are unknown until it starts. */
    public CompletableFuture<QueryProgress> fetchProgress() {
        Map<Integer, CompletableFuture<Usage>> usages = new HashMap<>();
        Portion current = portion;
        CompletableFuture<Usage> ownUsage = requestUsage(PlanOutline.MAIN_PLAN, usages);
        return Futures.whenAllEnd(usages.values()).thenApply(_ -> {
            Map<Integer, PlanStatistics> statistics = new HashMap<>();
            usages.forEach(
                    (planId, usage) -> statistics.put(planId, usage.join().statistics()));
            Usage usage = ownUsage.join();
            return current == null
                    ? new QueryProgress(usage.completedSplitCount(), usage.splitCount(), statistics)
                    : new QueryProgress(current.countCompletedSplits(usage), current.splitCount(), statistics);
        });
    }

    /** Counts the workers whose usage {@link #fetchProgress} lacks, once for each plan. */
    public CompletableFuture<Integer> countMissingReports() {
        Map<Integer, CompletableFuture<Usage>> usages = new HashMap<>();
        var _ = requestUsage(PlanOutline.MAIN_PLAN, usages);
        return Futures.collectResults(List.copyOf(usages.values()))
                .thenApply(results ->
                        results.stream().mapToInt(Usage::missingWorkerCount).sum());
    }

    private CompletableFuture<Usage> requestUsage(int planId, Map<Integer, CompletableFuture<Usage>> usages) {
        subqueriesByImageId.forEach((imageId, subquery) -> {
            var _ = subquery.requestUsage(imageId, usages);
        });
        return usages.computeIfAbsent(planId, _ -> source.get());
    }
}
