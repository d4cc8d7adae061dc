package dev.zaffre.cli;

import dev.zaffre.common.Configuration;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The {@code --set} option. */
final class SettingsOption {
    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "A configuration key; 'zaffre settings' lists them.")
    Map<String, String> values = new LinkedHashMap<>();

    Configuration parseConfiguration() {
        Configuration configuration = new Configuration(values);
        configuration.validate(SettingCatalog.ALL);
        return configuration;
    }
}
