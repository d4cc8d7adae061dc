package dev.zaffre.transport;

import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.Setting;
import java.time.Duration;
import java.util.List;

/** Settings of internal and HTTP connections. */
public final class TransportSettings {
    public static final Setting<Integer> THREADS = Setting.ofInteger(
            "transport.threads",
            "Event loop threads for internal connections. Default: one for every two cores, from 1 to 4.",
            1,
            256,
            configuration -> Math.clamp(configuration.get(NodeSettings.CPU_COUNT) / 2, 1, 4));
    public static final Setting<Long> SEND_BUFFER = Setting.ofSize(
            "transport.send_buffer",
            "Socket send buffer, whose content urgent messages cannot bypass. 0 lets the kernel size it, which suits"
                    + " long round trips.",
            "512KB");
    public static final Setting<Duration> BATCH_DELAY = Setting.ofDuration(
            "transport.batch_delay",
            "With more than exchange.fan_in workers, how long a message of a small query may wait to share a packet with others.",
            "10ms");

    public static final Setting<Duration> LEASE_TIMEOUT = Setting.ofDuration(
            "cluster.lease_timeout",
            "Silence after which a coordinator and a worker drop each other and their shared queries.",
            "10s");
    public static final Setting<Duration> HTTP_REQUEST_TIMEOUT = Setting.ofDuration(
            "http.request_timeout",
            "How long a client may take to send a request, from its first byte or from connecting.",
            "1m");
    public static final Setting<Duration> HTTP_IDLE_TIMEOUT = Setting.ofDuration(
            "http.idle_timeout", "How long an HTTP or Flight connection stays open without a request.", "30m");
    public static final Setting<Integer> HTTP_MAX_CONNECTIONS = Setting.ofInteger(
            "http.max_connections",
            "HTTP connections of a node, capped at half of its file descriptor limit. A further one closes the least active.",
            1,
            Integer.MAX_VALUE,
            _ -> 20_000);
    public static final Setting<Long> HTTP_BUFFER_LIMIT = Setting.ofSize(
            "http.buffer_limit",
            "Memory for unanswered HTTP requests and unsent responses. Default: an eighth of node.memory.",
            configuration -> configuration.get(NodeSettings.MEMORY) / 8);
    public static final List<Setting<?>> ALL = List.of(
            THREADS,
            SEND_BUFFER,
            BATCH_DELAY,
            HTTP_REQUEST_TIMEOUT,
            HTTP_IDLE_TIMEOUT,
            HTTP_MAX_CONNECTIONS,
            HTTP_BUFFER_LIMIT);

    private TransportSettings() {}
}
