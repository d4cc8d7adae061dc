package dev.zaffre.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.audit.HistoryChecker;
import dev.zaffre.bench.audit.Violation;
import dev.zaffre.bench.audit.Violation.Guarantee;
import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.bench.history.Header;
import dev.zaffre.bench.history.History;
import dev.zaffre.bench.history.HistoryWriter;
import dev.zaffre.bench.history.Protocol;
import dev.zaffre.bench.load.FlightTargets;
import dev.zaffre.bench.load.RecordingClient;
import dev.zaffre.bench.workload.QueryGenerator;
import dev.zaffre.bench.workload.QueryKind;
import dev.zaffre.bench.workload.WorkloadQuery;
import dev.zaffre.client.ClientSecurity;
import dev.zaffre.client.FakeCoordinator;
import dev.zaffre.client.FakeCoordinator.FetchFault;
import dev.zaffre.client.FakeCoordinator.Result;
import dev.zaffre.client.ZaffreClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Records exports from a coordinator with injected defects, and checks that the checker finds each defect. */
class RecordedRowsTest {
    private static final DatasetSpec SPEC = new DatasetSpec(3, 20_000, 2000, 3000);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @AutoClose
    private static DuckDbEngine duckDb;

    private volatile Consumer<List<List<Object>>> resultFault = _ -> {};

    @AutoClose
    private final FakeCoordinator coordinator = new FakeCoordinator(sql -> {
        Result result = duckDb.runQuery(sql);
        resultFault.accept(result.rows());
        return result;
    });

    @TempDir
    private Path directory;

    RecordedRowsTest() throws IOException {}

    @BeforeAll
    static void generateDataset(@TempDir Path dataDirectory) throws IOException, SQLException {
        new DatasetGenerator(SPEC, Shard.WHOLE).generate(dataDirectory, 2);
        duckDb = new DuckDbEngine(dataDirectory);
    }

    @ParameterizedTest
    @EnumSource(names = {"E1", "E2"})
    void acceptsAnExactResultDespiteRetries(QueryKind kind) throws Exception {
        coordinator.fetchFaults.addAll(List.of(FetchFault.NOT_READY, FetchFault.TRUNCATED_BODY));

        assertThat(auditExport(kind)).isEmpty();
        assertThat(coordinator.openQueries).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"E1", "E2"})
    void findsADroppedBatch(QueryKind kind) throws Exception {
        resultFault = rows -> rows.subList(2000, 2100).clear();

        assertThat(auditExport(kind)).contains(Guarantee.EXACT_ROWS);
    }

    @ParameterizedTest
    @EnumSource(names = {"E1", "E2"})
    void findsADuplicatedBatch(QueryKind kind) throws Exception {
        resultFault = rows -> rows.addAll(2100, new ArrayList<>(rows.subList(2000, 2100)));

        assertThat(auditExport(kind)).contains(Guarantee.EXACT_ROWS);
    }

    @ParameterizedTest
    @EnumSource(names = {"E1", "E2"})
    void findsABatchThatReplacesAnother(QueryKind kind) throws Exception {
        resultFault = rows -> Collections.copy(rows.subList(2100, 2200), new ArrayList<>(rows.subList(2000, 2100)));

        assertThat(auditExport(kind)).containsExactly(Guarantee.EXACT_ROWS);
    }

    @Test
    void findsSwappedRowsOnlyInAnOrderedResult() throws Exception {
        resultFault = rows -> Collections.swap(rows, 10, 3000);

        assertThat(auditExport(QueryKind.E1)).isEmpty();
        assertThat(auditExport(QueryKind.E2)).containsExactly(Guarantee.EXACT_ROWS);
    }

    @Test
    void findsAnEarlyEndFlag() throws Exception {
        coordinator.fetchFaults.add(FetchFault.EARLY_END_FLAG);

        assertThat(auditExport(QueryKind.E1)).containsExactlyInAnyOrder(Guarantee.EXACT_PAGES, Guarantee.EXACT_ROWS);
    }

    @Test
    void findsAShortPage() throws Exception {
        coordinator.fetchFaults.add(FetchFault.SHORT_PAGE);

        assertThat(auditExport(QueryKind.E2)).containsExactly(Guarantee.EXACT_PAGES);
    }

    private List<Guarantee> auditExport(QueryKind kind) throws IOException, InterruptedException {
        Path file = directory.resolve("history.jsonl");
        WorkloadQuery export = new QueryGenerator(SPEC).drawExport(kind, 5000, new SplittableRandom(1));
        try (ZaffreClient client = new ZaffreClient(List.of(coordinator.getUrl()));
                HistoryWriter history = new HistoryWriter(file)) {
            history.accept(new Header(SPEC, 1, TIMEOUT.toMillis(), 0, Map.of()));
            new RecordingClient(
                            client,
                            List.of(Protocol.HTTP),
                            new FlightTargets(List.of(), ClientSecurity.NONE),
                            TIMEOUT,
                            history)
                    .runIdleExport("export", export, Duration.ZERO);
        }
        return HistoryChecker.findViolations(History.read(List.of(file))).stream()
                .map(Violation::guarantee)
                .toList();
    }
}
