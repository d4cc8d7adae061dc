package dev.zaffre.dispatch;

import com.google.common.collect.Comparators;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Setting;
import dev.zaffre.common.Units;
import dev.zaffre.transport.TransportSettings;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/** Settings that coordinators and workers share. */
public final class DispatchSettings {
    public static final Setting<Integer> BATCH_SIZE = Setting.ofInteger(
            "execution.batch_size", "The most rows that an operator handles at a time.", 1, 16_384, _ -> 4096);
    public static final Setting<OptionalLong> SPILL_LIMIT = new Setting<>(
            "execution.spill_limit",
            "Disk space for the spill files of all queries on a node. Default: half of the size of its disk.",
            text -> OptionalLong.of(Units.parseSize(text)),
            _ -> OptionalLong.empty());
    public static final Setting<Duration> HEARTBEAT_INTERVAL = Setting.ofDuration(
            "cluster.heartbeat_interval",
            "How often a worker reports to each coordinator. Every 128 workers add one interval, up to cluster.suspicion_timeout, and delay suspicion as much.",
            "200ms");
    public static final Setting<Duration> SUSPICION_TIMEOUT = Setting.ofDuration(
            "cluster.suspicion_timeout",
            "Silence after which a worker's queries move to replicas, where that is safe.",
            "1s");
    public static final List<Setting<?>> ALL =
            List.of(BATCH_SIZE, SPILL_LIMIT, HEARTBEAT_INTERVAL, SUSPICION_TIMEOUT, TransportSettings.LEASE_TIMEOUT);

    /** Leaves 2 s for freeing the memory, of the 5 s within which workers release a spooled query. */
    private static final Duration MIN_CONTACT_TIMEOUT = Duration.ofSeconds(3);

    private DispatchSettings() {}

    /** Returns the silence of a coordinator after which a worker frees the memory of its queries. It exceeds every heartbeat period. */
    public static Duration computeContactTimeout(Configuration configuration) {
        Duration maxPeriod =
                Comparators.max(configuration.get(HEARTBEAT_INTERVAL), computeMaxHeartbeatPeriod(configuration));
        return Comparators.max(MIN_CONTACT_TIMEOUT, maxPeriod.plusSeconds(1));
    }

    /** Returns the time up to which a large cluster extends {@link #HEARTBEAT_INTERVAL}. */
    public static Duration computeMaxHeartbeatPeriod(Configuration configuration) {
        return Comparators.min(
                configuration.get(SUSPICION_TIMEOUT),
                configuration.get(TransportSettings.LEASE_TIMEOUT).dividedBy(4));
    }
}
