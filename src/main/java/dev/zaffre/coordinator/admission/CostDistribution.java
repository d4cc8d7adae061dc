package dev.zaffre.coordinator.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** A decaying histogram of the costs of recent plans, which no single application dominates by its volume. Thread-safe. */
final class CostDistribution {
    private static final double TYPICAL_QUANTILE = 0.75;
    private static final double BUCKET_RATIO = 1.2;
    /** The last bucket holds Long.MAX_VALUE. */
    private static final int BUCKET_COUNT = 241;

    private static final int MIN_TOTAL_WEIGHT = 16;
    /** At this total, all weights are halved. */
    private static final int MAX_TOTAL_WEIGHT = 2048;

    private static final int MAX_APPLICATION_SAMPLES_PER_SECOND = 20;

    private final LongSupplier nanoClock;

    @GuardedBy("this")
    private final double[] weights = new double[BUCKET_COUNT];

    @GuardedBy("this")
    private final Multiset<Object> applicationsOfSecond = HashMultiset.create();

    @GuardedBy("this")
    private double totalWeight;

    @GuardedBy("this")
    private long currentSecond;

    CostDistribution(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /**
     * Records a plan of a positive {@code cost}. The {@code concurrentCount} unfinished plans of its application weigh as
     * much as one, so that a backlog does not become typical.
     */
    synchronized void recordCost(QueryOwner owner, long cost, long concurrentCount) {
        long second = TimeUnit.NANOSECONDS.toSeconds(nanoClock.getAsLong());
        if (second != currentSecond) {
            currentSecond = second;
            applicationsOfSecond.clear();
        }
        int earlierCount = applicationsOfSecond.add(owner.getApplicationKey(), 1);
        if (earlierCount >= MAX_APPLICATION_SAMPLES_PER_SECOND) {
            return;
        }
        weights[(int) Math.round(Math.log((double) cost) / Math.log(BUCKET_RATIO))] += 1.0 / concurrentCount;
        totalWeight += 1.0 / concurrentCount;
        if (totalWeight > MAX_TOTAL_WEIGHT) {
            for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
                weights[bucket] /= 2;
            }
            totalWeight /= 2;
        }
    }

    /** Returns the cost that three quarters of the recent plans do not exceed, unless too few have been recorded. */
    synchronized OptionalLong findTypicalCost() {
        if (totalWeight < MIN_TOTAL_WEIGHT) {
            return OptionalLong.empty();
        }
        int bucket = 0;
        for (double sum = weights[0]; sum < TYPICAL_QUANTILE * totalWeight; sum += weights[bucket]) {
            bucket++;
        }
        return OptionalLong.of((long) Math.pow(BUCKET_RATIO, bucket));
    }
}
