package dev.zaffre.simulator;

import dev.zaffre.common.Setting;
import java.time.Duration;
import java.util.List;

/** The latency and the faults that the lookup simulator injects. */
public final class SimulatorSettings {
    public static final Setting<Duration> LATENCY =
            Setting.ofDuration("lookup_simulator.latency", "Time added to every lookup and barrier.", "5ms");
    public static final Setting<Duration> JITTER =
            Setting.ofDuration("lookup_simulator.jitter", "Upper bound of a uniformly random extra latency.", "0");
    public static final Setting<Double> OUTLIER_RATE =
            createRate("lookup_simulator.outlier_rate", "Fraction of requests that get the outlier latency too.");
    public static final Setting<Duration> OUTLIER_LATENCY =
            Setting.ofDuration("lookup_simulator.outlier_latency", "Extra latency of an outlier.", "200ms");
    public static final Setting<Double> ERROR_RATE =
            createRate("lookup_simulator.error_rate", "Fraction of requests that fail with a transient error.");
    public static final Setting<Double> PARTIAL_RATE =
            createRate("lookup_simulator.partial_rate", "Fraction of lookups that leave some keys unprocessed.");
    public static final Setting<Integer> MAX_KEYS_PER_SECOND = Setting.ofInteger(
            "lookup_simulator.max_keys_per_second",
            "Key rate above which lookups are throttled with an error. 0 means no limit.",
            0,
            Integer.MAX_VALUE,
            _ -> 0);
    public static final Setting<Integer> UPDATE_RATE = Setting.ofInteger(
            "lookup_simulator.update_rate",
            "Rows of each table that change per second, over all shards. Each change adds one unit to the last numeric column.",
            0,
            1_000_000,
            _ -> 0);
    public static final List<Setting<?>> ALL = List.of(
            LATENCY, JITTER, OUTLIER_RATE, OUTLIER_LATENCY, ERROR_RATE, PARTIAL_RATE, MAX_KEYS_PER_SECOND, UPDATE_RATE);

    private SimulatorSettings() {}

    private static Setting<Double> createRate(String key, String description) {
        return new Setting<>(key, description, SimulatorSettings::parseRate, _ -> 0.0);
    }

    private static double parseRate(String text) {
        if (!text.matches("0(\\.\\d+)?|1(\\.0+)?")) {
            throw new IllegalArgumentException("expected a fraction from 0 to 1");
        }
        return Double.parseDouble(text);
    }
}
