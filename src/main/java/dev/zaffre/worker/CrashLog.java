package dev.zaffre.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.zaffre.common.NodeAddress;
import dev.zaffre.dispatch.CrashReport;
import dev.zaffre.execution.AllocationMeter;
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
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The report that the JVM writes at a native crash or an exhausted heap, and not at SIGKILL or a power loss. It names the failed
 * thread, and so the attempt that it ran; journal/failure-policy.md.
 */
final class CrashLog {
    /** bin/zaffre passes this name to the JVM. */
    static final String FILE_NAME = "crash.log";

    static final String ARCHIVE_NAME = "last-crash.log";

    private static final Logger LOGGER = LoggerFactory.getLogger(CrashLog.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    /** The failed thread follows the command line, and precedes all lists. */
    private static final int MAX_READ_BYTES = 1 << 20;

    private static final Pattern FAILED_THREAD =
            Pattern.compile("(?m)^Current thread .*" + AllocationMeter.ATTEMPT_NAME_SEPARATOR + "([^\" ]+)\"");

    private CrashLog() {}

    /** Tells {@code coordinators}, without waiting, which attempt has ended the previous process of {@code directory}, if one has. */
    static void reportLastCrash(Path directory, Transport transport, List<NodeAddress> coordinators) {
        takeReport(directory)
                .ifPresent(report -> coordinators.forEach(address -> {
                    var _ = transport
                            .connect(address)
                            .call(CrashReport.REQUEST, report, CALL_TIMEOUT)
                            .whenComplete((_, failure) -> {
                                if (failure != null) {
                                    LOGGER.warn("Cannot report the crash to {}: {}", address, failure.toString());
                                }
                            });
                }));
    }

    /** Archives the file, so that it explains only one start. */
    static Optional<CrashReport> takeReport(Path directory) {
        Path archive = directory.resolve(ARCHIVE_NAME);
        try (InputStream input = Files.newInputStream(
                Files.move(directory.resolve(FILE_NAME), archive, StandardCopyOption.ATOMIC_MOVE))) {
            LOGGER.warn("The previous process of this worker has crashed; see {}", archive);
            return FAILED_THREAD
                    .matcher(new String(input.readNBytes(MAX_READ_BYTES), ISO_8859_1))
                    .results()
                    .findFirst()
                    .map(match -> new CrashReport(match.group(1)));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            LOGGER.warn("Cannot read {} in {}: {}", FILE_NAME, directory, e.toString());
            return Optional.empty();
        }
    }
}
