package dev.zaffre.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.testing.Polling;
import dev.zaffre.testing.ProcessCluster;
import dev.zaffre.testing.QueryRows;
import dev.zaffre.testing.ZaffreCommand;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs this build beside a second one, which is compiled here and has the next cluster version. */
class RollingUpgradeIT {
    private static final long VERSION = ClusterVersions.SUPPORTED.newest();
    private static final String SQL =
            "SELECT category, count(*), sum(amount) FROM sales JOIN product USING (product_id) GROUP BY 1 ORDER BY 1";

    @TempDir
    Path directory;

    @Test
    void buildsWorkTogetherUntilTheClusterIsFinalized() throws Exception {
        Path dataDirectory = Files.createDirectory(directory.resolve("data"));
        new DatasetGenerator(new DatasetSpec(5, 20_000, 1_000, 1_000), Shard.WHOLE).generate(dataDirectory, 2);
        ProcessCluster cluster =
                ProcessCluster.startWithoutSimulator(dataDirectory, getStateDirectory(), "--workers=2", "--replicas=1");
        try {
            String current = "bin/zaffre";
            String next = buildNextRelease();
            List<String> expectedRows = QueryRows.fetchAll(cluster.getClient(), SQL);

            runClusterCommand(next, "restart-node", "worker-0").assertSuccess();
            runClusterCommand(next, "restart-node", "coordinator-0").assertSuccess();
            assertThat(QueryRows.fetchAll(cluster.getClient(), SQL)).isEqualTo(expectedRows);
            QueryRows.fetchAll(cluster.getClient(), "CREATE TABLE copied AS SELECT * FROM sales");
            assertThat(runClusterCommand(next, "finalize").errorOutput())
                    .contains("Nothing was finalized", "[worker-1]");

            runClusterCommand(current, "restart-node", "coordinator-0").assertSuccess();
            assertThat(QueryRows.fetchAll(cluster.getClient(), SQL.replace("sales", "copied")))
                    .isEqualTo(expectedRows);

            runClusterCommand(next, "restart-node", "worker-1").assertSuccess();
            runClusterCommand(next, "restart-node", "coordinator-0").assertSuccess();
            assertThat(cluster.readMetric(Role.COORDINATOR, "zaffre_cluster_version"))
                    .containsOnly(VERSION);
            assertThat(runClusterCommand(next, "finalize").assertSuccess())
                    .isEqualTo("Finalized the cluster from version %d to %d.\n", VERSION, VERSION + 1);
            Polling.waitUntil(
                    "the workers know the version",
                    () -> cluster.sumMetric(Role.WORKER, "zaffre_cluster_version") == 2 * (VERSION + 1));
            assertThat(QueryRows.fetchAll(cluster.getClient(), SQL)).isEqualTo(expectedRows);
            assertThat(runClusterCommand(current, "finalize").errorOutput())
                    .contains("Run it with the release that finalized the cluster");
        } finally {
            cluster.stop();
        }
    }

    private Path getStateDirectory() {
        return directory.resolve("state");
    }

    private ZaffreCommand runClusterCommand(String launcher, String... arguments)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(launcher, "cluster"));
        command.addAll(List.of(arguments));
        command.add("--state-dir=" + getStateDirectory());
        return ZaffreCommand.runProgram(command, Map.of());
    }

    /** Returns the launcher of a copy of the distribution that also supports the next version. */
    private String buildNextRelease() throws IOException {
        Path home = directory.resolve("next");
        Files.createDirectories(home.resolve("bin"));
        Files.createDirectories(home.resolve("lib"));
        for (Path file : MoreFiles.listFiles(Path.of("bin"))) {
            Files.copy(file, home.resolve(file), StandardCopyOption.COPY_ATTRIBUTES);
        }
        String className = ClusterVersions.class.getName().replace('.', '/');
        Path source = Files.writeString(
                home.resolve("ClusterVersions.java"),
                Files.readString(Path.of("src/main/java", className + ".java"))
                        .replaceFirst(
                                "SUPPORTED = .*;",
                                "SUPPORTED = new ClusterVersions(%d, %d);".formatted(VERSION, VERSION + 1)));
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-proc:none", "-d", home.toString(), source.toString()))
                .isZero();
        for (Path jar : MoreFiles.listFiles(Path.of("target/distribution/lib"))) {
            Path copy = home.resolve("lib").resolve(jar.getFileName());
            if (jar.getFileName().toString().startsWith("zaffre")) {
                replaceClass(Files.copy(jar, copy), className + ".class", home);
            } else if (jar.toString().endsWith(".jar")) {
                Files.createSymbolicLink(copy, jar.toAbsolutePath());
            }
        }
        return home.resolve("bin/zaffre").toString();
    }

    private static void replaceClass(Path jar, String classFile, Path classDirectory) throws IOException {
        try (FileSystem entries = FileSystems.newFileSystem(jar)) {
            if (Files.exists(entries.getPath(classFile))) {
                Files.copy(
                        classDirectory.resolve(classFile),
                        entries.getPath(classFile),
                        StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }
}
