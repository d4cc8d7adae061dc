import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/**
 * Reduces one node's Flight Recorder files to tab-separated rows: one for each attempt, for each second, and for each span of a query.
 * Times are microseconds of the node's monotonic clock. summary.py packs the rows, and report.py joins those of all nodes.
 *
 * <p>Usage: java SpanSummary.java FILE.jfr...
 */
class SpanSummary {
    /** What a node does for an attempt. Where its tasks differ, the first of their states counts. */
    enum State {
        PAUSE, CPU, PREEMPTED, QUEUE, PREPARATION, DISK, BARRIER, STORE, IMAGE, MEMORY, SENDING, CHILDREN, OTHER
    }

    record Interval(State state, long start, long end) {}

    record Slice(String operators, String blocker, long queued, long start, long end, long cpuNanos) {}

    record Work(long earlierNanos, long nanos) {}

    static final class Attempt {
        final List<Interval> intervals = new ArrayList<>();
        final Map<Integer, List<Slice>> slicesByTask = new HashMap<>();
        String parent = "";
        long arrival = Long.MAX_VALUE;
    }

    static final long SECOND = 1_000_000_000;
    static final Set<String> RECEIVERS = Set.of("ExchangeSource", "SortedMerge", "Forward");

    final Map<String, Attempt> attemptsById = new HashMap<>();
    final Map<String, String> names = new HashMap<>();
    final TreeMap<Long, Interval> pausesByEnd = new TreeMap<>();
    final Map<Long, List<Interval>> intervalsBySecond = new TreeMap<>();
    /** When the execution threads computed, and for each start the nanoseconds that they had computed before. */
    final List<Interval> workIntervals = new ArrayList<>();
    final TreeMap<Long, Work> workByStart = new TreeMap<>();
    final StringBuilder output = new StringBuilder();

    void main(String[] arguments) throws IOException {
        for (String file : arguments) {
            readRecording(Path.of(file));
        }
        indexWork();
        attemptsById.forEach(this::summarizeAttempt);
        intervalsBySecond.forEach((second, intervals) ->
                addRow("second", second * SECOND / 1000, formatStates(intervals, second * SECOND, (second + 1) * SECOND)));
        System.out.print(output);
    }

    void readRecording(Path file) throws IOException {
        List<RecordedEvent> pauses = new ArrayList<>();
        long clockOffset = Long.MAX_VALUE;
        try (RecordingFile recording = new RecordingFile(file)) {
            while (recording.hasMoreEvents()) {
                RecordedEvent event = recording.readEvent();
                switch (event.getEventType().getName()) {
                    case "jdk.ExecuteVMOperation" -> pauses.add(event);
                    case "zaffre.Span" -> addSpan(event);
                    case "zaffre.Slice" -> addSlice(event);
                    default -> {}
                }
                if (event.hasField("endNanos")) {
                    clockOffset = Math.min(clockOffset, toNanos(event.getEndTime()) - event.getLong("endNanos"));
                }
            }
        }
        for (RecordedEvent pause : pauses) {
            if (pause.getBoolean("safepoint") && clockOffset != Long.MAX_VALUE) {
                long end = toNanos(pause.getEndTime()) - clockOffset;
                pausesByEnd.put(end, new Interval(State.PAUSE, toNanos(pause.getStartTime()) - clockOffset, end));
            }
        }
    }

    void addSpan(RecordedEvent event) {
        String phase = event.getString("phase");
        long start = event.getLong("startNanos");
        long end = event.getLong("endNanos");
        switch (phase) {
            case "preparation", "creation" -> {
                Attempt attempt = getAttempt(event);
                attempt.arrival = Math.min(attempt.arrival, start);
                attempt.parent += event.getString("detail");
                attempt.intervals.add(new Interval(State.PREPARATION, start, end));
                if (phase.equals("creation")) {
                    workIntervals.add(new Interval(State.CPU, start, end));
                }
            }
            case "barrier", "store" ->
                getAttempt(event).intervals.add(new Interval(State.valueOf(phase.toUpperCase(Locale.ROOT)), start, end));
            default -> addRow("span", start / 1000, phase, event.getString("id"), (end - start) / 1000, event.getString("detail"));
        }
    }

    void addSlice(RecordedEvent event) {
        long start = event.getLong("startNanos");
        workIntervals.add(new Interval(State.CPU, start, start + event.getLong("cpuNanos")));
        getAttempt(event).slicesByTask.computeIfAbsent(event.getInt("taskHash"), _ -> new ArrayList<>()).add(new Slice(
                names.computeIfAbsent(event.getString("operators"), name -> name),
                names.computeIfAbsent(event.getString("blocker"), name -> name),
                event.getLong("queuedNanos"),
                start,
                event.getLong("endNanos"),
                event.getLong("cpuNanos")));
    }

    void indexWork() {
        workIntervals.sort(Comparator.comparingLong(Interval::start));
        long totalNanos = 0;
        long coveredEnd = Long.MIN_VALUE;
        for (Interval interval : workIntervals) {
            long start = Math.max(interval.start(), coveredEnd);
            if (start < interval.end()) {
                workByStart.put(start, new Work(totalNanos, interval.end() - start));
                totalNanos += interval.end() - start;
                coveredEnd = interval.end();
            }
        }
        workIntervals.clear();
    }

    long countWorkNanosBefore(long time) {
        var entry = workByStart.floorEntry(time);
        return entry == null ? 0 : entry.getValue().earlierNanos() + Math.min(entry.getValue().nanos(), time - entry.getKey());
    }

    Attempt getAttempt(RecordedEvent event) {
        return attemptsById.computeIfAbsent(event.getString("id"), _ -> new Attempt());
    }

    void summarizeAttempt(String id, Attempt attempt) {
        long end = attempt.arrival == Long.MAX_VALUE ? Long.MIN_VALUE : attempt.arrival;
        long scanEnd = end;
        long cpuNanos = 0;
        Set<String> pipelines = new TreeSet<>();
        for (List<Slice> slices : attempt.slicesByTask.values()) {
            slices.sort(Comparator.comparingLong(Slice::start));
            Slice last = addTaskIntervals(slices, attempt.intervals::add);
            cpuNanos += slices.stream().mapToLong(Slice::cpuNanos).sum();
            pipelines.add(last.operators());
            end = Math.max(end, last.end());
            if (!RECEIVERS.contains(last.operators().split(" ")[0])) {
                scanEnd = Math.max(scanEnd, last.end());
            }
        }
        if (attempt.intervals.isEmpty()) {
            return;
        }
        long start = attempt.intervals.stream().mapToLong(Interval::start).min().orElseThrow();
        if (end > start) {
            for (Interval pause : pausesByEnd.tailMap(start).values()) {
                if (pause.start() >= end) {
                    break;
                }
                attempt.intervals.add(pause);
            }
        }
        for (Interval interval : attempt.intervals) {
            for (long second = Math.floorDiv(interval.start(), SECOND); second * SECOND < interval.end(); second++) {
                intervalsBySecond.computeIfAbsent(second, _ -> new ArrayList<>()).add(interval);
            }
        }
        // An attempt that began before the recording has no arrival.
        if (attempt.arrival != Long.MAX_VALUE) {
            addRow(
                    "attempt",
                    attempt.arrival / 1000,
                    id,
                    attempt.parent,
                    String.join(", ", pipelines),
                    (scanEnd - attempt.arrival) / 1000,
                    (end - attempt.arrival) / 1000,
                    cpuNanos / 1000,
                    formatStates(attempt.intervals, attempt.arrival, end));
        }
    }

    /** Passes on the states of one task, and returns its last slice that did any work. */
    static Slice addTaskIntervals(List<Slice> slices, Consumer<Interval> intervals) {
        Slice previous = null;
        for (Slice slice : slices) {
            if (previous != null && previous.blocker().isEmpty() && !previous.operators().isEmpty()) {
                break; // A cancellation has left a second entry in the queue.
            }
            if (previous != null) {
                intervals.accept(new Interval(classifyWait(previous.blocker()), previous.end(), slice.queued()));
            }
            long cpuEnd = Math.min(slice.end(), slice.start() + slice.cpuNanos());
            intervals.accept(new Interval(State.QUEUE, slice.queued(), slice.start()));
            intervals.accept(new Interval(State.CPU, slice.start(), cpuEnd));
            intervals.accept(new Interval(State.PREEMPTED, cpuEnd, slice.end()));
            previous = slice;
        }
        return previous;
    }

    /** The waits of a lookup join have spans of their own. */
    static State classifyWait(String blocker) {
        if (RECEIVERS.contains(blocker)) {
            return State.CHILDREN;
        }
        return switch (blocker) {
            case "Output", "Replay", "Export" -> State.SENDING;
            case "Image", "BuildImage" -> State.IMAGE;
            case "Memory" -> State.MEMORY;
            default -> blocker.matches(".*(Scan|FileRead|Aggregate|Sort|Window|PartitionedJoin|TableWrite).*") ? State.DISK : State.OTHER;
        };
    }

    /**
     * Returns the microseconds of each state from {@code start} to {@code end}. Time without any state is omitted. A queued task
     * waits for the core, and not for other tasks, while none of them computes.
     */
    String formatStates(List<Interval> intervals, long start, long end) {
        record Edge(long time, int stateIndex, int change) {}
        List<Edge> edges = intervals.stream()
                .filter(interval -> interval.start() < interval.end())
                .flatMap(interval -> Stream.of(
                        new Edge(Math.clamp(interval.start(), start, end), interval.state().ordinal(), 1),
                        new Edge(Math.clamp(interval.end(), start, end), interval.state().ordinal(), -1)))
                .sorted(Comparator.comparingLong(Edge::time))
                .toList();
        int[] openCounts = new int[State.values().length];
        long[] nanos = new long[openCounts.length];
        long time = start;
        for (Edge edge : edges) {
            for (int index = 0; index < openCounts.length; index++) {
                if (openCounts[index] > 0) {
                    long stateNanos = index == State.QUEUE.ordinal()
                            ? countWorkNanosBefore(edge.time()) - countWorkNanosBefore(time)
                            : edge.time() - time;
                    nanos[index] += stateNanos;
                    nanos[State.PREEMPTED.ordinal()] += edge.time() - time - stateNanos;
                    break;
                }
            }
            openCounts[edge.stateIndex()] += edge.change();
            time = edge.time();
        }
        return Arrays.stream(nanos).mapToObj(value -> Long.toString(value / 1000)).collect(Collectors.joining("\t"));
    }

    void addRow(Object... values) {
        output.append(Stream.of(values).map(String::valueOf).collect(Collectors.joining("\t"))).append('\n');
    }

    static long toNanos(Instant time) {
        return time.getEpochSecond() * SECOND + time.getNano();
    }
}
