package dev.zaffre.transport;

import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.Setting;
import java.util.List;

/** Settings of internal connections. */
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
    public static final List<Setting<?>> ALL = List.of(THREADS, SEND_BUFFER);

    private TransportSettings() {}
}
