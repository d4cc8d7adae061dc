package dev.zaffre.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sections with equal content hashes are interchangeable, so JVMs that build equal ones can exchange them. */
class PointerWidthIT {
    @Test
    void imageDoesNotDependOnCompressedObjectPointers(@TempDir Path directory)
            throws IOException, InterruptedException {
        List<String> compressed = buildInProcess("-XX:+UseCompressedOops", directory.resolve("compressed"));
        List<String> uncompressed = buildInProcess("-XX:-UseCompressedOops", directory.resolve("uncompressed"));

        assertThat(compressed).hasSize(4).isEqualTo(uncompressed);
    }

    /** Builds and probes an image, and prints the content hashes of its sections. */
    public static void main(String[] arguments) {
        try (StoreCluster cluster = new StoreCluster(Path.of(arguments[0]), 1)) {
            TestTable table = TestTable.createProducts(cluster, 5_000);
            ImageDescriptor descriptor = cluster.acquireDescriptor(table.createSpec(List.of(0)));
            table.verifyJoin(cluster.workers.getFirst(), descriptor);
            descriptor
                    .listSections()
                    .forEach(section -> System.out.println(section.id().contentHash()));
        }
    }

    private static List<String> buildInProcess(String jvmOption, Path directory)
            throws IOException, InterruptedException {
        Path output = Files.createDirectories(directory).resolve("hashes");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        jvmOption,
                        "@bin/jvm.options",
                        "--class-path",
                        System.getProperty("java.class.path"),
                        PointerWidthIT.class.getName(),
                        directory.toString())
                .redirectOutput(output.toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        assertThat(process.waitFor()).isZero();
        return Files.readAllLines(output);
    }
}
