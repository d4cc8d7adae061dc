package dev.zaffre.differential.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import dev.zaffre.testing.NodeEndpoints;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A PostgreSQL server on a free loopback port, and one connection to it. */
final class PostgresServer implements AutoCloseable {
    static final String IS_REQUIRED_OR_INSTALLED =
            "dev.zaffre.differential.postgres.PostgresServer#isRequiredOrInstalled";

    private final Path binaryDirectory = findBinaryDirectory();
    /** It belongs to the server's user, who may be unable to enter a temporary directory of the test's user. */
    private final Path dataDirectory = Path.of(runUnprivileged("mktemp", "-d", "/tmp/zaffre-postgres.XXXXXX"));

    private final Connection connection;

    PostgresServer() throws IOException, SQLException {
        int port = NodeEndpoints.findFreePort();
        runServerProgram(
                "initdb", "--no-sync", "--auth=trust", "--username=oracle", "--encoding=UTF8", "--locale=C.UTF-8");
        runServerProgram(
                "pg_ctl",
                "start",
                "--log=" + dataDirectory.resolve("server.log"),
                "--options=-F -h 127.0.0.1 -p " + port + " -k '' -c jit=off -c log_min_messages=fatal");
        connection = DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=oracle");
        executeSql("SET TIME ZONE 'UTC'");
    }

    /** In CI, a missing server fails the test instead of skipping it. */
    static boolean isRequiredOrInstalled() {
        try {
            return "true".equals(System.getenv("CI"))
                    || Files.isExecutable(findBinaryDirectory().resolve("postgres"));
        } catch (IOException _) {
            return false;
        }
    }

    /** Returns the lines of a file of test cases, without its comments. */
    static Stream<String> readCases(String fileName) throws IOException {
        return Files.readAllLines(Path.of("src/test/resources/postgres", fileName)).stream()
                .filter(line -> !line.isEmpty() && !line.startsWith("--"));
    }

    /** Returns another connection, which the caller closes. */
    Connection openConnection() throws SQLException {
        return DriverManager.getConnection(connection.getMetaData().getURL());
    }

    Connection getConnection() {
        return connection;
    }

    void executeSql(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    @Override
    public void close() throws IOException, SQLException {
        connection.close();
        runServerProgram("pg_ctl", "stop", "--mode=immediate");
        MoreFiles.deleteRecursively(dataDirectory);
    }

    private static Path findBinaryDirectory() throws IOException {
        return Path.of(runProgram(List.of("pg_config", "--bindir")));
    }

    private void runServerProgram(String name, String... arguments) throws IOException {
        runUnprivileged(Lists.asList(binaryDirectory.resolve(name).toString(), "--pgdata=" + dataDirectory, arguments)
                .toArray(String[]::new));
    }

    /** PostgreSQL refuses to run as root. */
    private static String runUnprivileged(String... arguments) throws IOException {
        List<String> command = new ArrayList<>();
        if (System.getProperty("user.name").equals("root")) {
            command.addAll(List.of("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"));
        }
        command.addAll(List.of(arguments));
        return runProgram(command);
    }

    private static String runProgram(List<String> command) throws IOException {
        Process process = new ProcessBuilder(command)
                .directory(new File("/"))
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
        int exitCode = process.onExit().join().exitValue();
        if (exitCode != 0) {
            throw new IOException(command + " exited with code " + exitCode + ": " + output);
        }
        return output;
    }
}
