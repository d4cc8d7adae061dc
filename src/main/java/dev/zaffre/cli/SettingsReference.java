package dev.zaffre.cli;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.Setting;
import dev.zaffre.common.Units;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Formats the settings as a list of values, and as docs/configuration.md. */
final class SettingsReference {
    static final String GENERATE_COMMAND = "bin/zaffre settings --markdown > docs/configuration.md";

    /** A description has this sentence last if its default depends on the machine or on another setting. */
    private static final String DEFAULT_MARKER = " Default: ";

    private static final String INTRODUCTION = """
            <!-- Generated from the Setting declarations by: %s -->

            # Configuration

            `cluster start` and the node commands take `--set KEY=VALUE`, any number of times. An unknown key is an error.
            `zaffre settings` prints the values that result on this machine.

            Sizes are in powers of two: `B`, `KB`, `MB`, `GB`, `TB`. Durations take `us`, `ms`, `s`, `m`, `h`, `d`.
            """.formatted(GENERATE_COMMAND);

    private SettingsReference() {}

    static String formatValues(Configuration configuration) {
        return listSettings().stream()
                .map(setting -> setting.key() + " = " + formatValue(configuration.get(setting)) + "\n    "
                        + setting.description() + "\n")
                .collect(Collectors.joining());
    }

    /** Returns one table for each key prefix. {@code configuration} gives the defaults that no description states. */
    static String formatMarkdown(Configuration configuration) {
        StringBuilder text = new StringBuilder(INTRODUCTION);
        listSettings().stream()
                .collect(Collectors.groupingBy(
                        setting -> setting.key().substring(0, setting.key().indexOf('.')),
                        TreeMap::new,
                        Collectors.mapping(setting -> formatRow(setting, configuration), Collectors.joining())))
                .forEach((prefix, rows) -> text.append(
                        "\n## " + prefix + "\n\n| key | default | meaning |\n| --- | --- | --- |\n" + rows));
        return text.toString();
    }

    private static List<Setting<?>> listSettings() {
        return SettingCatalog.ALL.stream()
                .sorted(Comparator.comparing(Setting::key))
                .toList();
    }

    private static String formatRow(Setting<?> setting, Configuration configuration) {
        String[] parts = setting.description().replace("|", "\\|").split(DEFAULT_MARKER, 2);
        String defaultValue =
                parts.length == 2 ? parts[1].replaceAll("\\.$", "") : formatValue(configuration.get(setting));
        return "| `" + setting.key() + "` | " + defaultValue + " | " + parts[0] + " |\n";
    }

    private static String formatValue(Object value) {
        return switch (value) {
            case Long byteCount -> Units.formatSize(byteCount).replace(".0", "");
            case Duration duration -> formatDuration(duration);
            case OptionalLong byteCount -> byteCount.isPresent() ? formatValue(byteCount.getAsLong()) : "auto";
            case Optional<?> optional ->
                optional.map(SettingsReference::formatValue).orElse("none");
            case Collection<?> elements when elements.isEmpty() -> "none";
            case Map<?, ?> entries when entries.isEmpty() -> "none";
            case Map<?, ?> entries ->
                entries.entrySet().stream()
                        .map(entry -> entry.getKey() + ":" + formatValue(entry.getValue()))
                        .collect(Collectors.joining(","));
            case String text when text.isEmpty() -> "none";
            case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT);
            default -> value.toString();
        };
    }

    static String formatDuration(Duration duration) {
        if (duration.toNanosPart() % 1_000_000 != 0) {
            return duration.toNanos() / 1000 + "us";
        }
        if (duration.toMillisPart() != 0) {
            return duration.toMillis() + "ms";
        }
        if (duration.toSecondsPart() != 0 || duration.isZero()) {
            return duration.toSeconds() + "s";
        }
        return duration.toMinutesPart() != 0 ? duration.toMinutes() + "m" : duration.toHours() + "h";
    }
}
