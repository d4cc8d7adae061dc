package dev.zaffre.cli;

import dev.zaffre.cli.common.Arguments;
import dev.zaffre.client.ClientSecurity;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The credentials of a command that uses the HTTP API. No option takes the token itself, which ps would show. */
final class ClientOptions {
    @Option(names = "--token-file", paramLabel = "FILE", description = "The client's token. Default: $ZAFFRE_TOKEN.")
    @Nullable
    Path tokenFile;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description = "PEM certificates that https URLs must be signed by. Default: those of the JDK.")
    @Nullable
    Path caFile;

    ClientSecurity readSecurity() throws IOException {
        return readSecurity(tokenFile);
    }

    ClientSecurity readSecurity(@Nullable Path userTokenFile) throws IOException {
        return new ClientSecurity(Arguments.readSecret(userTokenFile, "ZAFFRE_TOKEN"), caFile);
    }
}
