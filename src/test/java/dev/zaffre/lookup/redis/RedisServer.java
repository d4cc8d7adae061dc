package dev.zaffre.lookup.redis;

import static dev.zaffre.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.testing.NodeEndpoints;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A {@code redis-server} process on a free loopback port, with a password. */
final class RedisServer implements AutoCloseable {
    static final String IS_INSTALLED = "dev.zaffre.lookup.redis.RedisServer#isInstalled";
    static final String PASSWORD = "s3cret-password";

    final int port = NodeEndpoints.findFreePort();
    private final Path directory;
    private final List<String> options;
    private Process process;

    RedisServer(Path parentDirectory, String... options) throws IOException {
        directory = Files.createTempDirectory(parentDirectory, "redis");
        this.options = List.of(options);
        start();
    }

    static boolean isInstalled() {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, "redis-server")));
    }

    /** Runs a program to its end, and returns its output. */
    static String runProgram(String input, String... command) {
        try {
            Process program =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            Thread.startVirtualThread(() -> writeInput(program, input));
            return new String(program.getInputStream().readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    String getUri() {
        return "redis://:" + PASSWORD + "@127.0.0.1:" + port;
    }

    /** Starts the server with the data of its last SAVE. */
    void start() throws IOException {
        List<String> command = new ArrayList<>(List.of(
                "redis-server", "--bind", "127.0.0.1", "--port", "" + port, "--requirepass", PASSWORD, "--save", ""));
        command.addAll(options);
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("server.log").toFile())
                .start();
        waitUntil("the server answers", () -> runCommands("PING").contains("PONG"));
    }

    /** Runs commands in the syntax of {@code redis-cli}, one on each line, and returns the replies. */
    String runCommands(String commands) {
        return runProgram(commands + "\n", "redis-cli", "-c", "-p", "" + port, "--no-auth-warning", "-a", PASSWORD);
    }

    /** Stops the process, whose port still accepts connections. */
    void pauseProcess() {
        runProgram("", "sh", "-c", "kill -STOP " + process.pid());
    }

    void resumeProcess() {
        runProgram("", "sh", "-c", "kill -CONT " + process.pid());
    }

    /** Kills the server. */
    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private static void writeInput(Process program, String input) {
        try (var stream = program.getOutputStream()) {
            stream.write(input.getBytes(UTF_8));
        } catch (IOException _) {
            // The program has ended, and its output says why.
        }
    }

    long countValueReads() {
        return Pattern.compile("cmdstat_hm?get:calls=(\\d+)")
                .matcher(runCommands("INFO commandstats"))
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .sum();
    }
}
