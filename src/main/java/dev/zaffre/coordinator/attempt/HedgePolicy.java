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
     * About the most workers that a backup for one straggler starts on. A wider attempt is late sooner,
     * because its median tail is already that of a straggler; journal/hedging.md.
     */
    private static final double BACKUP_WORKER_COUNT = 32;

    private static final int TAIL_SAMPLE_COUNT = 31;
    private static final int MAX_SHAPE_COUNT = 4096;

    /** The hedges that a stall may cause at once. */
    private static final double MAX_TOKEN_COUNT = 100;

    /** With few queries, their share alone would take many minutes to replace the tokens that a cold start or a fault has used. */
    private static final double TOKENS_PER_SECOND = 1;

    /** The delay grows by up to this factor as the tokens run out, so that the last ones go to the latest attempts. */
    private static final double MAX_DELAY_FACTOR = 8;

    /** The part of its token that a backup of a narrow attempt keeps if it commits, because it then ends the primary's work. */
    private static final double COMMIT_COST = 0.5;

    private final double tokensPerAttempt;
    private final LongSupplier clock;
    private final LoadingCache<Integer, Shape> shapesByKey =
            CacheBuilder.newBuilder().maximumSize(MAX_SHAPE_COUNT).build(CacheLoader.from(_ -> new Shape()));

    @GuardedBy("this")
    private double tokenCount = MAX_TOKEN_COUNT;

    @GuardedBy("this")
    private long lastRefillNanos;

    /** {@code budgetPercent} is the long-term number of hedges that do not commit, for each 100 attempts. */
    HedgePolicy(int budgetPercent, LongSupplier clock) {
        this.clock = clock;
        lastRefillNanos = clock.getAsLong();
        tokensPerAttempt = budgetPercent / 100.0;
    }

    /** Counts an attempt toward the budget. {@code shapeKey} is equal for plans that differ only in their literals. */
    Shape recordAttempt(int shapeKey) {
        addTokens(tokensPerAttempt);
        return shapesByKey.getUnchecked(shapeKey);
    }

    private static double computeCostInBackups(int workerCount) {
        return Math.max(1, workerCount / BACKUP_WORKER_COUNT);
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

        /** Returns the tail after which to hedge an attempt that took {@code quorumNanos} to reach its quorum. */
        long computeDelayNanos(long quorumNanos, int workerCount) {
            double lateNanos = (double) quorumNanos / 2 + LATE_TAIL_FACTOR * (double) computeMedianTail();
            double delayNanos = Math.max(
                    (double) MIN_DELAY_NANOS,
                    lateNanos / Math.min(LATE_TAIL_FACTOR, computeCostInBackups(workerCount)));
            double usedShare = 1 - getTokenCount() / MAX_TOKEN_COUNT;
            return (long) (delayNanos * Math.pow(MAX_DELAY_FACTOR, usedShare * usedShare));
        }

        synchronized void recordTail(long nanos) {
            tailNanos[(int) (sampleCount++ % TAIL_SAMPLE_COUNT)] = nanos;
        }

        boolean hasBudget() {
            return getTokenCount() >= 1;
        }

        void chargeHedge() {
            addTokens(-1);
        }

        void recordBackupCommit(int workerCount) {
            addTokens(1 - COMMIT_COST / computeCostInBackups(workerCount));
        }

        private synchronized long computeMedianTail() {
            long[] samples = Arrays.copyOf(tailNanos, (int) Math.min(sampleCount, TAIL_SAMPLE_COUNT));
            Arrays.sort(samples);
            return samples.length == 0 ? INITIAL_TAIL_NANOS : samples[(samples.length - 1) / 2];
        }
    }
}
