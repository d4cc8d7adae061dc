package dev.zaffre.lookup;

import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.Setting;
import dev.zaffre.common.Units;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Settings of lookup joins. */
public final class LookupSettings {
    public static final Setting<List<NodeAddress>> ENDPOINTS = new Setting<>(
            "lookup.endpoints",
            "Addresses of the lookup simulators as HOST:PORT, comma-separated, in shard order.",
            text -> splitList(text).map(NodeAddress::parse).toList(),
            _ -> List.of());
    public static final Setting<Optional<Path>> REDIS_FILE = Setting.ofFile(
            "lookup.redis_file",
            "JSON file with the endpoints and tables of a Redis or Valkey lookup store, in place of the simulator.");
    public static final Setting<Map<String, Duration>> MAX_STALENESS = new Setting<>(
            "lookup.max_staleness",
            "Tables whose cached rows may be out of date by a duration, as TABLE:DURATION, comma-separated. Their"
                    + " queries wait for no barrier. Default: none.",
            LookupSettings::parseMaxStaleness,
            _ -> Map.of());
    public static final Setting<Integer> OWNER_COUNT = Setting.ofInteger(
            "lookup.owner_count",
            "The most workers that read keys from a store with a change stream, and serve them to the others. A quarter of"
                    + " the workers do, and at least 8. With 0, each worker reads its own.",
            0,
            64,
            _ -> 64);

    public static final Setting<Duration> TIMEOUT = Setting.ofDuration(
            "lookup.timeout",
            "Time without an answer from the store, retries included, after which a worker gives up. Replicas then try"
                    + " once before the query fails.",
            "11s");
    public static final Setting<Duration> HEDGE_DELAY = Setting.ofDuration(
            "lookup.hedge_delay",
            "Time after which an unanswered request is sent again; the first answer counts.",
            "5s");
    public static final Setting<Integer> MAX_IN_FLIGHT_REQUESTS = Setting.ofInteger(
            "lookup.max_in_flight_requests",
            "Requests in flight from a worker to one shard. A quarter is reserved for short queries. Default: 256, or 384"
                    + " with Redis, which answers them in turn and gets over 32 only to fill a long round trip.",
            1,
            1 << 20,
            configuration -> configuration.get(REDIS_FILE).isPresent() ? 384 : 256);
    public static final Setting<Integer> MAX_SMALL_REQUESTS = Setting.ofInteger(
            "lookup.max_small_requests",
            "Requests of less than an eighth of the store's batch size in flight from a worker to one shard, for one set"
                    + " of columns. Further keys wait up to 100 ms to share the next. Default: the core count, and at least 4.",
            1,
            1 << 20,
            configuration -> Math.max(4, configuration.get(NodeSettings.CPU_COUNT)));
    public static final Setting<Long> MAX_IN_FLIGHT_BYTES = Setting.ofSize(
            "lookup.max_in_flight_bytes",
            "Expected response bytes in flight to a worker, divided among the shards. A quarter is reserved for short"
                    + " queries.",
            "64MB");
    public static final Setting<Long> TASK_WINDOW = Setting.ofSize(
            "lookup.task_window", "Bytes of input rows and looked-up rows that one task holds while it waits.", "24MB");
    public static final Setting<Long> BUFFER_LIMIT = Setting.ofSize(
            "lookup.buffer_limit",
            "A worker's memory for keys in flight and their responses. Default: an eighth of node.memory.",
            configuration -> Math.max(256L << 20, configuration.get(NodeSettings.MEMORY) / 8));
    public static final List<Setting<?>> ALL = List.of(
            ENDPOINTS,
            REDIS_FILE,
            MAX_STALENESS,
            OWNER_COUNT,
            TIMEOUT,
            HEDGE_DELAY,
            MAX_IN_FLIGHT_REQUESTS,
            MAX_SMALL_REQUESTS,
            MAX_IN_FLIGHT_BYTES,
            TASK_WINDOW,
            BUFFER_LIMIT);

    private LookupSettings() {}

    private static Stream<String> splitList(String text) {
        return Stream.of(text.split(",")).map(String::strip).filter(item -> !item.isEmpty());
    }

    /** Returns the durations by table name in lower case. */
    private static Map<String, Duration> parseMaxStaleness(String text) {
        Map<String, Duration> durations = new HashMap<>();
        splitList(text).forEach(item -> {
            int separatorIndex = item.lastIndexOf(':');
            if (separatorIndex < 1) {
                throw new IllegalArgumentException("expected TABLE:DURATION, such as profiles:30s");
            }
            durations.put(
                    item.substring(0, separatorIndex).toLowerCase(Locale.ROOT),
                    Units.parseDuration(item.substring(separatorIndex + 1)));
        });
        return Map.copyOf(durations);
    }
}
