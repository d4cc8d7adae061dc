package dev.zaffre.bench.profile;

import static java.util.stream.Collectors.joining;

import dev.zaffre.bench.data.Customers;
import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.SkewedDistribution;
import dev.zaffre.bench.history.ProfileRead;
import dev.zaffre.bench.history.Protocol;
import dev.zaffre.bench.history.QueryTrace;
import dev.zaffre.bench.load.RecordingClient;
import dev.zaffre.bench.profile.ProfileStore.Snapshot;
import dev.zaffre.common.BlockingTasks;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Queries the profiles of the busiest customers, which change most often and are in every cache, and records them beside
 * the values that the store had before and after each query.
 */
public final class ProfileReader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProfileReader.class);
    private static final String CLASS_NAME = "profile read";
    private static final int CUSTOMER_COUNT = 500;
    private static final Duration READ_INTERVAL = Duration.ofMillis(200);

    /** One worker looks these keys up. */
    private static final String POINT_QUERY =
            "SELECT customer_id, lifetime_value FROM customer_profile WHERE customer_id IN (%s)";
    /** Many workers do, and some customers have no sale on that date. */
    private static final String JOIN_QUERY = """
            SELECT DISTINCT c.customer_id, c.lifetime_value FROM sales s JOIN customer_profile c ON s.customer_id = c.customer_id
            WHERE s.sale_date = DATE '2026-12-31' AND s.customer_id IN (%s)""";

    private final ProfileStore store;
    private final RecordingClient client;
    private final List<Long> customerIds;
    private final ExecutorService executor = BlockingTasks.createExecutor("profile");
    private volatile boolean isStopped;

    /** It closes {@code store}. */
    public ProfileReader(ProfileStore store, RecordingClient client, Dataset dataset) {
        this.store = store;
        this.client = client;
        SkewedDistribution activity = Customers.createActivity(dataset.spec().customerCount());
        customerIds = IntStream.range(0, Math.min(CUSTOMER_COUNT, dataset.spec().customerCount()))
                .mapToObj(rank -> dataset.customers().getId(activity.getIndex(rank)))
                .toList();
    }

    /** Throws if the store does not answer, so that a wrong address cannot pass for a clean audit. */
    public void startReads() {
        Snapshot first = store.readValues(customerIds);
        for (String template : List.of(POINT_QUERY, JOIN_QUERY)) {
            executor.execute(() -> runReads(template, first));
        }
    }

    /** Returns once the last query has ended. */
    public void stopReads() {
        isStopped = true;
        executor.close();
    }

    @Override
    public void close() {
        stopReads();
        store.close();
    }

    static long parseCents(String text) {
        return new BigDecimal(text)
                .movePointRight(2)
                .setScale(0, RoundingMode.HALF_UP)
                .longValueExact();
    }

    private void runReads(String template, Snapshot first) {
        String sql =
                template.formatted(customerIds.stream().map(String::valueOf).collect(joining(", ")));
        Snapshot previous = first;
        try {
            while (!isStopped) {
                Optional<Snapshot> before = tryReadStore();
                if (before.isPresent()) {
                    runQuery(sql, template.equals(POINT_QUERY), previous, before.get());
                    previous = before.get();
                }
                Thread.sleep(READ_INTERVAL);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void runQuery(String sql, boolean expectsAllRows, Snapshot previous, Snapshot before)
            throws InterruptedException {
        List<List<List<String>>> results = new ArrayList<>();
        QueryTrace trace = client.runStatement(CLASS_NAME, sql, Protocol.HTTP, results::add);
        client.history().accept(trace);
        Optional<Snapshot> after =
                tryReadStore().filter(snapshot -> snapshot.incarnation().equals(before.incarnation()));
        if (results.isEmpty() || after.isEmpty()) {
            return;
        }
        List<ProfileRead.Row> rows = new ArrayList<>();
        Set<Long> missingIds = new HashSet<>(expectsAllRows ? customerIds : List.of());
        for (List<String> row : results.getFirst()) {
            long id = Long.parseLong(row.getFirst());
            missingIds.remove(id);
            rows.add(new ProfileRead.Row(
                    id, getValue(before, id), parseCents(row.getLast()), getValue(after.get(), id)));
        }
        missingIds.forEach(id ->
                rows.add(new ProfileRead.Row(id, getValue(before, id), ProfileRead.ABSENT, getValue(after.get(), id))));
        int changedRowCount = (int) rows.stream()
                .filter(row -> row.before() != getValue(previous, row.customerId()))
                .count();
        rows.removeIf(row -> row.before() == row.seen() && row.seen() == row.after());
        client.history()
                .accept(new ProfileRead(String.valueOf(trace.queryId()), trace.getLifetime(), changedRowCount, rows));
    }

    /** The result is empty while a fault hits the store. */
    private Optional<Snapshot> tryReadStore() {
        try {
            return Optional.of(store.readValues(customerIds));
        } catch (RuntimeException e) {
            LOGGER.debug("Cannot read the profile store", e);
            return Optional.empty();
        }
    }

    private static long getValue(Snapshot snapshot, long customerId) {
        return snapshot.valuesById().getOrDefault(customerId, ProfileRead.ABSENT);
    }
}
