package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.testing.ZaffreCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
        assertThat(runProgram("env", "--chdir", directory.toString(), home + "/bin/zaffre", "demo", "--duration=1s"))
                .contains("rows of sales\n", "rows of sales_by_store\n", "answers are equal", "dashboard", "0 wrong");
    }

    private static String runProgram(String... command) throws IOException, InterruptedException {
        return ZaffreCommand.runProgram(List.of(command), Map.of()).assertSuccess();
    }
}
