package dev.zaffre.simulator;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Draws the latency and the faults of each request, as {@link SimulatorSettings} configures. Thread-safe. */
final class FaultInjector {
    /** The throttle admits this much of its rate at once. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final long latencyNanos;
    private final long jitterNanos;
    private final double outlierRate;
    private final long outlierNanos;
    private final double errorRate;
    private final double partialRate;
    private final int maxKeysPerSecond;

    /** The System.nanoTime at which the keys admitted so far conform to the rate. */
    @GuardedBy("this")
    private long throttleNanos = System.nanoTime();

    FaultInjector(Configuration configuration) {
        latencyNanos = configuration.get(SimulatorSettings.LATENCY).toNanos();
        jitterNanos = configuration.get(SimulatorSettings.JITTER).toNanos();
        outlierRate = configuration.get(SimulatorSettings.OUTLIER_RATE);
        outlierNanos = configuration.get(SimulatorSettings.OUTLIER_LATENCY).toNanos();
        errorRate = configuration.get(SimulatorSettings.ERROR_RATE);
        partialRate = configuration.get(SimulatorSettings.PARTIAL_RATE);
        maxKeysPerSecond = configuration.get(SimulatorSettings.MAX_KEYS_PER_SECOND);
    }

    long drawLatencyNanos() {
        return latencyNanos
                + ThreadLocalRandom.current().nextLong(jitterNanos + 1)
                + (drawEvent(outlierRate) ? outlierNanos : 0);
    }

    void injectError() {
        if (drawEvent(errorRate)) {
            throw new ZaffreException(
                    ErrorCode.LOOKUP_FAILED, "Error injected by " + SimulatorSettings.ERROR_RATE.key());
        }
    }

    /** Returns how many of a request's keys are processed, possibly none. Throws BUSY if it is throttled. */
    int admitKeys(int keyCount) {
        if (maxKeysPerSecond > 0 && !acquireRate(keyCount)) {
            throw new ZaffreException(
                    ErrorCode.BUSY, "Throttled: the limit is " + maxKeysPerSecond + " keys per second");
        }
        return keyCount > 0 && drawEvent(partialRate)
                ? ThreadLocalRandom.current().nextInt(keyCount + 1)
                : keyCount;
    }

    private synchronized boolean acquireRate(int keyCount) {
        long nowNanos = System.nanoTime();
        long backlogNanos = Math.max(0, throttleNanos - nowNanos);
        if (backlogNanos > BURST_NANOS) {
            return false;
        }
        throttleNanos = nowNanos + backlogNanos + TimeUnit.SECONDS.toNanos(keyCount) / maxKeysPerSecond;
        return true;
    }

    private static boolean drawEvent(double rate) {
        return ThreadLocalRandom.current().nextDouble() < rate;
    }
}
