import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/**
 * Prints where the dashboard queries spend their time, from the Flight Recorder files of the nodes and the client of one host.
 * It follows each query's critical path backwards, from a slice to the one that made it runnable.
 *
 * <p>Usage: java QueryTimeline.java EXAMPLE_COUNT FILE.jfr...
 */
class QueryTimeline {
    record Span(String node, long thread, String phase, String id, long start, long end) {}

    record Slice(Span span, int taskHash, boolean isInteractive, long queued, long cpuNanos) {}

    /** {@code phases} has the nanoseconds of each phase on the critical path. */
    record Timeline(Span client, Map<String, Long> phases) {
        long getNanos() {
            return client.end() - client.start();
        }
    }

    final Map<String, List<Span>> spansById = new HashMap<>();
    final Map<String, List<Slice>> slicesById = new HashMap<>();
    final Map<String, TreeMap<Long, String>> attemptIdsByThread = new HashMap<>();
    final Map<String, List<Span>> pausesByNode = new TreeMap<>();

    void main(String[] arguments) throws IOException {
        for (int index = 1; index < arguments.length; index++) {
            readRecording(Path.of(arguments[index]));
        }
        List<Timeline> timelines = new ArrayList<>();
        spansById.values().forEach(spans -> spans.stream()
                .filter(span -> span.phase().matches("D\\d"))
                .forEach(client -> addTimeline(client, timelines)));
        timelines.sort(Comparator.comparingLong(Timeline::getNanos));
        int count = timelines.size();
        printMean("40-60%", timelines.subList(count * 4 / 10, count * 6 / 10));
        printMean("90-98%", timelines.subList(count * 9 / 10, count * 98 / 100));
        printMean("98-100%", timelines.subList(count * 98 / 100, count));
        // The queries of a burst have the same arrival, and usually the same cause.
        Map<Long, Timeline> slowestByArrival = new HashMap<>();
        timelines.forEach(timeline -> slowestByArrival.put(timeline.client().start(), timeline));
        long firstArrival = slowestByArrival.keySet().stream().min(Long::compare).orElseThrow();
        slowestByArrival.values().stream()
                .sorted(Comparator.comparingLong(Timeline::getNanos).reversed())
                .limit(Integer.parseInt(arguments[0]))
                .forEach(timeline -> printMean(
                        "%s at %.2fs".formatted(timeline.client().phase(), (timeline.client().start() - firstArrival) / 1e9),
                        List.of(timeline)));
        printSlices();
    }

    void readRecording(Path file) throws IOException {
        String node = file.getFileName().toString().replace(".jfr", "");
        List<RecordedEvent> pauses = new ArrayList<>();
        long clockOffset = Long.MAX_VALUE;
        try (RecordingFile recording = new RecordingFile(file)) {
            while (recording.hasMoreEvents()) {
                RecordedEvent event = recording.readEvent();
                switch (event.getEventType().getName()) {
                    case "jdk.SafepointBegin", "jdk.ExecuteVMOperation" -> pauses.add(event);
                    case "zaffre.Span" -> {
                        Span span = readSpan(node, event, "phase");
                        clockOffset = Math.min(clockOffset, toNanos(event.getEndTime()) - span.end());
                        spansById.computeIfAbsent(span.id(), _ -> new ArrayList<>()).add(span);
                        if (span.phase().equals("creation")) {
                            recordThread(span);
                        }
                    }
                    case "zaffre.Slice" -> {
                        Span span = readSpan(node, event, "operators");
                        recordThread(span);
                        slicesById.computeIfAbsent(span.id(), _ -> new ArrayList<>()).add(new Slice(
                                span,
                                event.getInt("taskHash"),
                                event.getBoolean("interactive"),
                                event.getLong("queuedNanos"),
                                event.getLong("cpuNanos")));
                    }
                    default -> {}
                }
            }
        }
        List<Span> spans = new ArrayList<>();
        for (RecordedEvent pause : pauses) {
            if (!pause.hasField("safepoint") || pause.getBoolean("safepoint")) {
                spans.add(new Span(
                        node, 0, "", "", toNanos(pause.getStartTime()) - clockOffset, toNanos(pause.getEndTime()) - clockOffset));
            }
        }
        pausesByNode.put(node, spans);
    }

    static Span readSpan(String node, RecordedEvent event, String phaseField) {
        return new Span(
                node,
                event.getThread().getJavaThreadId(),
                event.getString(phaseField),
                event.getString("id"),
                event.getLong("startNanos"),
                event.getLong("endNanos"));
    }

    static long toNanos(Instant time) {
        return time.getEpochSecond() * 1_000_000_000 + time.getNano();
    }

    void recordThread(Span span) {
        attemptIdsByThread.computeIfAbsent(span.node() + span.thread(), _ -> new TreeMap<>()).put(span.start(), span.id());
    }

    Span findSpan(String id, String phase, String node) {
        return spansById.getOrDefault(id, List.of()).stream()
                .filter(span -> span.phase().equals(phase) && (node == null || span.node().equals(node)))
                .findFirst()
                .orElse(null);
    }

    void addTimeline(Span client, List<Timeline> timelines) {
        Span delay = findSpan(client.id(), "client delay", null);
        Span planning = findSpan(client.id(), "planning", null);
        Span query = findSpan(client.id(), "query", null);
        if (delay == null || planning == null || query == null) {
            return;
        }
        // A query ends on a thread that has just created its attempt, or that runs its root task.
        var attempt = attemptIdsByThread.getOrDefault(query.node() + query.thread(), new TreeMap<>()).floorEntry(query.end());
        Span root = attempt == null ? null : findSpan(attempt.getValue(), "creation", query.node());
        if (root == null || !slicesById.containsKey(root.id())) {
            return;
        }
        Timeline timeline = new Timeline(client, new TreeMap<>());
        addPhase(timeline, "client", client.start(), delay.end(), client.node());
        addPhase(timeline, "request", delay.end(), query.start(), client.node(), query.node());
        addPhase(timeline, "planner queue", query.start(), planning.start(), query.node());
        addPhase(timeline, "planning", planning.start(), planning.end(), query.node());
        addPhase(timeline, "launch", planning.end(), root.end(), query.node());
        addSlices(timeline, root, query.end());
        addPhase(timeline, "response", query.end(), client.end(), client.node(), query.node());
        timelines.add(timeline);
    }

    void addSlices(Timeline timeline, Span root, long end) {
        List<Slice> slices = new ArrayList<>(slicesById.get(root.id()));
        String node = root.node();
        long time = end;
        Slice next = null;
        while (true) {
            Slice slice = findPredecessor(slices, next, time);
            if (slice == null) {
                break;
            }
            slices.remove(slice);
            Span span = slice.span();
            long sliceEnd = Math.min(time, span.end());
            boolean isSameTask = next != null && next.taskHash() == slice.taskHash();
            addPhase(timeline, isSameTask && isLookup(slice) ? "lookup" : "hop", sliceEnd, time, node, span.node());
            node = span.node();
            long cpuEnd = Math.min(sliceEnd, span.start() + slice.cpuNanos());
            long unpausedNanos = sliceEnd - span.start() - addPauses(timeline, span.start(), sliceEnd, node);
            long cpuNanos = Math.min(unpausedNanos, cpuEnd - span.start());
            timeline.phases().merge(node.equals(root.node()) ? "root cpu" : "cpu", cpuNanos, Long::sum);
            timeline.phases().merge("preempted", unpausedNanos - cpuNanos, Long::sum);
            addPhase(timeline, "task queue", slice.queued(), span.start(), node);
            time = slice.queued();
            next = slice;
        }
        Span start = findSpan(root.id(), "preparation", node);
        long arrival = start == null ? time : start.start();
        addPhase(timeline, "preparation", arrival, time, node);
        addPhase(timeline, "start hop", root.end(), arrival, root.node(), node);
    }

    static boolean isLookup(Slice slice) {
        return slice.span().phase().contains("Lookup");
    }

    /** Returns the slice that has most probably made {@code next} runnable at {@code time}; null for the first slice of a scan. */
    static Slice findPredecessor(List<Slice> slices, Slice next, long time) {
        boolean hasProducers = next == null || next.span().phase().matches("(Exchange|SortedMerge|Forward).*");
        return slices.stream()
                .filter(slice -> slice.span().start() < time && (hasProducers || slice.taskHash() == next.taskHash()))
                .max(Comparator.comparingLong(slice -> slice.span().end() <= time + 100_000 ? slice.span().end() : slice.span().start()))
                .orElse(null);
    }

    void addPhase(Timeline timeline, String phase, long start, long end, String... nodes) {
        timeline.phases().merge(phase, end - start - addPauses(timeline, start, end, nodes), Long::sum);
    }

    long addPauses(Timeline timeline, long start, long end, String... nodes) {
        long longestNanos = 0;
        for (String node : nodes) {
            longestNanos = Math.max(
                    longestNanos,
                    pausesByNode.get(node).stream()
                            .mapToLong(pause -> Math.max(0, Math.min(end, pause.end()) - Math.max(start, pause.start())))
                            .sum());
        }
        timeline.phases().merge("pause", longestNanos, Long::sum);
        return longestNanos;
    }

    static void printMean(String label, List<Timeline> timelines) {
        Map<String, Double> millisByPhase = new HashMap<>();
        timelines.forEach(timeline -> timeline.phases()
                .forEach((phase, nanos) -> millisByPhase.merge(phase, nanos / 1e6 / timelines.size(), Double::sum)));
        double totalMillis = timelines.stream().mapToLong(Timeline::getNanos).average().orElse(0) / 1e6;
        System.out.printf(
                "%s %.1f: %s%n",
                label,
                totalMillis,
                millisByPhase.entrySet().stream()
                        .filter(entry -> entry.getValue() > totalMillis * (timelines.size() == 1 ? 0.1 : 0.015))
                        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                        .map(entry -> "%s %.1f".formatted(entry.getKey(), entry.getValue()))
                        .collect(Collectors.joining(", ")));
    }

    /** Prints the pipelines whose slices last the longest beyond 12 ms, because no other task gets their thread meanwhile. */
    void printSlices() {
        slicesById.values().stream()
                .flatMap(List::stream)
                .filter(slice -> slice.cpuNanos() > 12_000_000)
                .collect(Collectors.groupingBy(slice -> slice.span().phase(), Collectors.summarizingLong(Slice::cpuNanos)))
                .entrySet()
                .stream()
                .sorted(Comparator.comparingLong(entry -> -entry.getValue().getSum()))
                .limit(4)
                .forEach(entry -> System.out.printf(
                        "%d long slices, mean %.0f, max %.0f ms: %s%n",
                        entry.getValue().getCount(), entry.getValue().getAverage() / 1e6, entry.getValue().getMax() / 1e6, entry.getKey()));
    }
}
