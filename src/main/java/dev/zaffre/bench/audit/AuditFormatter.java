package dev.zaffre.bench.audit;

import static dev.zaffre.bench.report.ReportFormatter.format;
import static dev.zaffre.bench.report.ReportFormatter.formatDistribution;
import static dev.zaffre.bench.report.ReportFormatter.formatMillis;

import dev.zaffre.bench.audit.Violation.Guarantee;
import dev.zaffre.common.TextTable;
import java.time.Instant;
import java.util.List;

/** Formats an audit report as text. */
public final class AuditFormatter {
    private static final int PRINTED_VIOLATION_LIMIT = 5;

    private AuditFormatter() {}

    public static String formatReport(AuditReport report) {
        StringBuilder text = new StringBuilder(formatClasses(report))
                .append("\nIn the 10 s after each fault; dashboard milliseconds as p50 / p99 / max:\n")
                .append(formatImpacts(report))
                .append(formatChanges(report))
                .append(format(
                        "%n%,d reads of profiles, with %,d rows that had just changed%n",
                        report.profileReadCount(), report.changedProfileCount()))
                .append(format("%nErrors: %s%n", report.errors().isEmpty() ? "none" : report.errors()))
                .append(format(
                        "Pages of SPOOLED results fetched during outages: %,d%n", report.spooledPagesInOutages()));
        for (Guarantee guarantee : Guarantee.values()) {
            List<Violation> violations = report.violations().stream()
                    .filter(violation -> violation.guarantee() == guarantee)
                    .toList();
            text.append(format("%s: %s%n", guarantee, violations.isEmpty() ? "ok" : violations.size() + " VIOLATIONS"));
            violations.stream()
                    .limit(PRINTED_VIOLATION_LIMIT)
                    .forEach(violation -> text.append(
                            format("    %s %s%n", Instant.ofEpochMilli(violation.timeMs()), violation.evidence())));
        }
        return text.append(format(
                        "%,d queries, %,d faults, %,d violations%n",
                        report.queryCount(),
                        report.faultCount(),
                        report.violations().size()))
                .toString();
    }

    private static String formatClasses(AuditReport report) {
        return new TextTable(
                        List.of("class", "submitted", "completed", "resumed", "refused", "failed"), index -> index > 0)
                .formatRows(report.classes().stream()
                        .map(row -> List.of(
                                row.name(),
                                format("%,d", row.submitted()),
                                format("%,d", row.completed()),
                                format("%,d", row.resumed()),
                                format("%,d", row.refused()),
                                formatShare(row.failed(), row.submitted())))
                        .toList());
    }

    private static String formatImpacts(AuditReport report) {
        List<String> header =
                List.of("fault", "count", "queries", "failed", "failed dashboards", "dashboard", "worst p99");
        return new TextTable(header, index -> index > 0)
                .formatRows(report.impacts().stream()
                        .map(row -> List.of(
                                row.label(),
                                format("%,d", row.faultCount()),
                                format("%,d", row.queryCount()),
                                formatShare(row.failedCount(), row.queryCount()),
                                format("%,d", row.failedDashboardCount()),
                                formatDistribution(row.dashboardMs()),
                                formatMillis(row.worstP99Ms())))
                        .toList());
    }

    private static String formatChanges(AuditReport report) {
        List<List<String>> rows = report.changes().stream()
                .map(row -> List.of(
                        row.label(),
                        format("%,d", row.changeCount()),
                        format("%,d", row.failedAttemptCount()),
                        formatDistribution(row.timeMs())))
                .toList();
        int changeCount =
                report.changes().stream().mapToInt(ChangeCounts::changeCount).sum();
        return format("%n%,d table changes, and %,d reads of their versions:%n", changeCount, report.tableReadCount())
                + new TextTable(List.of("change", "count", "failed attempts", "milliseconds"), index -> index > 0)
                        .formatRows(rows);
    }

    private static String formatShare(long count, long total) {
        return count == 0 ? "0" : format("%,d (%.3f%%)", count, 100.0 * count / total);
    }
}
