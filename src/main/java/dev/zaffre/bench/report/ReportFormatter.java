package dev.zaffre.bench.report;

import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.FormatMethod;
import dev.zaffre.common.TextTable;
import dev.zaffre.common.Units;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats a report as text. */
public final class ReportFormatter {
    private static final double MEGABYTE = 1 << 20;
    private static final int PRINTED_WRONG_ANSWER_LIMIT = 5;

    private ReportFormatter() {}

    public static String formatReport(Report report) {
        ClusterUsage cluster = report.cluster();
        StringBuilder text = new StringBuilder();
        text.append(format(
                        "%s: %.1f s measured, from %s%n%n",
                        report.benchmark(), cluster.seconds(), Instant.ofEpochMilli(report.startMs())))
                .append(formatCounts(report))
                .append("\nMilliseconds, as p50 / p99 / max:\n")
                .append(formatTimes(report))
                .append(formatDashboards(report.dashboards()))
                .append(formatEvents(report.events()))
                .append(format("%nFirst query: %s ms%n", formatMillis(report.firstQueryMs())));
        if (!cluster.cpuCoresByNode().isEmpty()) {
            text.append(format(
                            "CPU cores: busiest node %.2f, median node %.2f%n",
                            cluster.busiestNodeCpuCores(), cluster.medianNodeCpuCores()))
                    .append(format("CPU cores of all workers: %.2f%n", cluster.workerCpuCores()))
                    .append(format(
                            "Bytes read from disks: %s%n",
                            Units.formatSize(cluster.counters()
                                    .getOrDefault("process_disk_read_bytes_total", 0.0)
                                    .longValue())))
                    .append(format("Bytes between nodes: %s%n", Units.formatSize(cluster.networkBytes())))
                    .append(format("Cache hit rates: %s%n", formatHitRates(cluster.cacheHitRates())))
                    .append("\nNodes, as median / max:\n")
                    .append(formatRoles(cluster))
                    .append('\n');
        }
        if (report.live() != null) {
            text.append(LiveFormatter.formatReport(report.live(), report.classes()));
        }
        report.errors()
                .forEach((code, count) -> text.append(format(
                        "Error, %d times: %s%n", count, report.errorExamples().get(code))));
        report.wrongAnswers().stream()
                .limit(PRINTED_WRONG_ANSWER_LIMIT)
                .forEach(answer -> text.append(format(
                        "WRONG ANSWER: %s%n%s", answer.reason(), answer.sql().indent(4))));
        if (!report.uncheckedAnswers().answers().isEmpty()) {
            text.append(format(
                    "Answers left for check-report: %d%n",
                    report.uncheckedAnswers().answers().size()));
        }
        return text.append(format(
                        "Answers: %d checked against the oracle, %d wrong%n",
                        report.checkedAnswerCount(), report.wrongAnswers().size()))
                .toString();
    }

    private static String formatCounts(Report report) {
        List<String> header = List.of(
                "class",
                "completed",
                "per s",
                "closed early",
                "refused",
                "failed",
                "rows",
                "rows/s per client",
                "unsent");
        return formatTable(
                report,
                header,
                row -> List.of(
                        row.name(),
                        format("%,d", row.completions()),
                        format("%,.1f", row.completions() / report.cluster().seconds()),
                        format("%,d", row.closedEarly()),
                        format("%,d", row.refusals()),
                        format("%,d", row.failures()),
                        format("%,d", row.rowCount()),
                        format("%,.0f", row.rowsPerSecond()),
                        format("%,d", row.unsentCount())));
    }

    private static String formatTimes(Report report) {
        return formatTable(
                report,
                List.of("class", "first page", "SPOOLED", "last row", "SPOOLED to release"),
                row -> List.of(
                        row.name(),
                        formatDistribution(row.firstPageMs()),
                        formatDistribution(row.spooledMs()),
                        formatDistribution(row.lastRowMs()),
                        formatDistribution(row.releaseMs())));
    }

    private static String formatDashboards(DashboardReport dashboards) {
        StringBuilder text = new StringBuilder();
        dashboards
                .lastRowMsByQuery()
                .forEach((name, times) ->
                        text.append(format("%s to the last row: %s%n", name, formatDistribution(times))));
        List<Distribution> windows = dashboards.windows();
        if (!windows.isEmpty()) {
            text.append(format("Dashboard p99 in each %d s:", DashboardReport.WINDOW_SECONDS));
            for (int index = 0; index < windows.size(); index += DashboardReport.WINDOW_SECONDS) {
                text.append(' ').append(formatMillis(windows.get(index).p99()));
            }
            Distribution worst = Collections.max(windows, Comparator.comparingDouble(Distribution::p99));
            text.append(format("; worst %s, from %d s%n", formatMillis(worst.p99()), windows.indexOf(worst)));
        }
        return text.toString();
    }

    private static String formatEvents(List<EventReport> events) {
        List<String> header = List.of("event", "from s", "took ms", "worst dashboard p99", "error");
        List<List<String>> rows = events.stream()
                .map(event -> List.of(
                        event.kind().name().toLowerCase(Locale.ROOT).replace('_', ' '),
                        format("%.1f", event.startSeconds()),
                        format("%,d", event.durationMs()),
                        formatMillis(event.worstP99Ms()),
                        requireNonNullElse(event.error(), "-")))
                .toList();
        return rows.isEmpty() ? "" : "\n" + new TextTable(header, index -> index > 0).formatRows(rows);
    }

    private static String formatRoles(ClusterUsage cluster) {
        List<String> header = List.of(
                "role",
                "nodes",
                "cores",
                "MB/s out",
                "MB/s in",
                "broadcast MB out",
                "broadcast MB in",
                "CPU ms/query",
                "messages/query");
        double rateDivisor = MEGABYTE * cluster.seconds();
        List<List<String>> rows = new ArrayList<>();
        cluster.roles()
                .forEach((role, usage) -> rows.add(List.of(
                        role,
                        format("%,d", usage.getNodeCount()),
                        format(
                                "%.2f / %.2f",
                                usage.cpuCores().p50(), usage.cpuCores().max()),
                        formatMedianAndMax(usage.sentBytes(), rateDivisor),
                        formatMedianAndMax(usage.receivedBytes(), rateDivisor),
                        formatMedianAndMax(usage.broadcastSentBytes(), MEGABYTE),
                        formatMedianAndMax(usage.broadcastReceivedBytes(), MEGABYTE),
                        formatSumAndMean(usage.cpuMsPerQuery(), usage.getNodeCount()),
                        formatSumAndMean(usage.messagesPerQuery(), usage.getNodeCount()))));
        return new TextTable(header, index -> index > 0).formatRows(rows);
    }

    private static String formatMedianAndMax(Distribution values, double divisor) {
        return format("%.1f / %.1f", values.p50() / divisor, values.max() / divisor);
    }

    private static String formatSumAndMean(double sum, int nodeCount) {
        return Double.isFinite(sum) ? format("%.1f (%.2f each)", sum, sum / nodeCount) : "-";
    }

    private static String formatTable(Report report, List<String> header, Function<ClassReport, List<String>> cells) {
        return new TextTable(header, index -> index > 0)
                .formatRows(report.classes().stream().map(cells).toList());
    }

    private static String formatHitRates(Map<String, Double> hitRates) {
        return hitRates.isEmpty()
                ? "-"
                : hitRates.entrySet().stream()
                        .map(entry -> format("%s %.1f%%", entry.getKey(), 100 * entry.getValue()))
                        .collect(Collectors.joining(", "));
    }

    public static String formatDistribution(Distribution times) {
        return times.sampleCount() == 0
                ? "-"
                : formatMillis(times.p50()) + " / " + formatMillis(times.p99()) + " / " + formatMillis(times.max());
    }

    public static String formatMillis(double millis) {
        if (!Double.isFinite(millis)) {
            return Double.isNaN(millis) ? "-" : "inf";
        }
        return millis < 100 ? format("%.1f", millis) : format("%.0f", millis);
    }

    @FormatMethod
    public static String format(String template, @Nullable Object... arguments) {
        return String.format(Locale.ROOT, template, arguments);
    }
}
