package dev.zaffre.bench.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import dev.zaffre.common.BlockingTasks;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The counters of every node that answered, at one moment on the System.nanoTime clock. */
public record MetricsSnapshot(long nanos, Map<String, Map<String, Double>> countersByNode) {
    private static final Logger LOG = LoggerFactory.getLogger(MetricsSnapshot.class);
    private static final Pattern COUNTER = Pattern.compile("^(\\w+_total) ([-+.\\dEe]+)$", Pattern.MULTILINE);
    private static final Pattern GAUGE = Pattern.compile("^(zaffre_\\w+(?<!_total)) ([-+.\\dEe]+)$", Pattern.MULTILINE);
    private static final int TIMEOUT_MILLIS = 15_000;

    public static MetricsSnapshot scrape(Map<String, URI> urlsByNode) {
        long nanos = System.nanoTime();
        Map<String, Map<String, Double>> countersByNode = new ConcurrentHashMap<>();
        Queue<String> failures = new ConcurrentLinkedQueue<>();
        try (ExecutorService executor = BlockingTasks.createExecutor("metrics")) {
            urlsByNode.forEach((nodeId, url) -> executor.execute(() -> {
                try {
                    countersByNode.put(nodeId, parseCounters(fetchText(url)));
                } catch (IOException e) {
                    failures.add(nodeId + ": " + e);
                }
            }));
        }
        if (!failures.isEmpty()) {
            LOG.warn("The report omits the metrics of {} nodes, such as {}", failures.size(), failures.peek());
        }
        return new MetricsSnapshot(nanos, countersByNode);
    }

    /** Returns the increase of each counter since {@code earlier}, for the nodes that are in both snapshots. */
    Map<String, Map<String, Double>> computeIncreases(MetricsSnapshot earlier) {
        Map<String, Map<String, Double>> increasesByNode = new HashMap<>();
        countersByNode.forEach((nodeId, values) -> {
            Map<String, Double> oldValues = earlier.countersByNode.get(nodeId);
            if (oldValues != null) {
                Map<String, Double> increases = new HashMap<>(values);
                // A counter that fell belongs to a node that restarted.
                oldValues.forEach((name, oldValue) ->
                        increases.computeIfPresent(name, (_, value) -> value < oldValue ? value : value - oldValue));
                increasesByNode.put(nodeId, increases);
            }
        });
        return increasesByNode;
    }

    /** Returns the current values of a node's gauges. */
    public static Map<String, Double> fetchGauges(URI nodeUrl) throws IOException {
        return parseValues(GAUGE.matcher(fetchText(nodeUrl)));
    }

    static Map<String, Double> parseCounters(String text) {
        return parseValues(COUNTER.matcher(text));
    }

    private static Map<String, Double> parseValues(Matcher matcher) {
        return matcher.results().collect(toMap(match -> match.group(1), match -> Double.parseDouble(match.group(2))));
    }

    private static String fetchText(URI nodeUrl) throws IOException {
        URLConnection connection = nodeUrl.resolve("/metrics").toURL().openConnection();
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        try (InputStream body = connection.getInputStream()) {
            return new String(body.readAllBytes(), UTF_8);
        }
    }
}
