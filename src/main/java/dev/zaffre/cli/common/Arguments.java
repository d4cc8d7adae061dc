package dev.zaffre.cli.common;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/** Checks of command-line arguments. */
public final class Arguments {
    public static final int LAST_PORT = 65_535;

    private Arguments() {}

    /** Returns the content of {@code file}, or without one the value of the environment variable, if it is set. */
    public static @Nullable String readSecret(@Nullable Path file, String variableName) throws IOException {
        String secret = file == null ? System.getenv(variableName) : Files.readString(file);
        if (secret != null && secret.isBlank()) {
            throw createError("The secret in " + (file == null ? variableName : file) + " is empty");
        }
        return secret == null ? null : secret.strip();
    }

    public static void requireRange(String option, Number value, int minimum, int maximum) {
        if (Double.isNaN(value.doubleValue()) || value.doubleValue() < minimum || value.doubleValue() > maximum) {
            throw createError(option + " must be from " + minimum + " to " + maximum + ", but is " + value);
        }
    }

    public static void requirePositive(String option, long value) {
        if (value < 1) {
            throw createError(option + " must be positive, but is " + value);
        }
    }

    public static List<String> splitNames(String commaSeparatedNames) {
        return Splitter.on(',').trimResults().omitEmptyStrings().splitToList(commaSeparatedNames);
    }

    public static ZaffreException createError(String message) {
        return new ZaffreException(ErrorCode.INVALID_CONFIGURATION, message);
    }

    /** The JVM replaces malformed bytes of an argument with U+FFFD, so only the original tells whether that was meant. */
    public static String requireUtf8(String argument) throws IOException {
        if (!argument.contains("\uFFFD")) {
            return argument;
        }
        String encoding = System.getProperty("native.encoding");
        if (!"UTF-8".equals(encoding) || !Utf8.isWellFormed(Files.readAllBytes(Path.of("/proc/self/cmdline")))) {
            throw new TypeConversionException("it is not valid " + encoding + ", the encoding of the locale");
        }
        return argument;
    }
}
