package dev.zaffre.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.Benchmark;
import dev.zaffre.bench.Benchmark.SerialOptions;
import dev.zaffre.bench.check.Answer;
import dev.zaffre.bench.check.Oracle;
import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetRevision;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.bench.event.EventFiles;
import dev.zaffre.bench.event.EventKind;
import dev.zaffre.bench.event.EventSchedule;
import dev.zaffre.bench.event.TableEvents;
import dev.zaffre.bench.workload.QueryKind;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.TestCluster;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableEventsTest {
    private static final DatasetSpec SPEC = new DatasetSpec(3, 20_000, 2000, 3000);
    private static final List<Duration> ONE_TIME = List.of(Duration.ZERO);
    private static final EventSchedule SCHEDULE =
            new EventSchedule(Map.of(EventKind.REPLACEMENT, ONE_TIME, EventKind.APPEND, ONE_TIME), 0.5, 1000);
    private static final DatasetRevision REPLACED = new DatasetRevision(0.5, 1, 1000, 0);
    private static final DatasetRevision APPENDED = new DatasetRevision(0.5, 1, 1000, 1);

    @Test
    void afterEachChangeTheAnswersMatchOnlyItsRevision(@TempDir Path dataDirectory, @TempDir Path stateDirectory)
            throws Exception {
        new DatasetGenerator(SPEC, Shard.WHOLE).generate(dataDirectory, 2);
        EventFiles files = new EventFiles(SPEC, SCHEDULE, stateDirectory.resolve("changes"));
        files.writeFiles();
        try (TestCluster cluster = TestCluster.start(
                        dataDirectory, stateDirectory, 1, List.of("customer_profile:customer_id"), Map.of());
                ZaffreClient client = cluster.createClient()) {
            WriterOption writer = new WriterOption();
            writer.coordinator = cluster.getNode(TestCluster.COORDINATOR).getRpcAddress();
            writer.secret = new SecretOption();
            try (TableEvents events =
                    new TableEvents(new RpcTableClient(URI.create(cluster.getUrl()), writer), files)) {
                events.replaceProducts(1);
                assertThat(findMatchingRevisions(client)).containsExactly(REPLACED);

                events.appendSales(1);
                assertThat(findMatchingRevisions(client)).containsExactly(APPENDED);
            }
            assertThat(findMatchingRevisions(client)).containsExactly(DatasetRevision.NONE);
        }
    }

    /** The export has every sale. */
    private static List<DatasetRevision> findMatchingRevisions(ZaffreClient client) throws InterruptedException {
        List<Answer> answers = new Benchmark(client, SPEC, Map.of(), /* defersChecks= */ true)
                .runSingleQueries(
                        List.of(QueryKind.A1, QueryKind.E1),
                        SPEC.saleCount(),
                        new SerialOptions(1, 1, 1, Duration.ofMinutes(1), true))
                .uncheckedAnswers()
                .answers();
        return List.of(DatasetRevision.NONE, REPLACED, APPENDED).stream()
                .filter(revision -> answers.stream().allMatch(new Oracle(Dataset.create(SPEC, revision))::isCorrect))
                .toList();
    }
}
