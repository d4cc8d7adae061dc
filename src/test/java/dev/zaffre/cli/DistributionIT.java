package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.zaffre.testing.ZaffreCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DistributionIT {
    @Test
    void theUnpackedArchiveRunsTheDemo(@TempDir Path directory) throws Exception {
        Path home = Files.createDirectory(directory.resolve("with a space"));
        String archive = runProgram("bin/package").strip();
        runProgram("tar", "--extract", "--strip-components=1", "--file", archive, "--directory", home.toString());

        assertThat(List.of("LICENSE", "README.md", "docs/api.md", "benchmarks/layout.sql"))
                .allSatisfy(name -> assertThat(home.resolve(name)).isNotEmptyFile());
        assertThat(home.resolve("examples/query.sh")).isExecutable();
        assertThat(home.resolve("THIRD-PARTY.txt"))
                .content()
                .contains("org.apache.commons:commons-text")
                .doesNotContain("org.junit");
        assertHasNoticeForEachLibrary(home);
        assertThat(runProgram("env", "--chdir", directory.toString(), home + "/bin/zaffre", "demo", "--duration=1s"))
                .contains("rows of sales\n", "rows of sales_by_store\n", "answers are equal", "dashboard", "0 wrong");
    }

    /** The archive's own LICENSE has the text of the Apache License, and MIT-0 requires no notice. */
    private static void assertHasNoticeForEachLibrary(Path home) throws IOException {
        String notices = Files.readString(home.resolve("THIRD-PARTY.txt"));
        Map<String, MatchResult> librariesByJarPrefix = Pattern.compile("\\((\\S+:(\\S+)):(\\S+)\\)\\n +(.*)")
                .matcher(notices)
                .results()
                .collect(Collectors.toMap(library -> library.group(2) + "-" + library.group(3), library -> library));
        for (Path jar : MoreFiles.listFiles(home.resolve("lib"))) {
            String name = jar.getFileName().toString();
            if (!name.startsWith("zaffre-")) {
                MatchResult library =
                        librariesByJarPrefix.get(name.replaceFirst("(-(linux|osx|windows)-\\w+)?\\.jar$", ""));
                assertThat(library).as("the entry of %s", name).isNotNull();
                try (ZipFile content = new ZipFile(jar.toFile())) {
                    if (!library.group(4).matches("(?i).*apache.*|MIT-0")
                            && content.stream()
                                    .noneMatch(entry -> entry.getName().matches("(?i)META-INF/.*LICENSE.*"))) {
                        assertThat(notices).as("the notice of %s", name).contains(library.group(1) + ", ");
                    }
                }
            }
        }
    }

    private static String runProgram(String... command) throws IOException, InterruptedException {
        return ZaffreCommand.runProgram(List.of(command), Map.of()).assertSuccess();
    }
}
