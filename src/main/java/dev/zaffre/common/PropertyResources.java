package dev.zaffre.common;

import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Properties;

/** Reads the property files that the program contains. */
public final class PropertyResources {
    private PropertyResources() {}

    /** Returns the entries of the resource {@code name} in the package of {@code owner}. */
    public static Map<String, String> loadResource(Class<?> owner, String name) {
        try (InputStream input = Resources.getResource(owner, name).openStream()) {
            Properties properties = new Properties();
            properties.load(input);
            return Maps.fromProperties(properties);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
