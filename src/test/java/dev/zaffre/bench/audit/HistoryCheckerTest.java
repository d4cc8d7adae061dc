package dev.zaffre.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.audit.AuditReport.FaultImpact;
import dev.zaffre.bench.audit.Violation.Guarantee;
import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.history.Fault;
import dev.zaffre.bench.history.Fault.Kind;
import dev.zaffre.bench.history.Fault.Target;
import dev.zaffre.bench.history.Header;
import dev.zaffre.bench.history.History;
import dev.zaffre.bench.history.Interval;
import dev.zaffre.bench.history.Protocol;
import dev.zaffre.bench.history.QueryTrace;
import dev.zaffre.bench.history.Request;
import dev.zaffre.bench.history.Request.Accepted;
import dev.zaffre.bench.history.Request.Failure;
import dev.zaffre.bench.history.Request.NotReady;
import dev.zaffre.bench.history.Request.Operation;
import dev.zaffre.bench.history.Request.Response;
import dev.zaffre.bench.history.Request.Rows;
import dev.zaffre.bench.history.Request.Status;
import dev.zaffre.bench.history.Sample;
import dev.zaffre.bench.load.MixRunner;
import dev.zaffre.client.QueryStatus.State;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks handwritten histories, whose queries are submitted at time 0. */
class HistoryCheckerTest {
    private static final String COORDINATOR = "coordinator-0";
    private static final String WORKER = "worker-0";
    private static final Map<String, URI> URLS =
            Map.of(COORDINATOR, URI.create("http://127.0.0.1:1"), WORKER, URI.create("http://127.0.0.1:2"));
    private static final long TIMEOUT_MS = 60_000;
    private static final long END_MS = 1_000_000;

    private final List<QueryTrace> queries = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();
    private final List<Sample> samples = new ArrayList<>(List.of(
            createSample(COORDINATOR, END_MS, "zaffre_spool_disk_bytes", 0),
            createSample(WORKER, END_MS, "zaffre_active_tasks", 0)));

    private Protocol protocol = Protocol.HTTP;

    @ParameterizedTest
    @CsvSource({"4000, ", "6000, RELEASE"})
    void workerMemoryLeaksFiveSecondsAfterSpooledAlthoughTheQueryIsOpen(long sampleMs, @Nullable Guarantee expected) {
        addQuery(createStatus(100, 60L), createFetch(20_000, 20_001, createPage(true, 1)));
        samples.add(createSample(WORKER, sampleMs, "zaffre_query_memory_bytes", 4096));
        samples.add(createSample(COORDINATOR, sampleMs, "zaffre_spool_disk_bytes", 4096));

        assertViolation(expected);
    }

    @Test
    void spoolSpaceLeaksAfterTheLastDeletion() {
        addQuery(createStatus(100, 60L));
        samples.add(createSample(COORDINATOR, 2000, "zaffre_spool_disk_bytes", 4096));

        assertViolation(Guarantee.RELEASE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"zaffre_lookup_buffer_bytes", "zaffre_lookup_in_flight_requests"})
    void lookupsLeakWhileNoQueryRuns(String gauge) {
        addQuery(createStatus(100, 60L));
        samples.add(createSample(WORKER, 6000, gauge, 1));

        assertViolation(Guarantee.RELEASE);
    }

    @Test
    void aCancelledQueryMustReportItsReleaseToo() {
        Status status = new Status(State.CANCELLED, 10, 0, 50L, null);
        addQuery(new Request(Operation.STATUS, 0, 0, new Interval(6000, 6000), status));

        assertViolation(Guarantee.RELEASE);
    }

    @Test
    void aNodeWithoutAnIdleSampleDoesNotPass() {
        samples.removeLast();

        assertThat(findViolations()).containsOnly(Guarantee.RELEASE);
    }

    @ParameterizedTest
    @CsvSource({"5000, ", "5100, RELEASE", ", RELEASE"})
    void theStatusMustReportAReleaseWithinFiveSeconds(@Nullable Long releasedAfterMs, @Nullable Guarantee expected) {
        addQuery(createStatus(6000, releasedAfterMs));

        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "KILL, WORKER, worker-0, WORKER_LOST, RECOVERY",
        "KILL, WORKER, worker-0, DATA_UNAVAILABLE, RECOVERY",
        "KILL, OUTAGE, worker-0, DATA_UNAVAILABLE, ",
        "KILL, OUTAGE, worker-0, INTERNAL_ERROR, RECOVERY",
        "KILL, OUTAGE, worker-0, BUSY, ADMISSION",
        "PAUSE, SIMULATOR, lookup-simulator-0, LOOKUP_FAILED, ",
        "KILL, COORDINATOR, coordinator-0, QUERY_NOT_FOUND, ",
        "KILL, COORDINATOR, http://127.0.0.1:1, CONNECTION_FAILED, ",
        "KILL, COORDINATOR, coordinator-1, QUERY_NOT_FOUND, RECOVERY",
        "FULL_DISK, COORDINATOR, coordinator-0, CONNECTION_FAILED, RECOVERY",
        "PAUSE, COORDINATOR, coordinator-0, QUERY_NOT_FOUND, RECOVERY"
    })
    void anErrorNeedsAFaultThatPermitsIt(
            Kind kind, Target target, String node, String code, @Nullable Guarantee expected) {
        faults.add(new Fault(kind, target, List.of(node), new Interval(500, 15_600), null));
        addQuery(createFetch(10, 16_000, new Failure(code, "")));

        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({"1000, RECOVERY", "11000, RECOVERY", "12500, ", "19000, RECOVERY"})
    void anOutagePermitsErrorsFromTheLeaseTimeoutUntilRecovery(long errorMs, @Nullable Guarantee expected) {
        addOutage(2000, 13_000);
        addQuery(createFetch(10, errorMs, new Failure("WORKER_LOST", "")));

        assertViolation(expected);
    }

    @Test
    void anOutageDoesNotPermitAnErrorAfterSpooled() {
        addOutage(500, 20_000);
        addQuery(createStatus(100, 60L), createFetch(900, 17_000, new Failure("WORKER_LOST", "")));

        assertViolation(Guarantee.SPOOLED_RESULT);
    }

    @ParameterizedTest
    @CsvSource({"24000, RECOVERY", "26000, "})
    void aTerminatedCoordinatorServesPagesUntilItsShutdownTimeout(long errorMs, @Nullable Guarantee expected) {
        faults.add(new Fault(Kind.TERMINATE, Target.COORDINATOR, List.of(COORDINATOR), new Interval(0, 30_000), null));
        addQuery(createFetch(errorMs - 10, errorMs, new Failure(Failure.CONNECTION_FAILED, "")));

        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({"FLIGHT, KILL, ", "FLIGHT, PAUSE, RECOVERY", "FLIGHT, TERMINATE, RECOVERY", "HTTP, KILL, RECOVERY"})
    void onlyAStreamFailsLongAfterTheCrashOfItsCoordinator(
            Protocol queryProtocol, Kind kind, @Nullable Guarantee expected) {
        protocol = queryProtocol;
        faults.add(new Fault(kind, Target.COORDINATOR, List.of(COORDINATOR), new Interval(500, 8000), null));
        addQuery(createFetch(50_000, 50_001, new Failure(Failure.CONNECTION_FAILED, "")));

        assertViolation(expected);
    }

    /** The query is submitted at 0 ms, and waits from 9 s until {@code responseMs} for the response before its error. */
    @ParameterizedTest
    @CsvSource({
        "500, 14000, FETCH, ",
        "500, 14001, FETCH, RECOVERY",
        "-500, 9001, FETCH, RECOVERY",
        "500, 9001, STATUS, RECOVERY"
    })
    void onlyTheClientsOwnPausesDelayTheErrorOfABrokenStream(
            long crashMs, long responseMs, Operation operation, @Nullable Guarantee expected) {
        protocol = Protocol.FLIGHT;
        faults.add(new Fault(Kind.KILL, Target.COORDINATOR, List.of(COORDINATOR), new Interval(crashMs, 8000), null));
        addQuery(
                createFetch(9000, responseMs, new NotReady()),
                new Request(
                        operation, 0, 10, new Interval(20_000, 20_001), new Failure(Failure.CONNECTION_FAILED, "")));

        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({"HTTP, ", "FLIGHT, ADMISSION"})
    void aRejectedPageFailsOnlyAStream(Protocol queryProtocol, @Nullable Guarantee expected) {
        protocol = queryProtocol;
        addQuery(createFetch(10, 20, new Failure("PAGE_TOO_LARGE", "")));

        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({"50, ", "2000, ADMISSION", "4000, "})
    void aRefusalNeedsAnOpenQueryOrAFault(long refusalMs, @Nullable Guarantee expected) {
        addQuery(createStatus(100, 60L));
        addOutage(3000, 3500);
        Request submission =
                new Request(Operation.SUBMIT, 0, 0, new Interval(refusalMs, refusalMs), new Failure("BUSY", ""));
        queries.add(new QueryTrace(MixRunner.DASHBOARD, protocol, null, 0, null, null, List.of(submission)));

        assertViolation(expected);
    }

    @Test
    void aRepeatedFetchMustReturnTheSameRows() {
        addQuery(createFetch(10, 20, createPage(false, 1)), createFetch(30, 40, createPage(false, 2)));

        assertViolation(Guarantee.EXACT_PAGES);
    }

    @Test
    void aFullLastPageMustHaveTheEndFlag() {
        addQuery(createFetch(10, 20, createPage(false, 1)), createStatus(100, 60L));

        assertViolation(Guarantee.EXACT_PAGES);
    }

    @Test
    void aPageThatIsNeverReadyIsAHang() {
        addQuery(createFetch(10, 30_010, new NotReady()), createFetch(30_010, 60_010, new NotReady()));

        assertViolation(Guarantee.NO_HANG);
    }

    @ParameterizedTest
    @CsvSource({"OUTAGE, worker-0, WORKER_LOST", "SIMULATOR, lookup-simulator-0, LOOKUP_FAILED"})
    void aQueryThatCannotRunMustFailWithinThirtySeconds(Target target, String node, String code) {
        faults.add(new Fault(Kind.KILL, target, List.of(node), new Interval(0, 50_000), null));
        addQuery(createFetch(10, 30_010, new NotReady()), createFetch(30_010, 35_000, new Failure(code, "")));

        assertViolation(Guarantee.NO_HANG);
    }

    @ParameterizedTest
    @CsvSource({"18200, 24000, ", "18700, 24000, RECOVERY", "18200, 31000, NO_HANG"})
    void faultsOfTheLookupStoreAreOneOutageIfItServesForLessThanASecond(
            long secondStartMs, long errorMs, @Nullable Guarantee expected) {
        List<String> store = List.of("lookup-simulator-0");
        faults.add(new Fault(Kind.KILL, Target.SIMULATOR, store, new Interval(0, 17_600), null));
        faults.add(new Fault(Kind.PAUSE, Target.SIMULATOR, store, new Interval(secondStartMs, 35_000), null));
        addQuery(createFetch(10, errorMs, new Failure("LOOKUP_FAILED", "")));

        assertViolation(expected);
    }

    @ParameterizedTest
    @CsvSource({"9000, RECOVERY", "10500, "})
    void aJoinedOutageCountsOnlyFromTheSubmission(long errorMs, @Nullable Guarantee expected) {
        List<String> store = List.of("lookup-simulator-0");
        faults.add(new Fault(Kind.KILL, Target.SIMULATOR, store, new Interval(-15_000, 3000), null));
        faults.add(new Fault(Kind.PAUSE, Target.SIMULATOR, store, new Interval(3500, 20_000), null));
        addQuery(createFetch(10, errorMs, new Failure("LOOKUP_FAILED", "")));

        assertViolation(expected);
    }

    @Test
    void aNodeMustServeAgain() {
        faults.add(new Fault(Kind.CORRUPT_DISK, Target.WORKER, List.of(WORKER), new Interval(0, 1), "failed to start"));

        assertViolation(Guarantee.RECOVERY);
    }

    @Test
    void theReportCountsAFailedDashboardAsInfinitelySlow() {
        addOutage(0, 3000);
        addQuery(createFetch(10, 40, createPage(true, 1)));
        addQuery(createFetch(10, 1000, new Failure("WORKER_LOST", "")));

        FaultImpact impact = AuditReport.create(createHistory()).impacts().getLast();

        assertThat(impact.label()).isEqualTo("kill (outage)");
        assertThat(impact.queryCount()).isEqualTo(2);
        assertThat(impact.failedDashboardCount()).isOne();
        assertThat(impact.dashboardMs().p50()).isEqualTo(40);
        assertThat(impact.dashboardMs().p99()).isInfinite();
    }

    private void assertViolation(@Nullable Guarantee expected) {
        assertThat(findViolations()).isEqualTo(Stream.ofNullable(expected).toList());
    }

    private List<Guarantee> findViolations() {
        return HistoryChecker.findViolations(createHistory()).stream()
                .map(Violation::guarantee)
                .toList();
    }

    private History createHistory() {
        return new History(
                new Header(new DatasetSpec(1, 1000, 100, 100), 1, TIMEOUT_MS, 0, URLS),
                queries,
                List.of(),
                List.of(),
                faults,
                samples);
    }

    private void addOutage(long startMs, long endMs) {
        faults.add(new Fault(Kind.KILL, Target.OUTAGE, List.of(WORKER), new Interval(startMs, endMs), null));
    }

    private void addQuery(Request... laterRequests) {
        Request submission = new Request(Operation.SUBMIT, 0, 0, new Interval(0, 1), new Accepted());
        List<Request> requests =
                Stream.concat(Stream.of(submission), Stream.of(laterRequests)).toList();
        queries.add(new QueryTrace(
                MixRunner.DASHBOARD, protocol, null, 0, URI.create("http://127.0.0.1:1/"), "id", requests));
    }

    private static Request createFetch(long startMs, long endMs, Response response) {
        return new Request(Operation.FETCH, 0, 10, new Interval(startMs, endMs), response);
    }

    private static Rows createPage(boolean isEnd, long hash) {
        return new Rows(10, isEnd, new Digest(10, hash));
    }

    /** The query has 10 rows, and was SPOOLED after 50 ms. */
    private static Request createStatus(long timeMs, @Nullable Long releasedAfterMs) {
        return new Request(
                Operation.STATUS,
                0,
                0,
                new Interval(timeMs, timeMs),
                new Status(State.SPOOLED, 10, 0, 50L, releasedAfterMs));
    }

    private static Sample createSample(String node, long timeMs, String gauge, double value) {
        return new Sample(node, new Interval(timeMs, timeMs), Map.of(gauge, value));
    }
}
