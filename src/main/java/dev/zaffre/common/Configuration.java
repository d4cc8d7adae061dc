package dev.zaffre.common;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The configuration keys that the user set. Read a setting once, at construction: each read parses its value. */
public record Configuration(Map<String, String> values) {
    public static final Configuration DEFAULTS = new Configuration(Map.of());

    public Configuration {
        values = Map.copyOf(values);
    }

    public <T> T get(Setting<T> setting) {
        String text = values.get(setting.key());
        if (text == null) {
            return setting.defaultValue().apply(this);
        }
        try {
            return setting.parser().apply(text);
        } catch (IllegalArgumentException e) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "Invalid value '" + text + "' for " + setting.key() + ": " + e.getMessage(),
                    e);
        }
    }

    /** Throws INVALID_CONFIGURATION if a key is not in {@code knownSettings} or its value does not parse. */
    public void validate(Collection<Setting<?>> knownSettings) {
        TreeSet<String> knownKeys =
                knownSettings.stream().map(Setting::key).collect(Collectors.toCollection(TreeSet::new));
        for (String key : values.keySet()) {
            if (!knownKeys.contains(key)) {
                String section = key.substring(0, key.indexOf('.') + 1);
                List<String> sectionKeys = knownKeys.stream()
                        .filter(known -> known.startsWith(section))
                        .toList();
                throw new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION,
                        "Unknown configuration key '" + key + "'. Known keys: "
                                + String.join(", ", sectionKeys.isEmpty() ? knownKeys : sectionKeys));
            }
        }
        knownSettings.forEach(this::get);
    }
}
