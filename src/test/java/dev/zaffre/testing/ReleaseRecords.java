package dev.zaffre.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.zaffre.common.ClusterVersions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The golden files of each cluster version, with which this build must agree while it supports that version. A release writes its
 * own with {@code ZAFFRE_RECORD_RELEASE=true ./mvnw test -Dtest='*CompatibilityTest'}.
 */
public final class ReleaseRecords {
    private ReleaseRecords() {}

    public static boolean isRecording() {
        return Boolean.parseBoolean(System.getenv("ZAFFRE_RECORD_RELEASE"));
    }

    /** Returns where this release records {@code name}, whose directory it creates. */
    public static Path createRecordPath(String name) throws IOException {
        return Files.createDirectories(getDirectory(ClusterVersions.SUPPORTED.newest()))
                .resolve(name);
    }

    /** Returns the records of {@code name} from {@code firstVersion} on. It skips the test if there are none. */
    public static List<Path> listRecords(String name, int firstVersion) {
        List<Path> paths = IntStream.rangeClosed(firstVersion, ClusterVersions.SUPPORTED.newest())
                .mapToObj(version -> getDirectory(version).resolve(name))
                .filter(Files::exists)
                .toList();
        assumeThat(paths).as("no release has recorded %s", name).isNotEmpty();
        return paths;
    }

    /** Asserts that each recorded line starts one of {@code lines}: a release may only add lines, and append to them. */
    public static void assertExtendsRecords(String name, List<String> lines) throws IOException {
        if (isRecording()) {
            Files.write(createRecordPath(name), lines);
        }
        for (Path record : listRecords(name, ClusterVersions.SUPPORTED.oldest())) {
            assertThat(findBrokenLines(Files.readAllLines(record), lines))
                    .as(
                            "The nodes of the release of %s would disagree with these. After a mere renaming, edit that file",
                            record)
                    .isEmpty();
        }
    }

    public static List<String> findBrokenLines(List<String> recorded, List<String> current) {
        return recorded.stream()
                .filter(line -> current.stream().noneMatch(other -> other.startsWith(line)))
                .toList();
    }

    private static Path getDirectory(int version) {
        return Path.of("src/test/resources/cluster-version-" + version);
    }
}
