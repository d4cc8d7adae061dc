package dev.zaffre.broadcast.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.cli.cluster.EmbeddedCluster;
import dev.zaffre.join.image.SectionId;
import dev.zaffre.join.image.SectionId.IndexSummary;
import dev.zaffre.memory.Buffer;
import dev.zaffre.testing.NodeEndpoints;
import dev.zaffre.testing.Polling;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowRestoreTest {
    @TempDir
    private Path dataDirectory;

    @TempDir
    private Path stateDirectory;

    @Test
    void aWorkerJoinsWhileItLoadsItsSavedImages() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(stateDirectory, null, Map.of("node.cpu_count", "1"))) {
            cluster.startNodes(dataDirectory, 1, List.of());
            Path contentPath = saveSection(cluster.getDirectory("worker-1").resolve("images"));
            // Opening it blocks until it has a writer.
            Files.delete(contentPath);
            assertThat(new ProcessBuilder("mkfifo", contentPath.toString())
                            .start()
                            .waitFor())
                    .isZero();
            String url = cluster.getUrl() + "/v1/cluster";

            cluster.createWorker("worker-1");

            Polling.waitUntil(
                    "the worker has joined", () -> NodeEndpoints.fetchText(url).contains("worker-1"));
            assertThat(NodeEndpoints.fetchText(url)).contains("WARMING_UP");
            Files.newOutputStream(contentPath).close();
            Polling.waitUntil(
                    "the worker is ready", () -> !NodeEndpoints.fetchText(url).contains("WARMING_UP"));
        }
    }

    /** Returns the file of the content. */
    private static Path saveSection(Path imageDirectory) throws IOException {
        SectionId id = new SectionId("image", true, new IndexSummary(0, 0, true, true), "section", null, 1, 8, null);
        long nowMillis = System.currentTimeMillis();
        try (Arena arena = Arena.ofConfined()) {
            Buffer content = new Buffer(arena.allocate(id.size()).address(), id.size());
            assertThat(new SectionArchive(imageDirectory)
                            .saveSection(new SectionArchive.Entry(List.of(id), nowMillis, nowMillis), content))
                    .isTrue();
        }
        try (Stream<Path> paths = Files.list(imageDirectory.resolve("saved"))) {
            return paths.filter(path -> !path.toString().endsWith(".entry"))
                    .findAny()
                    .orElseThrow();
        }
    }
}
