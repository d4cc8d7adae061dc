package dev.zaffre.bench.report;

import dev.zaffre.bench.event.EventKind;
import dev.zaffre.bench.event.EventLog;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One event of a run.
 *
 * @param startSeconds from the start of the measured period
 * @param worstP99Ms the highest dashboard p99 of the windows that overlap the event; NaN if there is none
 */
public record EventReport(
        EventKind kind,
        double startSeconds,
        long durationMs,
        double worstP99Ms,
        @Nullable String error) {

    static List<EventReport> listEvents(EventLog log, DashboardReport dashboards) {
        return log.entries().stream()
                .map(entry -> create(entry, log.startMs(), dashboards.windows()))
                .toList();
    }

    private static EventReport create(EventLog.Entry entry, long startMs, List<Distribution> windows) {
        double startSeconds = (entry.time().startMs() - startMs) / 1e3;
        double endSeconds = (entry.time().endMs() - startMs) / 1e3;
        double worstP99Ms = IntStream.range(0, windows.size())
                .filter(second -> second <= endSeconds && second + DashboardReport.WINDOW_SECONDS > startSeconds)
                .mapToDouble(second -> windows.get(second).p99())
                .max()
                .orElse(Double.NaN);
        return new EventReport(entry.kind(), startSeconds, entry.time().getDurationMs(), worstP99Ms, entry.error());
    }
}
