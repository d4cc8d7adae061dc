package dev.zaffre.cli;

import dev.zaffre.cli.common.Arguments;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The secret that internal connections prove. */
final class SecretOption {
    @Option(
            names = "--secret-file",
            paramLabel = "FILE",
            description = "The cluster's secret. Default: $ZAFFRE_SECRET.")
    @Nullable
    Path file;

    @Nullable
    String readSecret() throws IOException {
        return Arguments.readSecret(file, "ZAFFRE_SECRET");
    }
}
