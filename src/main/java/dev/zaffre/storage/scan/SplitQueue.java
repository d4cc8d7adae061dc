package dev.zaffre.storage.scan;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * The splits that the tasks of one scan share. They are taken in order; with a {@link TopNThreshold}, those whose keys may
 * sort first are taken first, and those that it excludes are completed without being read. With several lanes,
 * each task starts in its own range of consecutive splits, and helps with the following ranges when that is empty. Thread-safe.
 */
final class SplitQueue {
    private record RankedSplit(ScanSplit split, long highestRank) {}

    private final List<ScanSplit> splits;
    private final @Nullable TopNThreshold threshold;
    private final AtomicIntegerArray takenCountsByLane;
    private final AtomicInteger takenCount = new AtomicInteger();
    private final AtomicInteger completedCount = new AtomicInteger();

    @GuardedBy("this")
    private @Nullable List<RankedSplit> rankedSplits;

    SplitQueue(List<ScanSplit> splits, @Nullable TopNThreshold threshold, int laneCount) {
        takenCountsByLane = new AtomicIntegerArray(laneCount);
        this.splits = splits;
        this.threshold = threshold;
    }

    @Nullable
    ScanSplit takeSplit(int taskIndex) {
        for (int index = takeIndex(taskIndex); index < splits.size(); index = takeIndex(taskIndex)) {
            if (threshold == null) {
                return splits.get(index);
            }
            RankedSplit next = rankSplits(threshold).get(index);
            if (!threshold.excludesRank(next.highestRank())) {
                return next.split();
            }
            completeSplit();
        }
        return null;
    }

    int getRemainingCount() {
        return splits.size() - takenCount.get();
    }

    void completeSplit() {
        completedCount.incrementAndGet();
    }

    int getCompletedCount() {
        return completedCount.get();
    }

    /** Returns the split count if none is left. */
    private int takeIndex(int taskIndex) {
        int laneCount = takenCountsByLane.length();
        for (int step = 0; step < laneCount; step++) {
            int lane = (taskIndex + step) % laneCount;
            int index = lane * splits.size() / laneCount + takenCountsByLane.getAndIncrement(lane);
            if (index < (lane + 1) * splits.size() / laneCount) {
                takenCount.incrementAndGet();
                return index;
            }
        }
        return splits.size();
    }

    private synchronized List<RankedSplit> rankSplits(TopNThreshold ranker) {
        if (rankedSplits == null) {
            rankedSplits = splits.stream()
                    .map(split -> new RankedSplit(split, ranker.findHighestRank(split)))
                    .sorted(Comparator.comparingLong(RankedSplit::highestRank).reversed())
                    .toList();
        }
        return rankedSplits;
    }
}
