package dev.zaffre.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A node process that this launcher started, whose output begins at {@code logOffset} of its log file. */
record StartingNode(NodeEntry entry, Process process, long logOffset) {
    private static final String ERROR_PREFIX = "error: ";
    private static final int QUOTED_LINE_COUNT = 10;

    /** Throws the node's own error message if its process has exited. */
    void requireAlive() throws IOException {
        if (!process.isAlive()) {
            throw new IOException(
                    entry.id() + " failed to start (log: " + entry.logFile() + "): " + readErrorMessage());
        }
    }

    private String readErrorMessage() throws IOException {
        try (InputStream log = Files.newInputStream(Path.of(entry.logFile()))) {
            log.skipNBytes(logOffset);
            List<String> lines = new String(log.readAllBytes(), UTF_8).lines().toList();
            return lines.stream()
                    .filter(line -> line.startsWith(ERROR_PREFIX))
                    .map(line -> line.substring(ERROR_PREFIX.length()))
                    .findFirst()
                    .orElseGet(() -> "exit code " + process.exitValue() + "\n"
                            + String.join("\n", lines.subList(0, Math.min(lines.size(), QUOTED_LINE_COUNT))));
        }
    }
}
