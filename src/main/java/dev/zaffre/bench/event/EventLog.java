package dev.zaffre.bench.event;

import dev.zaffre.bench.data.DatasetRevision;
import dev.zaffre.bench.history.Interval;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The events that ran in a measured period, which began at the epoch millisecond {@code startMs}. */
public record EventLog(EventSchedule schedule, long startMs, List<Entry> entries) {
    /** An event with an {@code error} may or may not have taken effect. */
    public record Entry(
            EventKind kind, Interval time, @Nullable String error) {}

    /** Returns the revisions that a query may read if it was planned during {@code time}. */
    public List<DatasetRevision> listRevisions(Interval time) {
        return streamAppliedCounts(EventKind.REPLACEMENT, time)
                .boxed()
                .flatMap(version -> streamAppliedCounts(EventKind.APPEND, time)
                        .mapToObj(appendCount -> schedule.createRevision(version, appendCount)))
                .toList();
    }

    private IntStream streamAppliedCounts(EventKind kind, Interval time) {
        List<Entry> started = entries.stream()
                .filter(entry -> entry.kind() == kind && entry.time().startMs() <= time.endMs())
                .toList();
        long confirmedCount = started.stream()
                .filter(entry -> entry.error() == null && entry.time().endMs() < time.startMs())
                .count();
        return IntStream.rangeClosed((int) confirmedCount, started.size());
    }
}
