package dev.zaffre.coordinator.history;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.Timers;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.query.Query;
import dev.zaffre.coordinator.query.QueryListener;
import dev.zaffre.coordinator.query.QueryRecord;
import dev.zaffre.table.catalog.CommittedChange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.Stream;

/** The statements and table changes of one coordinator. Its own threads follow the queries and store the records. Thread-safe. */
public final class HistoryStore implements QueryListener, AutoCloseable {
    private static final Duration COLLECTION_INTERVAL = Duration.ofMillis(100);
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(500);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_STATEMENT_LENGTH = 1_000;

    /** An open query, or one whose workers have not reported their work. Only the collector writes it. */
    private static final class TrackedQuery {
        final Query query;
        boolean isCounted;
        boolean hasStoredWork;

        TrackedQuery(Query query) {
            this.query = query;
        }
    }

    private final String coordinatorId;
    private final RecordLog<QueryRecord> queries;
    private final RecordLog<TableChangeRecord> changes;
    private final Queue<TrackedQuery> trackedQueries = new ConcurrentLinkedQueue<>();
    private final ObjDoubleConsumer<String> durations;
    private final Consumer<String> failures;
    private final ScheduledExecutorService collector = createThread("history-collector");
    private final ScheduledExecutorService writer = createThread("history-writer");

    public HistoryStore(String coordinatorId, Path directory, Metrics metrics) {
        this.coordinatorId = coordinatorId;
        queries = new RecordLog<>(directory.resolve("queries.jsonl"), QueryRecord.class, HistoryStore::describeQuery);
        changes = new RecordLog<>(
                directory.resolve("table_changes.jsonl"),
                TableChangeRecord.class,
                change -> new RecordLog.Description(
                        change.changeId(), change.action(), change.statement().length()));
        durations = metrics.registerHistogram(
                "zaffre_query_duration_seconds",
                "The time from the submission of a query until it was spooled or ended.",
                "class",
                List.of("interactive", "batch"));
        failures = metrics.registerLabeledCounter(
                "zaffre_query_failures_total",
                "Statements that failed or were refused.",
                "code",
                Stream.of(ErrorCode.values()).map(ErrorCode::name).toList());
        Timers.scheduleRepeatedly(collector, COLLECTION_INTERVAL, this::collectQueries);
        Timers.scheduleRepeatedly(writer, WRITE_INTERVAL, this::writeFiles);
    }

    @Override
    public void handleAdmission(Query query) {
        trackedQueries.add(new TrackedQuery(query));
    }

    @Override
    public void handleRefusal(User user, String sql, long submitNanos, ZaffreException cause) {
        failures.accept(cause.getCode().name());
        queries.addRecord(QueryRecord.ofRefusal(coordinatorId, user, sql, submitNanos, cause));
    }

    public void recordChange(CommittedChange change) {
        changes.addRecord(new TableChangeRecord(
                UUID.randomUUID().toString(),
                System.currentTimeMillis() * 1000,
                change.author().userName(),
                change.objectName(),
                change.action(),
                UserText.truncateText(change.author().statement(), MAX_STATEMENT_LENGTH),
                change.previousRowCount(),
                change.rowCount(),
                coordinatorId));
    }

    /** Returns the open and the retained queries that {@code user} may see, in no order. */
    public List<QueryRecord> listQueries(User user) {
        // A query is stored before it stops being tracked, so this order misses none.
        Map<String, QueryRecord> recordsById =
                Maps.newHashMap(Maps.uniqueIndex(listOpenQueries(user), QueryRecord::queryId));
        queries.listRecords().stream()
                .filter(record -> record.isVisibleTo(user))
                .forEach(record -> recordsById.putIfAbsent(record.queryId(), record));
        return List.copyOf(recordsById.values());
    }

    List<QueryRecord> listOpenQueries(User user) {
        return trackedQueries.stream()
                .filter(tracked -> user.canAccess(tracked.query.getOwner()))
                .map(tracked -> tracked.query.createRecord(coordinatorId))
                .toList();
    }

    List<TableChangeRecord> listChanges(User user) {
        return changes.listRecords().stream()
                .filter(change -> user.isAdministrator() || user.name().equals(change.userName()))
                .toList();
    }

    /** Stores the queries as they are now. It does not wait for a stalled disk. */
    @Override
    public void close() {
        collector.close();
        trackedQueries.forEach(tracked -> queries.addRecord(tracked.query.createRecord(coordinatorId)));
        writer.execute(this::writeFiles);
        writer.shutdown();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(writer, CLOSE_TIMEOUT);
    }

    private void collectQueries() {
        trackedQueries.removeIf(this::collectQuery);
    }

    /** Returns whether the record of the query is final. */
    private boolean collectQuery(TrackedQuery tracked) {
        Query query = tracked.query;
        boolean isReleased = query.isReleased();
        boolean isFinal = isReleased && query.isClosed();
        if (!query.hasEnded() || (tracked.isCounted && !isFinal && tracked.hasStoredWork == isReleased)) {
            return false;
        }
        QueryRecord record = query.createRecord(coordinatorId);
        queries.addRecord(record);
        if (!tracked.isCounted) {
            durations.accept(query.isInteractive() ? "interactive" : "batch", record.elapsedMs() / 1000);
            if (record.state() == QueryRecord.State.FAILED) {
                failures.accept(String.valueOf(record.errorCode()));
            }
        }
        tracked.isCounted = true;
        tracked.hasStoredWork = isReleased;
        return isFinal;
    }

    private void writeFiles() {
        queries.writeFile();
        changes.writeFile();
    }

    /** Refusals and failures have a tier each, and so has each power of ten of the other queries' milliseconds from 100 to 10,000. */
    private static RecordLog.Description describeQuery(QueryRecord query) {
        boolean hasFailed = query.state() == QueryRecord.State.FAILED || query.state() == QueryRecord.State.REFUSED;
        return new RecordLog.Description(
                query.queryId(),
                hasFailed
                        ? query.state().name()
                        : String.valueOf((int) Math.clamp(Math.log10(query.elapsedMs() + 1), 1, 4)),
                query.sql().length() + String.valueOf(query.errorMessage()).length());
    }

    private static ScheduledExecutorService createThread(String name) {
        return Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
    }
}
