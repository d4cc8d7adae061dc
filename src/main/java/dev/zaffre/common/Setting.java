package dev.zaffre.common;

import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Optional;
import java.util.function.Function;

/**
 * One configuration key. Each package declares its own settings as constants.
 *
 * @param defaultValue computes the default, which may depend on other settings
 */
public record Setting<T>(
        String key, String description, Function<String, T> parser, Function<Configuration, T> defaultValue) {

    public static Setting<Long> ofSize(String key, String description, Function<Configuration, Long> defaultValue) {
        return new Setting<>(key, description, Units::parseSize, defaultValue);
    }

    public static Setting<Long> ofSize(String key, String description, String defaultValue) {
        return ofSize(key, description, _ -> Units.parseSize(defaultValue));
    }

    public static Setting<Duration> ofDuration(String key, String description, String defaultValue) {
        return new Setting<>(key, description, Units::parseDuration, _ -> Units.parseDuration(defaultValue));
    }

    public static Setting<Integer> ofInteger(
            String key, String description, int minimum, int maximum, Function<Configuration, Integer> defaultValue) {
        return new Setting<>(key, description, text -> parseInteger(text, minimum, maximum), defaultValue);
    }

    public static Setting<Boolean> ofBoolean(String key, String description, boolean defaultValue) {
        return new Setting<>(
                key,
                description,
                text -> switch (text) {
                    case "true" -> true;
                    case "false" -> false;
                    default -> throw new IllegalArgumentException("expected true or false");
                },
                _ -> defaultValue);
    }

    public static Setting<String> ofString(String key, String description, String defaultValue) {
        return new Setting<>(key, description, text -> text, _ -> defaultValue);
    }

    /** The key of a file must end with {@code _file}, by which {@code cluster start} knows to make its path absolute. */
    public static Setting<Optional<Path>> ofFile(String key, String description) {
        return new Setting<>(key, description, text -> Optional.of(Path.of(text)), _ -> Optional.empty());
    }

    public static <E extends Enum<E>> Setting<E> ofEnum(String key, String description, E defaultValue) {
        return new Setting<>(
                key, description, text -> parseEnum(text, defaultValue.getDeclaringClass()), _ -> defaultValue);
    }

    private static int parseInteger(String text, int minimum, int maximum) {
        if (!text.matches("-?\\d{1,10}") || Long.parseLong(text) < minimum || Long.parseLong(text) > maximum) {
            throw new IllegalArgumentException("expected an integer from " + minimum + " to " + maximum);
        }
        return Integer.parseInt(text);
    }

    private static <E extends Enum<E>> E parseEnum(String text, Class<E> enumClass) {
        for (E constant : enumClass.getEnumConstants()) {
            if (constant.name().equalsIgnoreCase(text)) {
                return constant;
            }
        }
        throw new IllegalArgumentException("expected one of " + EnumSet.allOf(enumClass));
    }
}
