package dev.zaffre.storage.object;

import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import dev.zaffre.common.Configuration;
import dev.zaffre.testing.NodeEndpoints;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A SeaweedFS process on loopback ports, which the tests of one JVM share. Each test uses a prefix of its own. */
public final class S3Server {
    public static final String IS_INSTALLED = "dev.zaffre.storage.object.S3Server#isInstalled";
    public static final String ACCESS_KEY_ID = "test-access-key";
    public static final String SECRET_ACCESS_KEY = "test-secret-key";

    private static final String BUCKET = "tests";
    private static final Supplier<S3Server> SHARED = Suppliers.memoize(S3Server::new);

    private final AtomicInteger prefixCount = new AtomicInteger();
    private final int port = NodeEndpoints.findFreePort();
    private final Path directory;
    private final ObjectStores store;

    private S3Server() {
        try {
            directory = Files.createTempDirectory("seaweedfs");
            Files.writeString(
                    directory.resolve("credentials"),
                    "aws_access_key_id=" + ACCESS_KEY_ID + "\naws_secret_access_key=" + SECRET_ACCESS_KEY + "\n");
            // The server waits 15 s before it creates a second volume, so all objects and uploaded parts share one.
            Files.writeString(directory.resolve("master.toml"), "[master.volume_growth]\ncopy_1 = 1\n");
            Process process = startProcess();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stopProcess(process)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Configuration configuration = new Configuration(getSettings());
        store = new ObjectStores(configuration);
        try (S3Requests requests = new S3Requests(configuration)) {
            requests.repeatRequest("create", BUCKET, client -> client.createBucket(request -> request.bucket(BUCKET)));
        }
        // The first write waits for a volume.
        store.writeObject(createPrefix(), new byte[1]);
    }

    public static boolean isInstalled() {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .anyMatch(directory -> Files.isExecutable(Path.of(directory, "weed")));
    }

    public static S3Server getShared() {
        return SHARED.get();
    }

    public int getPort() {
        return port;
    }

    public ObjectStores getStore() {
        return store;
    }

    /** Returns the settings of a client with static credentials. */
    public Map<String, String> getSettings() {
        return Map.of(
                "s3.endpoint",
                "http://127.0.0.1:" + port,
                "s3.credentials_file",
                directory.resolve("credentials").toString());
    }

    /** Returns the URL of an unused prefix, without a final slash. */
    public String createPrefix() {
        return "s3://" + BUCKET + "/test-" + prefixCount.incrementAndGet();
    }

    /** Copies the files at or below {@code source} to {@code location}. */
    public void uploadFiles(Path source, String location) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                store.writeObject(
                        path.equals(source)
                                ? location
                                : Locations.resolvePath(
                                        location, source.relativize(path).toString()),
                        Files.readAllBytes(path));
            }
        }
    }

    private Process startProcess() throws IOException {
        List<String> command = new ArrayList<>(List.of(
                "weed",
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=64",
                "-volume.preStopSeconds=0",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
                "-filer.collection=" + BUCKET,
                "-s3",
                "-s3.localSocket=s3.sock",
                "-s3.port=" + port,
                "-s3.port.iceberg=0"));
        Stream.of(
                        "master.port",
                        "master.port.grpc",
                        "volume.port",
                        "volume.port.grpc",
                        "filer.port",
                        "filer.port.grpc",
                        "s3.port.grpc")
                .forEach(option -> command.add("-" + option + "=" + NodeEndpoints.findFreePort()));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("server.log").toFile());
        builder.environment()
                .putAll(Map.of("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID, "AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY));
        return builder.start();
    }

    private void stopProcess(Process process) {
        process.destroyForcibly().onExit().join();
        try {
            // The server creates a Unix socket for each gRPC port, and is killed before it removes them.
            Matcher socket = Pattern.compile("Unix socket (\\S+)")
                    .matcher(Files.readString(directory.resolve("server.log"), StandardCharsets.ISO_8859_1));
            while (socket.find()) {
                Files.deleteIfExists(Path.of(socket.group(1)));
            }
            MoreFiles.deleteRecursively(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
