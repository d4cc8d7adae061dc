package dev.zaffre.coordinator.attempt;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Decides when an attempt is late, and bounds the share of attempts that are hedged. Thread-safe. */
final class HedgePolicy {
    static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** The tail that is assumed for a shape without history. */
    private static final long INITIAL_TAIL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** An attempt is late when its tail is this many times the median of its shape. */
    private static final int LATE_TAIL_FACTOR = 3;

    /**
     * Most attempts on more workers than this have a straggler, so their median tail does not tell when a scan is late. Their quorum
     * does, and the more closely the more workers each relay waits for; journal/slow-workers.md.
     */
    private static final int MAX_NARROW_WORKER_COUNT = 32;
    /** The scans of an attempt on this many workers are late at twice the time of its quorum. */
    private static final double DOUBLE_QUORUM_WORKER_COUNT = 80;

    private static final double MIN_QUORUM_FACTOR = 0.25;
    /** An attempt counts once in the budget for each this many workers, about those of a backup for one straggler in a tree. */
    private static final double WORKERS_PER_TOKEN = 8;

    private static final int TAIL_SAMPLE_COUNT = 31;
    private static final int MAX_SHAPE_COUNT = 4096;

    /** The hedges that a stall may cause at once. */
    private static final double MAX_TOKEN_COUNT = 100;

    /** With few queries, their share alone would take many minutes to replace the tokens that a cold start or a fault has used. */
    private static final double TOKENS_PER_SECOND = 1;

    /** The delay grows by up to this factor as the tokens run out, so that the last ones go to the latest attempts. */
    private static final double MAX_DELAY_FACTOR = 8;

    /** The part of its tokens that a backup keeps if it commits, because it then ends the primary's work. */
    private static final double COMMIT_COST = 0.5;

    private final double budgetFraction;
    private final LongSupplier clock;
    private final LoadingCache<Integer, Shape> shapesByKey =
            CacheBuilder.newBuilder().maximumSize(MAX_SHAPE_COUNT).build(CacheLoader.from(_ -> new Shape()));

    @GuardedBy("this")
    private double tokenCount = MAX_TOKEN_COUNT;

    @GuardedBy("this")
    private long lastRefillNanos;

    /** {@code budgetPercent} is the long-term size of the hedges that do not commit, in percent of that of all attempts. */
    HedgePolicy(int budgetPercent, LongSupplier clock) {
        this.clock = clock;
        lastRefillNanos = clock.getAsLong();
        budgetFraction = budgetPercent / 100.0;
    }

    /** Counts an attempt toward the budget. {@code shapeKey} is equal for plans that differ only in their literals. */
    Shape recordAttempt(int shapeKey, int workerCount) {
        addTokens(budgetFraction * computeCost(workerCount));
        return shapesByKey.getUnchecked(shapeKey);
    }

    private static double computeCost(int workerCount) {
        return Math.max(1, workerCount / WORKERS_PER_TOKEN);
    }

    private synchronized void addTokens(double addedCount) {
        long nowNanos = clock.getAsLong();
        double refillCount = TOKENS_PER_SECOND * (double) (nowNanos - lastRefillNanos) / 1e9;
        lastRefillNanos = nowNanos;
        tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + refillCount + addedCount);
    }

    private synchronized double getTokenCount() {
        return tokenCount;
    }

    /** The policy for the plans of one shape. The tail of an attempt is the time from its quorum to its commit. */
    final class Shape {
        @GuardedBy("this")
        private final long[] tailNanos = new long[TAIL_SAMPLE_COUNT];

        @GuardedBy("this")
        private long sampleCount;

        /** Returns the tail after which any part of an attempt that took {@code quorumNanos} to reach its quorum is late. */
        long computeDelayNanos(long quorumNanos) {
            return scaleDelay((double) quorumNanos / 2 + LATE_TAIL_FACTOR * (double) computeMedianTail());
        }

        /** Returns the tail after which its scans are late. It is at most {@link #computeDelayNanos}. */
        long computeScanDelayNanos(long quorumNanos, int workerCount) {
            long delayNanos = computeDelayNanos(quorumNanos);
            double factor = Math.max(MIN_QUORUM_FACTOR, DOUBLE_QUORUM_WORKER_COUNT / workerCount);
            return workerCount <= MAX_NARROW_WORKER_COUNT
                    ? delayNanos
                    : Math.min(delayNanos, scaleDelay(factor * (double) quorumNanos));
        }

        private long scaleDelay(double nanos) {
            double usedShare = Math.min(1, 1 - getTokenCount() / MAX_TOKEN_COUNT);
            return (long)
                    (Math.max((double) MIN_DELAY_NANOS, nanos) * Math.pow(MAX_DELAY_FACTOR, usedShare * usedShare));
        }

        synchronized void recordTail(long nanos) {
            tailNanos[(int) (sampleCount++ % TAIL_SAMPLE_COUNT)] = nanos;
        }

        boolean hasBudget() {
            return getTokenCount() >= 1;
        }

        /** Charges a backup on {@code workerCount} workers. */
        void chargeHedge(int workerCount) {
            addTokens(-computeCost(workerCount));
        }

        void recordBackupCommit(int workerCount) {
            addTokens((1 - COMMIT_COST) * computeCost(workerCount));
        }

        private synchronized long computeMedianTail() {
            long[] samples = Arrays.copyOf(tailNanos, (int) Math.min(sampleCount, TAIL_SAMPLE_COUNT));
            Arrays.sort(samples);
            return samples.length == 0 ? INITIAL_TAIL_NANOS : samples[(samples.length - 1) / 2];
        }
    }
}
