package dev.zaffre.bench.audit;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.zaffre.bench.history.Fault;
import dev.zaffre.bench.history.Fault.Target;
import dev.zaffre.bench.history.History;
import dev.zaffre.bench.history.Interval;
import dev.zaffre.bench.history.ProfileRead;
import dev.zaffre.bench.history.QueryTrace;
import dev.zaffre.bench.history.Request;
import dev.zaffre.bench.history.Request.Failure;
import dev.zaffre.bench.history.Request.Status;
import dev.zaffre.bench.load.MixRunner;
import dev.zaffre.bench.report.Distribution;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The result of checking a history.
 *
 * @param tableReadCount the statements whose table version was checked
 * @param changedProfileCount the checked profiles that had changed since the previous check
 * @param errors how often each error code failed a query
 * @param spooledPagesInOutages pages of SPOOLED results that were fetched during an outage, which exercise promise 3
 */
public record AuditReport(
        int queryCount,
        int faultCount,
        List<ClassCounts> classes,
        List<ChangeCounts> changes,
        int tableReadCount,
        int profileReadCount,
        long changedProfileCount,
        List<FaultImpact> impacts,
        Map<String, Long> errors,
        long spooledPagesInOutages,
        List<Violation> violations) {
    private static final Duration WINDOW = Duration.ofSeconds(10);

    /**
     * The queries of one client class.
     *
     * @param resumed completed queries that got a new attempt after their first page was delivered
     */
    public record ClassCounts(String name, long submitted, long completed, long resumed, long refused, long failed) {}

    /**
     * The effect of the faults with one label. A fault's window is the 10 s after its start.
     *
     * @param queryCount the queries that were open in a window, summed over the windows
     * @param failedCount the queries that these faults failed
     * @param dashboardMs from arrival to last row, for arrivals in the windows; infinite for a refusal or a failure
     * @param worstP99Ms the highest dashboard p99 of a single window
     */
    public record FaultImpact(
            String label,
            int faultCount,
            long queryCount,
            long failedCount,
            long failedDashboardCount,
            Distribution dashboardMs,
            double worstP99Ms) {}

    public static AuditReport create(History history) {
        List<QueryTrace> queries = history.queries();
        List<ClassCounts> classes =
                queries.stream()
                        .collect(groupingBy(AuditReport::getClassLabel, TreeMap::new, toList()))
                        .entrySet()
                        .stream()
                        .map(entry -> countClass(entry.getKey(), entry.getValue()))
                        .toList();
        Stream<FaultImpact> impacts =
                history.faults().stream().collect(groupingBy(Fault::getLabel, TreeMap::new, toList())).values().stream()
                        .map(faults -> measureImpact(history, faults));
        return new AuditReport(
                queries.size(),
                history.faults().size(),
                classes,
                ChangeCounts.summarizeChanges(history.changes()),
                history.reads().size(),
                history.profileReads().size(),
                history.profileReads().stream()
                        .mapToLong(ProfileRead::changedRowCount)
                        .sum(),
                Stream.concat(Stream.of(measureBaseline(history)), impacts).toList(),
                queries.stream()
                        .flatMap(trace -> findFailureBeforeLastRow(trace).stream())
                        .collect(
                                groupingBy(request -> ((Failure) request.response()).code(), TreeMap::new, counting())),
                queries.stream()
                        .mapToLong(trace -> countSpooledPagesInOutages(history, trace))
                        .sum(),
                HistoryChecker.findViolations(history));
    }

    private static String getClassLabel(QueryTrace trace) {
        return trace.className() + " (" + trace.protocol().name().toLowerCase(Locale.ROOT) + ")";
    }

    private static ClassCounts countClass(String name, List<QueryTrace> traces) {
        return new ClassCounts(
                name,
                traces.size(),
                countTraces(traces, trace -> trace.findLastPage().isPresent()),
                countTraces(traces, AuditReport::isResumed),
                countTraces(traces, QueryTrace::isRefused),
                countTraces(traces, trace -> findFailureBeforeLastRow(trace).isPresent()));
    }

    /** A recorded client reads the status after each page, so a later change of the retry count is a resumption. */
    private static boolean isResumed(QueryTrace trace) {
        Stream<Integer> retryCounts = trace.requests().stream()
                .map(Request::response)
                .filter(Status.class::isInstance)
                .map(status -> ((Status) status).retryCount());
        return trace.findLastPage().isPresent() && retryCounts.distinct().count() > 1;
    }

    /** An error counts for the first fault that permits it, or else for every fault during which it occurred. */
    private static boolean isCausedBy(History history, List<Fault> faults, QueryTrace trace, Request failure) {
        return new FailureCheck(history)
                .findCauses(trace, failure).stream()
                        .findFirst()
                        .map(faults::contains)
                        .orElseGet(() -> faults.stream()
                                .anyMatch(fault -> getExtent(fault).overlaps(failure.time())));
    }

    private static FaultImpact measureBaseline(History history) {
        List<QueryTrace> traces = history.queries().stream()
                .filter(trace -> trace.arrivalMs() >= history.header().warmUpEndMs())
                .filter(trace -> history.faults().stream()
                        .noneMatch(fault -> getExtent(fault).overlaps(trace.getLifetime())))
                .toList();
        Distribution times = summarizeDashboards(traces.stream());
        List<QueryTrace> failed = traces.stream()
                .filter(trace -> findFailureBeforeLastRow(trace).isPresent())
                .toList();
        return new FaultImpact(
                "none",
                0,
                traces.size(),
                failed.size(),
                countTraces(failed, AuditReport::isDashboard),
                times,
                times.p99());
    }

    private static FaultImpact measureImpact(History history, List<Fault> faults) {
        List<QueryTrace> queries = history.queries();
        long queryCount = faults.stream()
                .mapToLong(
                        fault -> countTraces(queries, trace -> getWindow(fault).overlaps(trace.getLifetime())))
                .sum();
        List<QueryTrace> failed = queries.stream()
                .filter(trace -> findFailureBeforeLastRow(trace)
                        .filter(request -> isCausedBy(history, faults, trace, request))
                        .isPresent())
                .toList();
        Distribution windowP99s = Distribution.of(faults.stream()
                .mapToDouble(fault ->
                        summarizeDashboards(streamArrivals(queries, fault)).p99()));
        return new FaultImpact(
                faults.getFirst().getLabel(),
                faults.size(),
                queryCount,
                failed.size(),
                countTraces(failed, AuditReport::isDashboard),
                summarizeDashboards(faults.stream().flatMap(fault -> streamArrivals(queries, fault))),
                windowP99s.max());
    }

    private static long countSpooledPagesInOutages(History history, QueryTrace trace) {
        long spooledMs = trace.findSpooledMs().orElse(Long.MAX_VALUE);
        return history.faults().stream()
                .filter(fault -> fault.target() == Target.OUTAGE
                        && spooledMs < fault.time().startMs())
                .flatMap(fault -> trace.streamPages().filter(page -> page.time().overlaps(fault.time())))
                .count();
    }

    private static Stream<QueryTrace> streamArrivals(List<QueryTrace> queries, Fault fault) {
        Interval window = getWindow(fault);
        return queries.stream()
                .filter(trace -> trace.arrivalMs() >= window.startMs() && trace.arrivalMs() < window.endMs());
    }

    private static Distribution summarizeDashboards(Stream<QueryTrace> traces) {
        return Distribution.of(traces.filter(AuditReport::isDashboard)
                .mapToDouble(trace -> trace.findLastPage()
                        .map(page -> (double) (page.time().endMs() - trace.arrivalMs()))
                        .orElse(Double.POSITIVE_INFINITY)));
    }

    private static Optional<Request> findFailureBeforeLastRow(QueryTrace trace) {
        return trace.findFailure().filter(_ -> trace.findLastPage().isEmpty());
    }

    private static Interval getWindow(Fault fault) {
        return new Interval(fault.time().startMs(), fault.time().startMs()).extendBy(WINDOW);
    }

    /** Returns the fault's time together with its window. */
    private static Interval getExtent(Fault fault) {
        return new Interval(
                fault.time().startMs(),
                Math.max(fault.time().endMs(), getWindow(fault).endMs()));
    }

    private static boolean isDashboard(QueryTrace trace) {
        return trace.className().equals(MixRunner.DASHBOARD);
    }

    private static long countTraces(List<QueryTrace> traces, Predicate<QueryTrace> predicate) {
        return traces.stream().filter(predicate).count();
    }
}
