package dev.zaffre.bench.report;

import dev.zaffre.client.FetchRequest;
import dev.zaffre.client.JsonRowsDecoder;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the file counts and the uncovered rows on a thread of its own, until it is closed. */
public final class TableSampler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TableSampler.class);
    private static final String FILE_COUNTS =
            "SELECT table_name, file_count FROM system.tables WHERE schema_name = 'public'";
    private static final int MAX_TABLE_COUNT = 1000;

    private final ZaffreClient client;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();

    /**
     * The tables at a time of the System.nanoTime clock.
     *
     * @param uncoveredRowCount the most fact rows that any view does not cover
     * @param fileCounts by table or view
     */
    public record Sample(long nanos, long uncoveredRowCount, Map<String, Long> fileCounts) {}

    public TableSampler(ZaffreClient client, Duration interval) {
        this.client = client;
        var _ = executor.scheduleAtFixedRate(this::takeSample, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
    }

    public List<Sample> getSamples() {
        return List.copyOf(samples);
    }

    @Override
    public void close() {
        executor.close();
    }

    private void takeSample() {
        long nanos = System.nanoTime();
        try (Query query = client.submit(QueryRequest.withFirstPage(FILE_COUNTS, MAX_TABLE_COUNT))) {
            Map<String, Long> fileCounts = new TreeMap<>();
            query.fetchPage(FetchRequest.of(0, MAX_TABLE_COUNT), new JsonRowsDecoder())
                    .content()
                    .forEach(row ->
                            fileCounts.put(row.path(0).asText(), row.path(1).asLong()));
            double uncoveredRowCount = MetricsSnapshot.fetchGauges(query.getCoordinatorUrl())
                    .getOrDefault("zaffre_view_uncovered_rows", 0.0);
            samples.add(new Sample(nanos, (long) uncoveredRowCount, fileCounts));
        } catch (IOException | ZaffreException e) {
            LOG.warn("The report omits a sample of the tables: {}", e.toString());
        }
    }
}
