package dev.zaffre.bench.report;

import static dev.zaffre.bench.report.ReportFormatter.format;
import static dev.zaffre.bench.report.ReportFormatter.formatMillis;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import dev.zaffre.bench.load.AdHocClients;
import dev.zaffre.bench.load.MixRunner;
import dev.zaffre.bench.workload.ChangeKind;
import dev.zaffre.common.TextTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Formats the part of a report that only the live mix has. */
final class LiveFormatter {
    private static final int PRINTED_TEMPLATE_COUNT = 5;
    private static final List<String> WAITING_CLASSES = List.of(
            MixRunner.DASHBOARD, MixRunner.ANALYST, AdHocClients.CLASS_NAME, ChangeKind.INGESTION.getClassName());

    private LiveFormatter() {}

    static String formatReport(LiveReport report, List<ClassReport> classes) {
        StringBuilder text = new StringBuilder("Waiting queries and batches, uncovered rows and files over time:\n")
                .append(formatTimeline(report))
                .append('\n');
        report.adHocMsByQuery().entrySet().stream()
                .sorted(Comparator.comparingDouble(entry -> -entry.getValue().max()))
                .limit(PRINTED_TEMPLATE_COUNT)
                .forEach(entry -> text.append(format(
                        "Slow ad hoc query %s: %s%n",
                        entry.getKey(), ReportFormatter.formatDistribution(entry.getValue()))));
        for (LiveReport.Changes changes : report.changes()) {
            long usualMs = changes.kind().getInterval().toMillis();
            text.append(format(
                    "%d of %s, every %.0f s%s: %s ms%n",
                    changes.durationsMs().size(),
                    changes.kind().getClassName(),
                    changes.intervalMs() / 1e3,
                    changes.intervalMs() < usualMs
                            ? format(" instead of %d s, so that this short run has two", usualMs / 1000)
                            : "",
                    changes.durationsMs().stream()
                            .map(ReportFormatter::formatMillis)
                            .collect(joining(", "))));
        }
        text.append(format(
                "Changes that were repeated after BUSY or WRITE_CONFLICT: %d%n%n", report.repeatedChangeCount()));
        List<List<String>> rows = new ArrayList<>();
        report.bounds()
                .forEach(bound -> rows.add(List.of(
                        bound.name() + ", ms",
                        formatMillis(bound.measuredMs()),
                        Long.toString(bound.limitMs()),
                        formatResult(bound.isMet()))));
        classes.stream()
                .filter(row -> row.name().equals(AdHocClients.CLASS_NAME))
                .map(row -> row.refusals() + row.unsentCount())
                .forEach(count ->
                        rows.add(List.of("ad hoc refusals", Long.toString(count), "0", formatResult(count == 0))));
        return text
                + new TextTable(List.of("bound", "measured", "limit", "result"), index -> index > 0).formatRows(rows)
                + "\n";
    }

    private static String formatResult(boolean isMet) {
        return isMet ? "met" : "MISSED";
    }

    private static String formatTimeline(LiveReport report) {
        List<String> header = new ArrayList<>(List.of("s"));
        header.addAll(WAITING_CLASSES);
        header.addAll(List.of("uncovered rows", "files of sales", "other files"));
        List<List<String>> rows = report.timeline().stream()
                .map(backlog -> {
                    long saleFileCount = backlog.fileCounts().getOrDefault("sales", 0L);
                    long fileCount = backlog.fileCounts().values().stream()
                            .mapToLong(Long::longValue)
                            .sum();
                    List<Long> values = new ArrayList<>(List.of(Math.round(backlog.seconds())));
                    WAITING_CLASSES.forEach(
                            name -> values.add(backlog.waitingCounts().getOrDefault(name, 0L)));
                    values.addAll(List.of(backlog.uncoveredRowCount(), saleFileCount, fileCount - saleFileCount));
                    return Lists.transform(values, value -> format("%,d", value));
                })
                .toList();
        return new TextTable(header, _ -> true).formatRows(rows);
    }
}
