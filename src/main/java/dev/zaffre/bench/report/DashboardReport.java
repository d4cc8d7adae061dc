package dev.zaffre.bench.report;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.zaffre.bench.load.MixRunner;
import dev.zaffre.bench.load.Outcome;
import dev.zaffre.bench.load.QueryRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The dashboards' time to the last row, for each query of the workload and over time.
 *
 * @param windows one for each second of the run, with the queries that arrived in the following {@link #WINDOW_SECONDS}
 * @param admittedMs of all queries that were sent and not refused
 */
public record DashboardReport(
        Map<String, Distribution> lastRowMsByQuery, List<Distribution> windows, Distribution admittedMs) {
    static final int WINDOW_SECONDS = 10;

    static DashboardReport of(List<QueryRecord> measuredRecords) {
        List<QueryRecord> records = measuredRecords.stream()
                .filter(record -> record.className().equals(MixRunner.DASHBOARD))
                .sorted(Comparator.comparingLong(QueryRecord::arrivalNanos))
                .toList();
        return new DashboardReport(
                records.stream()
                        .collect(groupingBy(
                                QueryRecord::queryName,
                                TreeMap::new,
                                collectingAndThen(toList(), DashboardReport::summarize))),
                summarizeWindows(records),
                summarize(records.stream()
                        .filter(record -> record.outcome() != Outcome.REFUSED && record.outcome() != Outcome.UNSENT)
                        .toList()));
    }

    private static List<Distribution> summarizeWindows(List<QueryRecord> records) {
        TreeMap<Long, List<QueryRecord>> recordsBySecond = records.stream()
                .collect(groupingBy(
                        record -> TimeUnit.NANOSECONDS.toSeconds(
                                record.arrivalNanos() - records.getFirst().arrivalNanos()),
                        TreeMap::new,
                        toList()));
        List<Distribution> windows = new ArrayList<>();
        for (long second = 0; recordsBySecond.ceilingKey(second + WINDOW_SECONDS - 1) != null; second++) {
            windows.add(summarize(recordsBySecond.subMap(second, second + WINDOW_SECONDS).values().stream()
                    .flatMap(List::stream)
                    .toList()));
        }
        return windows;
    }

    private static Distribution summarize(List<QueryRecord> records) {
        return ClassReport.summarizeTimes(records, QueryRecord::lastRowMillis);
    }
}
