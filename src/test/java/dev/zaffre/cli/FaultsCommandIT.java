package dev.zaffre.cli;

import static dev.zaffre.testing.ZaffreCommand.run;
import static dev.zaffre.testing.ZaffreCommand.runWithEnvironment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.bench.history.ChangeRequest.Operation;
import dev.zaffre.bench.history.History;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultsCommandIT {
    @TempDir
    private Path dataDirectory;

    @TempDir
    private Path stateDirectory;

    @AfterEach
    void stopCluster() throws Exception {
        run("cluster", "stop", "--state-dir", stateDirectory).assertSuccess();
    }

    /**
     * The spool is smaller than the two exports, so that faults hit them while they are partly delivered. There is one worker more
     * than replicas, so changes must resume without the lost one.
     */
    @Test
    void theGuaranteesHoldWhileWorkersFail() throws Exception {
        new DatasetGenerator(new DatasetSpec(1, 600_000, 5000, 10_000), Shard.WHOLE).generate(dataDirectory, 2);
        // These nodes keep the product's JVM options.
        runWithEnvironment(
                        Map.of("ZAFFRE_JAVA_OPTIONS", ""),
                        "cluster",
                        "start",
                        "--data=" + dataDirectory,
                        "--state-dir=" + stateDirectory,
                        "--port=0",
                        "--workers=3",
                        "--lookup-table=customer_profile:customer_id",
                        "--set=lookup_simulator.update_rate=1000",
                        "--set=spool.memory_limit=8MB",
                        "--set=spool.disk_limit=8MB")
                .assertSuccess();
        Path historyFile = stateDirectory.resolve("history.jsonl");

        String report = run(
                        "bench",
                        "faults",
                        "--state-dir=" + stateDirectory,
                        "--history=" + historyFile,
                        "--targets=worker",
                        "--warm-up=5s",
                        "--duration=25s",
                        "--fault-gap=500ms",
                        "--max-fault-duration=3s",
                        "--client-scale=0.02",
                        "--dashboard-rate=4",
                        "--analyst-period=5s")
                .assertSuccess();

        History history = History.read(List.of(historyFile));
        assertThat(history.faults()).isNotEmpty();
        assertThat(history.changes())
                .extracting(change -> change.request().operation())
                .contains(Operation.values());
        assertThat(history.reads()).isNotEmpty();
        assertThat(history.profileReads()).anyMatch(read -> read.changedRowCount() > 0);
        assertThat(history.queries())
                .anyMatch(trace -> trace.className().equals("slow export")
                        && trace.findLastPage().isPresent());
        assertThat(report).endsWith(run("bench", "check-history", historyFile).assertSuccess());
    }
}
