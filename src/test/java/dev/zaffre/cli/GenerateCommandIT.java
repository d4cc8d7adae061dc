package dev.zaffre.cli;

import static dev.zaffre.testing.ZaffreCommand.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GenerateCommandIT {
    @Test
    void filesDependNeitherOnTheProcessNorOnTheThreadCount(@TempDir Path first, @TempDir Path second) throws Exception {
        run("generate", "--sales-rows=50000", "--threads=1", "--output", first).assertSuccess();
        run("generate", "--sales-rows=50000", "--threads=4", "--output", second).assertSuccess();

        try (Stream<Path> files = Files.walk(first)) {
            assertThat(files.filter(Files::isRegularFile))
                    .hasSizeGreaterThan(4)
                    .allSatisfy(file ->
                            assertThat(second.resolve(first.relativize(file))).hasSameBinaryContentAs(file));
        }
    }
}
