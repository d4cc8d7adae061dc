package dev.zaffre.bench.report;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import dev.zaffre.bench.load.AdHocClients;
import dev.zaffre.bench.load.LiveOptions;
import dev.zaffre.bench.load.MixOptions;
import dev.zaffre.bench.load.MixRunner;
import dev.zaffre.bench.load.QueryRecord;
import dev.zaffre.bench.workload.ChangeKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * What a report of the live mix adds.
 *
 * @param bounds those of the classes that this client ran
 * @param repeatedChangeCount the attempts of changes that ended with BUSY or WRITE_CONFLICT, and were repeated
 * @param adHocMsByQuery the time to the last row of each ad hoc template
 */
public record LiveReport(
        List<Bound> bounds,
        List<Changes> changes,
        int repeatedChangeCount,
        Map<String, Distribution> adHocMsByQuery,
        List<Backlog> timeline) {
    public record Bound(String name, double measuredMs, long limitMs, boolean isMet) {}

    /** The measured changes of a serial kind, which arrived every {@code intervalMs}. */
    public record Changes(ChangeKind kind, long intervalMs, List<Double> durationsMs) {}

    /**
     * One moment of the run.
     *
     * @param seconds from the start of the measured period, so it is negative in the warm-up
     * @param waitingCounts by class, the queries without a first page and the unconfirmed changes that had arrived. Each writer has at
     *     least the batch whose rows are arriving
     */
    public record Backlog(
            double seconds, Map<String, Long> waitingCounts, long uncoveredRowCount, Map<String, Long> fileCounts) {}

    public static LiveReport create(
            MixOptions options,
            List<QueryRecord> allRecords,
            List<QueryRecord> measuredRecords,
            int repeatedChangeCount,
            List<TableSampler.Sample> samples,
            long startNanos) {
        ListMultimap<String, QueryRecord> byClass = Multimaps.index(measuredRecords, QueryRecord::className);
        List<QueryRecord> adHoc = byClass.get(AdHocClients.CLASS_NAME);
        List<Bound> bounds = new ArrayList<>(List.of(
                createBound(
                        "dashboard p99",
                        byClass.get(MixRunner.DASHBOARD),
                        QueryRecord::lastRowMillis,
                        99,
                        Duration.ofMillis(250)),
                createBound(
                        "analyst first page p99",
                        byClass.get(MixRunner.ANALYST),
                        QueryRecord::firstPageMillis,
                        99,
                        Duration.ofSeconds(3)),
                createBound("ad hoc p50", adHoc, QueryRecord::lastRowMillis, 50, Duration.ofSeconds(5)),
                createBound("ad hoc p95", adHoc, QueryRecord::lastRowMillis, 95, Duration.ofSeconds(30))));
        List<Changes> changes = new ArrayList<>();
        for (ChangeKind kind : ChangeKind.values()) {
            List<QueryRecord> records = byClass.get(kind.getClassName());
            boolean isSerial = kind != ChangeKind.INGESTION;
            bounds.add(createBound(
                    kind.getClassName() + (isSerial ? " max" : " p99"),
                    records,
                    QueryRecord::lastRowMillis,
                    isSerial ? 100 : 99,
                    kind.getBound()));
            if (isSerial && !records.isEmpty()) {
                changes.add(new Changes(
                        kind,
                        LiveOptions.getInterval(kind, options).toMillis(),
                        ClassReport.streamTimes(records, QueryRecord::lastRowMillis)
                                .boxed()
                                .toList()));
            }
        }
        bounds.removeIf(bound -> Double.isNaN(bound.measuredMs()));
        Map<String, Distribution> adHocMsByQuery = new TreeMap<>(Maps.transformValues(
                Multimaps.asMap(Multimaps.index(adHoc, QueryRecord::queryName)),
                records -> ClassReport.summarizeTimes(records, QueryRecord::lastRowMillis)));
        return new LiveReport(
                bounds,
                changes,
                repeatedChangeCount,
                adHocMsByQuery,
                samples.stream()
                        .map(sample -> createBacklog(sample, allRecords, startNanos))
                        .toList());
    }

    private static Bound createBound(
            String name, List<QueryRecord> records, ToDoubleFunction<QueryRecord> time, int percent, Duration limit) {
        double measuredMs = Distribution.computePercentile(ClassReport.streamTimes(records, time), percent);
        return new Bound(name, measuredMs, limit.toMillis(), measuredMs <= limit.toMillis());
    }

    private static Backlog createBacklog(TableSampler.Sample sample, List<QueryRecord> records, long startNanos) {
        Map<String, Long> waitingCounts = records.stream()
                .filter(record -> record.arrivalNanos() <= sample.nanos() && sample.nanos() < record.endNanos())
                .filter(record -> Double.isNaN(record.firstPageMillis())
                        || sample.nanos() - record.arrivalNanos() < record.firstPageMillis() * 1e6)
                .collect(groupingBy(QueryRecord::className, TreeMap::new, counting()));
        return new Backlog(
                (sample.nanos() - startNanos) / 1e9, waitingCounts, sample.uncoveredRowCount(), sample.fileCounts());
    }
}
