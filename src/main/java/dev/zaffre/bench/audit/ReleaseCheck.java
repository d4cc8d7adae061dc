package dev.zaffre.bench.audit;

import static java.util.Comparator.comparingLong;

import dev.zaffre.bench.audit.Violation.Guarantee;
import dev.zaffre.bench.history.Fault;
import dev.zaffre.bench.history.History;
import dev.zaffre.bench.history.Interval;
import dev.zaffre.bench.history.QueryTrace;
import dev.zaffre.bench.history.Request;
import dev.zaffre.bench.history.Request.Status;
import dev.zaffre.bench.history.Sample;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Checks promise 4 from each query's status, and that no node holds resources while no query needs them. */
record ReleaseCheck(History history) {
    /** Workers release a query within this time of losing its coordinator. */
    static final Duration LEASE_LIMIT = Duration.ofSeconds(15);
    /** A coordinator frees a query within this time of its deletion. */
    static final Duration DELETION_LIMIT = Duration.ofSeconds(1);

    private static final Duration RELEASE_LIMIT = Duration.ofSeconds(5);
    private static final List<String> EXECUTION_GAUGES = List.of(
            "zaffre_query_memory_bytes",
            "zaffre_active_tasks",
            "zaffre_root_memory_bytes",
            "zaffre_lookup_buffer_bytes",
            "zaffre_lookup_in_flight_requests");
    private static final List<String> SPOOL_GAUGES = List.of(
            "zaffre_spool_memory_bytes",
            "zaffre_spool_disk_bytes",
            "zaffre_spool_committed_bytes",
            "zaffre_open_queries");

    /** A worker that is paused or cut off cannot acknowledge a release, so only the gauges cover such queries. */
    Stream<Violation> findLateRelease(QueryTrace trace) {
        return trace.requests().stream()
                .filter(request -> getReleaseDelayMs(trace, request) > RELEASE_LIMIT.toMillis())
                .limit(1)
                .filter(request -> {
                    Interval time = new Interval(
                            trace.getLifetime().startMs(), trace.findSpooledMs().orElseThrow());
                    return history.findFaults(time.extendBy(RELEASE_LIMIT)).stream()
                            .allMatch(fault -> fault.kind().endsProcess() || fault.target() == Fault.Target.SIMULATOR);
                })
                .map(request -> Violation.of(Guarantee.RELEASE, trace, request, "A late release"));
    }

    Stream<Violation> findLeaks() {
        List<Sample> samplesWithoutExecution = selectSamplesOutside(Stream.concat(
                history.queries().stream().map(trace -> getExecutionTime(trace).extendBy(RELEASE_LIMIT)),
                history.faults().stream().map(fault -> fault.time().extendBy(LEASE_LIMIT))));
        List<Sample> samplesWithoutQueries = selectSamplesOutside(
                history.queries().stream().map(trace -> trace.getLifetime().extendBy(DELETION_LIMIT)));
        return history.header().urlsByNode().keySet().stream()
                .flatMap(node -> Stream.concat(
                        findLeak(node, samplesWithoutExecution, EXECUTION_GAUGES, "running"),
                        findLeak(node, samplesWithoutQueries, SPOOL_GAUGES, "open")));
    }

    private Stream<Violation> findLeak(
            String node, List<Sample> idleSamples, List<String> gaugeNames, String queryState) {
        long warmUpEndMs = history.header().warmUpEndMs();
        List<Sample> samples = idleSamples.stream()
                .filter(sample -> sample.node().equals(node) && sample.time().startMs() >= warmUpEndMs)
                .toList();
        if (samples.isEmpty()) {
            String evidence = "The history has no sample of " + node + " while no query was " + queryState;
            return Stream.of(new Violation(Guarantee.RELEASE, warmUpEndMs, evidence));
        }
        return gaugeNames.stream()
                .flatMap(name -> samples.stream()
                        .filter(sample -> sample.gauges().getOrDefault(name, 0.0) != 0)
                        .limit(1)
                        .map(sample -> new Violation(
                                Guarantee.RELEASE,
                                sample.time().endMs(),
                                "%s has %s = %.0f while no query is %s"
                                        .formatted(node, name, sample.gauges().get(name), queryState))));
    }

    private List<Sample> selectSamplesOutside(Stream<Interval> intervals) {
        NavigableMap<Long, Long> latestEndByStart = new TreeMap<>();
        long latestEndMs = Long.MIN_VALUE;
        for (Interval interval :
                intervals.sorted(comparingLong(Interval::startMs)).toList()) {
            latestEndMs = Math.max(latestEndMs, interval.endMs());
            latestEndByStart.put(interval.startMs(), latestEndMs);
        }
        return history.samples().stream()
                .filter(sample -> {
                    Map.Entry<Long, Long> earlier =
                            latestEndByStart.floorEntry(sample.time().endMs());
                    return earlier == null || earlier.getValue() < sample.time().startMs();
                })
                .toList();
    }

    private static Interval getExecutionTime(QueryTrace trace) {
        Interval lifetime = trace.getLifetime();
        return new Interval(lifetime.startMs(), trace.findSpooledMs().orElse(lifetime.endMs()));
    }

    /** Returns the least time from SPOOLED to the release that a response proves. */
    private static long getReleaseDelayMs(QueryTrace trace, Request request) {
        if (!(request.response() instanceof Status status) || status.spooledAfterMs() == null) {
            return 0;
        }
        return status.releasedAfterMs() == null
                ? request.time().startMs() - trace.findSpooledMs().orElseThrow()
                : status.releasedAfterMs() - status.spooledAfterMs();
    }
}
