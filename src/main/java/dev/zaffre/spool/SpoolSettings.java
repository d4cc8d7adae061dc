package dev.zaffre.spool;

import com.google.common.base.Preconditions;
import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.Setting;
import dev.zaffre.common.Units;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/** The settings of a coordinator's spool. */
public final class SpoolSettings {
    public static final Setting<Long> MEMORY_LIMIT = Setting.ofSize(
            "spool.memory_limit",
            "Memory for result rows on each coordinator. Default: a quarter of node.memory.",
            configuration -> configuration.get(NodeSettings.MEMORY) / 4);
    public static final Setting<OptionalLong> DISK_LIMIT = new Setting<>(
            "spool.disk_limit",
            "Disk space for result rows on each coordinator. Default: half of the free space at startup.",
            text -> OptionalLong.of(Units.parseSize(text)),
            _ -> OptionalLong.empty());
    public static final Setting<Duration> PAGE_TIMEOUT = Setting.ofDuration(
            "spool.page_timeout",
            "How long a page may wait for space that other queries hold before it is PAGE_TOO_LARGE.",
            "10s");

    public static final Setting<Long> BACKGROUND_RATE = new Setting<>(
            "spool.background_rate",
            "Bytes that a coordinator spools each second for the ranges of large sorted results that no client needs yet. Set it to a third of the lower of its network and disk bandwidth.",
            SpoolSettings::parseRate,
            _ -> Units.parseSize("400MB"));

    public static final List<Setting<?>> ALL = List.of(MEMORY_LIMIT, DISK_LIMIT, PAGE_TIMEOUT, BACKGROUND_RATE);

    private SpoolSettings() {}

    /** Without a positive rate, a result that is not fetched would never be spooled. */
    private static long parseRate(String text) {
        long bytesPerSecond = Units.parseSize(text);
        Preconditions.checkArgument(bytesPerSecond > 0, "expected a size above 0");
        return bytesPerSecond;
    }
}
