package dev.zaffre.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.zaffre.common.Futures;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.dispatch.CrashReport;
import dev.zaffre.execution.AttemptThreads;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The report that the JVM writes at a native crash or an exhausted heap, and not at SIGKILL or a power loss. It names the failed
 * thread, and so the attempt that it ran; journal/failure-policy.md.
 */
public final class CrashLog {
    /** bin/zaffre passes this name to the JVM. */
    static final String FILE_NAME = "crash.log";

    static final String ARCHIVE_NAME = "last-crash.log";

    private static final Logger LOGGER = LoggerFactory.getLogger(CrashLog.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    /** The failed thread follows the command line, and precedes all lists. */
    private static final int MAX_READ_BYTES = 1 << 20;

    private static final Pattern FAILED_THREAD =
            Pattern.compile("(?m)^Current thread .*" + AttemptThreads.NAME_SEPARATOR + "([^\" ]+)\"");

    private CrashLog() {}

    /**
     * Tells the coordinators which attempt has just ended the worker of {@code options}, from a process of its own. The file stays for
     * the worker's restart, because a service manager may end this process first.
     */
    public static void reportCrash(NodeOptions options) {
        readReport(options.directory().resolve(FILE_NAME)).ifPresent(report -> {
            try (Transport transport = new Transport(options, new Metrics())) {
                sendReport(report, transport, options.coordinators()).join();
            }
        });
    }

    /** Tells {@code coordinators}, without waiting, which attempt has ended the previous process of {@code directory}, if one has. */
    static void reportLastCrash(Path directory, Transport transport, List<NodeAddress> coordinators) {
        takeReport(directory).ifPresent(report -> {
            var _ = sendReport(report, transport, coordinators);
        });
    }

    /** Archives the file, so that it explains only one start. */
    static Optional<CrashReport> takeReport(Path directory) {
        Path archive = directory.resolve(ARCHIVE_NAME);
        try {
            Files.move(directory.resolve(FILE_NAME), archive, StandardCopyOption.ATOMIC_MOVE);
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            LOGGER.warn("Cannot archive {} in {}: {}", FILE_NAME, directory, e.toString());
            return Optional.empty();
        }
        LOGGER.warn("The previous process of this worker has crashed; see {}", archive);
        return readReport(archive);
    }

    private static Optional<CrashReport> readReport(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            return FAILED_THREAD
                    .matcher(new String(input.readNBytes(MAX_READ_BYTES), ISO_8859_1))
                    .results()
                    .findFirst()
                    .map(match -> new CrashReport(match.group(1)));
        } catch (IOException e) {
            LOGGER.warn("Cannot read {}: {}", file, e.toString());
            return Optional.empty();
        }
    }

    private static CompletableFuture<?> sendReport(
            CrashReport report, Transport transport, List<NodeAddress> coordinators) {
        return Futures.whenAllEnd(coordinators.stream()
                .map(address -> transport
                        .connect(address)
                        .call(CrashReport.REQUEST, report, CALL_TIMEOUT)
                        .exceptionally(failure -> {
                            LOGGER.warn("Cannot report the crash to {}: {}", address, failure.toString());
                            return Empty.INSTANCE;
                        }))
                .toList());
    }
}
