package dev.zaffre.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import dev.zaffre.cli.common.NodeDirectoryLock;
import dev.zaffre.common.Certificates;
import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import javax.net.ssl.HttpsURLConnection;

/**
 * The process of a node, which another launcher may have started. A pid can be reused, so a process counts as the
 * node's only while its command line names the node's directory, or it has the lock file there open.
 */
public record NodeProcess(NodeEntry node) {
    private static final String DIRECTORY_OPTION = "--directory=";
    private static final Duration GRACE_PERIOD = Duration.ofSeconds(5);
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
    private static final int HEALTH_TIMEOUT_MILLIS = 2000;

    /** From the most available to the least. */
    public enum State {
        SERVING,
        /** Running, but starting or unhealthy. */
        UNAVAILABLE,
        /** Suspended by SIGSTOP. */
        PAUSED,
        STOPPED
    }

    static String getIdentifyingArgument(NodeEntry node) {
        return DIRECTORY_OPTION + node.directory();
    }

    /** Returns the file whose presence makes a node exit on SIGTERM without waiting for its queries. */
    public static Path getImmediateStopFile(Path nodeDirectory) {
        return nodeDirectory.resolve("immediate-stop");
    }

    /** Sends SIGTERM for an immediate stop, then SIGKILL after the grace period, and waits until all nodes have exited. */
    static void stopAll(List<NodeEntry> nodes) throws IOException, InterruptedException {
        List<NodeProcess> processes = findProcesses(nodes);
        for (NodeProcess process : processes) {
            Path directory = Path.of(process.node().directory());
            if (process.isRunning() && Files.isDirectory(directory)) {
                Files.writeString(getImmediateStopFile(directory), "");
            }
            process.terminate(/* isForced= */ process.isPaused());
        }
        if (!awaitExit(processes, GRACE_PERIOD)) {
            processes.forEach(process -> process.terminate(/* isForced= */ true));
            if (!awaitExit(processes, KILL_TIMEOUT)) {
                throw new IOException("Some nodes still run " + KILL_TIMEOUT.toSeconds() + " s after SIGKILL");
            }
        }
    }

    /** Includes a process whose pid an interrupted launcher has not recorded. */
    private static List<NodeProcess> findProcesses(List<NodeEntry> nodes) {
        Set<NodeEntry> entries = new LinkedHashSet<>(nodes);
        ProcessHandle.allProcesses().forEach(process -> {
            List<String> arguments = readArguments(process.pid());
            nodes.stream()
                    .filter(node -> isCommandOfNode(arguments, node))
                    .forEach(node -> entries.add(node.withPid(process.pid())));
        });
        return entries.stream().map(NodeProcess::new).toList();
    }

    /** Sends a signal by its name, such as STOP. The JDK can send only SIGTERM and SIGKILL. */
    void sendSignal(String name) throws IOException, InterruptedException {
        if (!isRunning()) {
            throw new IOException(node.id() + " has exited (log: " + node.logFile() + ")");
        }
        new ProcessBuilder("sh", "-c", "kill -" + name + " " + node.pid())
                .inheritIO()
                .start()
                .waitFor();
    }

    /** Sends SIGTERM, and waits until the node has finished its work and exited. */
    void shutDown(Duration shutdownTimeout) throws IOException, InterruptedException {
        sendSignal("TERM");
        Duration timeout = shutdownTimeout.plus(GRACE_PERIOD);
        if (!awaitExit(List.of(this), timeout)) {
            throw new IOException(node.id() + " still runs " + timeout.toSeconds() + " s after SIGTERM");
        }
    }

    public State probeState() {
        if (!isRunning()) {
            return State.STOPPED;
        }
        if (isPaused()) {
            return State.PAUSED;
        }
        return isHealthy() ? State.SERVING : State.UNAVAILABLE;
    }

    boolean isRunning() {
        return usesNodeDirectory() || hasLockFileOpen();
    }

    /** Unlike {@link #isRunning}, it is false after the state directory of a running node was renamed. */
    boolean usesNodeDirectory() {
        return isCommandOfNode(readArguments(node.pid()), node);
    }

    private static boolean isCommandOfNode(List<String> arguments, NodeEntry node) {
        return arguments.contains("--id=" + node.id())
                && arguments.stream()
                        .filter(argument -> argument.startsWith(DIRECTORY_OPTION + "/"))
                        .anyMatch(argument ->
                                isSameFile(argument.substring(DIRECTORY_OPTION.length()), node.directory()));
    }

    private static boolean isSameFile(String path, String otherPath) {
        try {
            return Files.isSameFile(Path.of(path), Path.of(otherPath));
        } catch (IOException | InvalidPathException _) {
            return false;
        }
    }

    /** Compares paths and not inodes, because a copy of the state directory may consist of hard links. */
    private boolean hasLockFileOpen() {
        try {
            File lockFile = NodeDirectoryLock.getLockFile(Path.of(node.directory()), node.id())
                    .toFile()
                    .getCanonicalFile();
            for (Path descriptor : MoreFiles.listFiles(Path.of("/proc", Long.toString(node.pid()), "fd"))) {
                if (descriptor.toFile().getCanonicalFile().equals(lockFile)) {
                    return readArguments(node.pid()).contains("--id=" + node.id());
                }
            }
            return false;
        } catch (IOException _) {
            return false;
        }
    }

    boolean isPaused() {
        return readProcessFile("status").contains("State:\tT");
    }

    boolean isActive() {
        return isRunning() && !isPaused();
    }

    boolean isHealthy() {
        return probePath("/health");
    }

    boolean isLive() {
        return probePath("/health/live");
    }

    private boolean probePath(String path) {
        try {
            HttpURLConnection connection =
                    (HttpURLConnection) node.httpUrl().resolve(path).toURL().openConnection(Proxy.NO_PROXY);
            String caFile = node.caFile();
            if (caFile != null && connection instanceof HttpsURLConnection secure) {
                secure.setSSLSocketFactory(
                        Certificates.createClientContext(Path.of(caFile)).getSocketFactory());
            }
            connection.setConnectTimeout(HEALTH_TIMEOUT_MILLIS);
            connection.setReadTimeout(HEALTH_TIMEOUT_MILLIS);
            int status = connection.getResponseCode();
            connection.disconnect();
            return status == HttpURLConnection.HTTP_OK;
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean awaitExit(List<NodeProcess> processes, Duration timeout) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (processes.stream().anyMatch(process -> process.isRunning() || process.isExiting())) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }

    /** An exiting process loses its command line before its last threads have closed its ports. */
    private boolean isExiting() {
        String status = readProcessFile("status");
        return status.startsWith("Name:\tjava\n")
                && readProcessFile("cmdline").isEmpty()
                && !(status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    }

    private void terminate(boolean isForced) {
        ProcessHandle.of(node.pid())
                .filter(_ -> isRunning())
                .ifPresent(isForced ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
    }

    private static List<String> readArguments(long pid) {
        return Splitter.on('\0').splitToList(readProcessFile(pid, "cmdline"));
    }

    private String readProcessFile(String name) {
        return readProcessFile(node.pid(), name);
    }

    /** Returns an empty string if the process does not exist. */
    private static String readProcessFile(long pid, String name) {
        try {
            return new String(Files.readAllBytes(Path.of("/proc", Long.toString(pid), name)), UTF_8);
        } catch (IOException _) {
            return "";
        }
    }
}
