package dev.zaffre.bench.audit;

import static java.util.Comparator.comparingLong;

import dev.zaffre.bench.audit.Violation.Guarantee;
import dev.zaffre.bench.check.Oracle;
import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.history.History;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Checks a history against the guarantees. It needs neither the cluster nor the data files. */
public final class HistoryChecker {
    private HistoryChecker() {}

    /** Returns the violations in the order of their times. */
    public static List<Violation> findViolations(History history) {
        RowCheck rows = new RowCheck(new Oracle(Dataset.create(history.header().dataset())));
        FailureCheck failures = new FailureCheck(history);
        ReleaseCheck releases = new ReleaseCheck(history);
        List<Violation> ofQueries = history.queries().parallelStream()
                .flatMap(trace -> Stream.of(
                                rows.findViolations(trace),
                                failures.findViolations(trace),
                                releases.findLateRelease(trace))
                        .flatMap(Function.identity()))
                .toList();
        Stream<Violation> ofFaults = history.faults().stream()
                .filter(fault -> fault.error() != null)
                .map(fault -> new Violation(
                        Guarantee.RECOVERY, fault.time().endMs(), fault.getLabel() + ": " + fault.error()));
        Stream<Violation> ofChanges = history.changes().stream().flatMap(new ChangeCheck(history)::findViolations);
        Stream<Violation> ofReads = new VersionCheck(history).findViolations();
        Stream<Violation> ofProfiles = history.profileReads().stream()
                .flatMap(read -> read.rows().stream()
                        .filter(row -> !row.isCurrent())
                        .map(row -> new Violation(
                                Guarantee.CURRENT_LOOKUPS,
                                read.time().endMs(),
                                "query " + read.queryId() + " saw an outdated profile: " + row)));
        return Stream.of(ofQueries.stream(), ofChanges, ofReads, ofProfiles, ofFaults, releases.findLeaks())
                .flatMap(Function.identity())
                .sorted(comparingLong(Violation::timeMs))
                .toList();
    }
}
