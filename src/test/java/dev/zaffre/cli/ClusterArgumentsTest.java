package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterArgumentsTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "15, 2", "16, 3"})
    void theDefaultReplicaCountFollowsTheWorkerCount(int workerCount, int expectedCount, @TempDir Path directory) {
        ClusterArguments arguments = new ClusterArguments();
        arguments.dataDirectory = directory;
        arguments.workerCount = workerCount;

        assertThat(arguments.parseOptions().replicaCount()).isEqualTo(expectedCount);
    }
}
