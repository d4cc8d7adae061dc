package dev.zaffre.coordinator.execution;

import java.time.Duration;
import java.nio.file.Files;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import com.google.common.base.Suppliers;
import java.io.UncheckedIOException;

/** Reads the policy to compare from the file that zaffre.hedging_experiment names: off, hedge, avoid or both. */
final class HedgingExperiment {
    private static final Supplier<String> POLICY = Suppliers.memoizeWithExpiration(HedgingExperiment::readPolicy, Duration.ofSeconds(1));

    private HedgingExperiment() {}

    static boolean isPolicy(String name) {
        return POLICY.get().equals(name);
    }

    private static String readPolicy() {
        String path = System.getProperty("zaffre.hedging_experiment");
        try {
            return path == null ? "both" : Files.readString(Path.of(path)).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
