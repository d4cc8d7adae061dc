package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.data.WarmUpDataset;
import dev.zaffre.cli.WarmUpTimer.Action;
import dev.zaffre.cli.cluster.Role;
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
        JitWarmUp.runSteps(
                nodeDirectory.resolve("warm-up"),
                Role.COORDINATOR,
                succeededCount -> succeededCount < 2 * WarmUpDataset.QUERIES.size() ? Action.RUN : Action.END);

        assertThat(nodeDirectory).isEmptyDirectory();
    }
}
