package dev.zaffre.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.zaffre.cli.common.Arguments;
import dev.zaffre.cli.shell.Destination;
import dev.zaffre.cli.shell.InteractiveShell;
import dev.zaffre.cli.shell.OutputFormat;
import dev.zaffre.cli.shell.Shell;
import dev.zaffre.cli.shell.StandardStream;
import dev.zaffre.cli.shell.StatementRunner;
import dev.zaffre.client.ZaffreClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.StringReader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "sql",
        description = "Run SQL in a shell, or from an option, a file or a pipe.",
        showDefaultValues = true)
final class SqlCommand implements Callable<Integer> {
    @Option(
            names = "--url",
            defaultValue = "http://127.0.0.1:8470",
            split = ",",
            paramLabel = "URL",
            description = "Coordinator URLs.")
    List<URI> coordinatorUrls;

    @Option(
            names = {"-e", "--execute"},
            paramLabel = "SQL",
            description = "Run these statements and exit.")
    @Nullable
    String sql;

    @Option(
            names = {"-f", "--file"},
            paramLabel = "FILE",
            description = "Run the statements in this file and exit.")
    @Nullable
    Path scriptFile;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "Write the results to this file.")
    @Nullable
    Path outputFile;

    @Option(
            names = "--format",
            paramLabel = "table|csv|spreadsheet|json|parquet",
            description = "Default: table; with --output, csv, or the format of the extension .json or .parquet.")
    @Nullable
    OutputFormat format;

    @Option(names = "--page-size", paramLabel = "N", description = "Rows in each fetch. Default: about 1MB.")
    @Nullable
    Long pageSize;

    @Option(names = "--durable", description = "Let each result survive a crash or power loss of its coordinator.")
    boolean isDurable;

    @Option(
            names = "--reconnect-timeout",
            defaultValue = "1m",
            paramLabel = "DURATION",
            description = "How long a partly read result waits for its coordinator to restart.")
    Duration reconnectTimeout;

    @Mixin
    ClientOptions clientOptions;

    @Override
    public Integer call() throws IOException {
        if (sql != null && scriptFile != null) {
            throw Arguments.createError("--execute and --file exclude each other");
        }
        if (scriptFile != null
                && outputFile != null
                && Files.isRegularFile(outputFile)
                && Files.isSameFile(scriptFile, outputFile)) {
            throw Arguments.createError("--output would overwrite --file " + scriptFile);
        }
        OptionalLong pageRowCount = pageSize == null ? OptionalLong.empty() : OptionalLong.of(pageSize);
        pageRowCount.ifPresent(count -> Arguments.requirePositive("--page-size", count));
        try (ZaffreClient client = new ZaffreClient(coordinatorUrls, clientOptions.readSecurity(), reconnectTimeout);
                BufferedReader input = openInput();
                Destination destination = openDestination()) {
            StatementRunner runner = createRunner(client, pageRowCount);
            runner.setDurable(isDurable);
            Shell shell = new Shell(runner, destination);
            Runtime.getRuntime().addShutdownHook(new Thread(shell::cancelScript));
            if (isInteractive()) {
                shell.enableCommitAfterEachResult();
                new InteractiveShell(shell).run();
            } else {
                shell.runScript(input);
                shell.commitOutput();
            }
            return shell.hasFailed() ? ExitCode.SOFTWARE : ExitCode.OK;
        }
    }

    static StatementRunner createRunner(ZaffreClient client, OptionalLong pageRowCount) {
        return new StatementRunner(
                client, pageRowCount, new PrintWriter(System.err, true, UTF_8), StandardStream.ERROR.isTerminal());
    }

    private boolean isInteractive() {
        return sql == null
                && scriptFile == null
                && StandardStream.INPUT.isTerminal()
                && StandardStream.OUTPUT.isTerminal();
    }

    private BufferedReader openInput() throws IOException {
        if (sql != null) {
            return new BufferedReader(new StringReader(sql));
        }
        InputStream input = scriptFile == null ? System.in : Files.newInputStream(scriptFile);
        // Unlike the charset, its decoder refuses malformed input, which would otherwise change string literals.
        return new BufferedReader(new InputStreamReader(input, UTF_8.newDecoder()));
    }

    private Destination openDestination() throws IOException {
        return outputFile == null
                ? Destination.openStandardOutput(requireNonNullElse(format, OutputFormat.TABLE))
                : Destination.openFile(outputFile, format == null ? OutputFormat.forFile(outputFile) : format);
    }
}
