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
import dev.zaffre.bench.history.Protocol;
import dev.zaffre.bench.history.QueryTrace;
import dev.zaffre.bench.history.Request.Failure;
import dev.zaffre.bench.load.FlightTargets;
import dev.zaffre.bench.load.RecordingClient;
import dev.zaffre.bench.workload.QueryGenerator;
import dev.zaffre.bench.workload.QueryKind;
import dev.zaffre.bench.workload.WorkloadQuery;
import dev.zaffre.client.ClientSecurity;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Records exports from a real coordinator in each protocol. */
class RecordedProtocolsTest {
    private static final DatasetSpec SPEC = new DatasetSpec(3, 20_000, 2000, 3000);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path dataDirectory, @TempDir Path stateDirectory) throws IOException {
        new DatasetGenerator(SPEC, Shard.WHOLE).generate(dataDirectory, 2);
        cluster =
                TestCluster.start(dataDirectory, stateDirectory, 1, List.of("customer_profile:customer_id"), Map.of());
    }

    @ParameterizedTest
    @EnumSource
    void aRecordedExportMatchesOnlyTheOracleOfItsDataset(Protocol protocol) throws Exception {
        QueryTrace trace = recordExport(protocol, URI.create(cluster.getFlightUrl()));

        assertThat(trace.protocol()).isEqualTo(protocol);
        assertThat(trace.findLastPage()).isPresent();
        assertThat(findViolations(trace, SPEC)).isEmpty();
        assertThat(findViolations(trace, new DatasetSpec(4, 20_000, 2000, 3000)))
                .contains(Guarantee.EXACT_ROWS);
    }

    @Test
    void aFlightCallWithoutAnErrorCodeIsAFailedConnection() throws Exception {
        QueryTrace trace = recordExport(
                Protocol.FLIGHT, URI.create("grpc://" + getHttpUrl().getAuthority()));

        assertThat(((Failure) trace.findFailure().orElseThrow().response()).code())
                .isEqualTo(Failure.CONNECTION_FAILED);
        assertThat(findViolations(trace, SPEC)).containsExactly(Guarantee.RECOVERY);
    }

    private static QueryTrace recordExport(Protocol protocol, URI flightUrl) throws InterruptedException {
        WorkloadQuery export = new QueryGenerator(SPEC).drawExport(QueryKind.E2, 5000, new SplittableRandom(1));
        FlightTargets targets =
                new FlightTargets(List.of(new FlightTargets.Coordinator(getHttpUrl(), flightUrl)), ClientSecurity.NONE);
        List<QueryTrace> traces = new ArrayList<>();
        try (ZaffreClient client = new ZaffreClient(List.of(getHttpUrl()))) {
            new RecordingClient(client, List.of(protocol), targets, TIMEOUT, event -> traces.add((QueryTrace) event))
                    .runIdleExport("export", export, Duration.ZERO);
        }
        return traces.getFirst();
    }

    private static URI getHttpUrl() {
        return URI.create(cluster.getUrl());
    }

    private static List<Guarantee> findViolations(QueryTrace trace, DatasetSpec dataset) {
        Header header = new Header(dataset, 1, TIMEOUT.toMillis(), 0, Map.of());
        return HistoryChecker.findViolations(
                        new History(header, List.of(trace), List.of(), List.of(), List.of(), List.of()))
                .stream()
                .map(Violation::guarantee)
                .toList();
    }
}
