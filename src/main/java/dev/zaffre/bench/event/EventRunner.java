package dev.zaffre.bench.event;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import dev.zaffre.bench.event.EventLog.Entry;
import dev.zaffre.bench.history.HistoryClock;
import dev.zaffre.bench.history.Interval;
import dev.zaffre.common.BlockingTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Runs the events of a schedule. Those of one kind wait for each other, and end with the first that fails. */
public record EventRunner(EventSchedule schedule, Map<EventKind, Action> actionsByKind) {
    public static final EventRunner NONE = new EventRunner(EventSchedule.EMPTY, Map.of());

    public interface Action {
        /** Returns when the event is complete. {@code ordinal} is 1 for the first event of its kind. */
        void runEvent(int ordinal) throws IOException, InterruptedException;
    }

    /** The schedule's times count from this call. */
    public CompletableFuture<EventLog> startEvents() {
        long startMs = HistoryClock.getMillis();
        List<CompletableFuture<List<Entry>>> runs = Stream.of(EventKind.values())
                .map(kind -> CompletableFuture.supplyAsync(() -> runEvents(kind, startMs), BlockingTasks::start))
                .toList();
        return CompletableFuture.allOf(runs.toArray(CompletableFuture[]::new))
                .thenApply(_ -> new EventLog(
                        schedule,
                        startMs,
                        runs.stream()
                                .flatMap(run -> run.join().stream())
                                .sorted(comparingLong(entry -> entry.time().startMs()))
                                .toList()));
    }

    private List<Entry> runEvents(EventKind kind, long startMs) {
        List<Entry> entries = new ArrayList<>();
        for (Duration time : schedule.getTimes(kind)) {
            long eventStartMs = Math.max(startMs + time.toMillis(), HistoryClock.getMillis());
            try {
                Thread.sleep(Duration.ofMillis(eventStartMs - HistoryClock.getMillis()));
                requireNonNull(actionsByKind.get(kind)).runEvent(entries.size() + 1);
                entries.add(new Entry(kind, Interval.since(eventStartMs), null));
            } catch (IOException | InterruptedException | RuntimeException e) {
                entries.add(new Entry(kind, Interval.since(eventStartMs), e.toString()));
                break;
            }
        }
        return entries;
    }
}
