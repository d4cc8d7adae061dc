package dev.zaffre.bench.event;

import dev.zaffre.bench.data.DatasetRevision;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The routine events of a run.
 *
 * @param timesByKind ascending times from the start of the measured period
 * @param changedShare the share of the products that each replacement changes
 */
public record EventSchedule(Map<EventKind, List<Duration>> timesByKind, double changedShare, int appendRowCount) {
    public static final EventSchedule EMPTY = new EventSchedule(Map.of(), 0, 0);

    public List<Duration> getTimes(EventKind kind) {
        return timesByKind.getOrDefault(kind, List.of());
    }

    public boolean hasEvent(EventKind kind) {
        return !getTimes(kind).isEmpty();
    }

    public boolean changesTables() {
        return hasEvent(EventKind.REPLACEMENT) || hasEvent(EventKind.APPEND);
    }

    DatasetRevision createRevision(int productVersion, int appendCount) {
        return new DatasetRevision(changedShare, productVersion, appendRowCount, appendCount);
    }
}
