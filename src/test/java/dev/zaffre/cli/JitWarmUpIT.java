package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.data.WarmUpDataset;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class JitWarmUpIT {
    /** A query that fails is repeated until the timeout. */
    @Test
    @Timeout(120)
    void everyQuerySucceedsAndNoFileRemains(@TempDir Path nodeDirectory) throws IOException, InterruptedException {
        JitWarmUp.runWhile(
                nodeDirectory.resolve("warm-up"), succeededCount -> succeededCount < 2 * WarmUpDataset.QUERIES.size());

        assertThat(nodeDirectory).isEmptyDirectory();
    }
}
