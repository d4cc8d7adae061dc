package dev.zaffre.testing;

import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A tmpfs in a private mount namespace, which a child process holds until its standard input is closed. */
public final class SmallDisk implements AutoCloseable {
    private final Process process;
    private final Path path;

    /** Skips the test if the system has no user namespaces. */
    public SmallDisk(Path mountPoint, String mountOptions) throws IOException {
        String script = "unshare -Urm sh -c 'mount -t tmpfs -o \"$1\" tmpfs \"$0\" && echo $$ && cat' \"$0\" \"$1\"";
        process = new ProcessBuilder(
                        "sh", "-c", script, Files.createDirectories(mountPoint).toString(), mountOptions)
                .start();
        String pid = process.inputReader().readLine();
        assumeThat(pid).as("the pid in a private mount namespace").isNotNull();
        path = Path.of("/proc/" + pid + "/root" + mountPoint);
    }

    public Path getPath() {
        return path;
    }

    /** Takes all space except {@code remainingBytes}, until {@link #releaseSpace}. */
    public void fillSpace(long remainingBytes) throws IOException {
        Files.write(
                path.resolve("filler"), new byte[Math.toIntExact(path.toFile().getUsableSpace() - remainingBytes)]);
    }

    public void releaseSpace() throws IOException {
        Files.delete(path.resolve("filler"));
    }

    @Override
    public void close() throws IOException {
        process.getOutputStream().close();
        process.getInputStream().close();
    }
}
