package dev.zaffre.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.common.Certificates;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;

/**
 * The process of a node, which another launcher may have started. A pid can be reused, so a process counts as the
 * node's only while its command line names the node's directory.
 */
public record NodeProcess(NodeEntry node) {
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
        return "--directory=" + node.directory();
    }

    /** Returns the file whose presence makes a node exit on SIGTERM without waiting for its queries. */
    public static Path getImmediateStopFile(Path nodeDirectory) {
        return nodeDirectory.resolve("immediate-stop");
    }

    /** Sends SIGTERM for an immediate stop, then SIGKILL after the grace period, and waits until all nodes have exited. */
    static void stopAll(List<NodeEntry> nodes) throws IOException, InterruptedException {
        List<NodeProcess> processes = nodes.stream().map(NodeProcess::new).toList();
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
        return readProcessFile("cmdline").contains("\0" + getIdentifyingArgument(node) + "\0");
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

    /** Returns an empty string if the process does not exist. */
    private String readProcessFile(String name) {
        try {
            return new String(Files.readAllBytes(Path.of("/proc", Long.toString(node.pid()), name)), UTF_8);
        } catch (IOException _) {
            return "";
        }
    }
}
