package dev.zaffre.lookup;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.source.LookupSource;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Learns the schemas of the lookup tables in the background, and keeps the last known ones while the store is down. */
public final class LookupCatalog implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LookupCatalog.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final long REFRESH_MILLIS = 2_000;
    private static final long RETRY_MILLIS = 100;

    private final LookupSource source;
    private final ScheduledExecutorService scheduler;
    private final Duration timeout;

    @GuardedBy("this")
    private final Map<Integer, List<TableSchema>> tablesByShard = new TreeMap<>();

    private volatile List<TableSchema> tables = List.of();
    private final Map<Integer, String> failuresByShard = new ConcurrentHashMap<>();
    private volatile boolean isClosed;

    /** Reads the configured store. */
    public LookupCatalog(Transport transport, Configuration configuration) {
        this(LookupSources.createSource(transport, configuration), transport.getScheduler(), configuration);
    }

    public LookupCatalog(LookupSource source, ScheduledExecutorService scheduler, Configuration configuration) {
        timeout = configuration.get(LookupSettings.TIMEOUT);
        this.source = source;
        this.scheduler = scheduler;
        for (int shardIndex = 0; shardIndex < source.getShardCount(); shardIndex++) {
            refreshShard(shardIndex, "");
        }
    }

    /** Returns the known tables. The list is the same object until a table changes. */
    public List<TableSchema> listTables() {
        return tables;
    }

    /** Returns whether a known table has {@code name}, ignoring case. */
    public boolean hasTable(String name) {
        return tables.stream().anyMatch(table -> table.name().equalsIgnoreCase(name));
    }

    /** Returns {@code lookup.timeout}. */
    public Duration getTimeout() {
        return timeout;
    }

    /** Returns whether every shard has answered at least once, which is true at once if there is no store. */
    public synchronized boolean isReady() {
        return tablesByShard.size() == source.getShardCount();
    }

    /** Returns the error of each shard whose last description has failed. */
    public List<String> listFailures() {
        return failuresByShard.values().stream().distinct().toList();
    }

    @Override
    public void close() {
        isClosed = true;
        source.close();
    }

    private void refreshShard(int shardIndex, String previousError) {
        if (isClosed) {
            return;
        }
        var _ = source.describeTables(shardIndex, TIMEOUT).whenComplete((shardTables, failure) -> {
            String error = failure == null ? "" : ZaffreException.from(failure).getMessage();
            failuresByShard.compute(shardIndex, (_, _) -> failure == null ? null : error);
            if (failure == null) {
                updateShard(shardIndex, shardTables);
            } else if (!error.equals(previousError) && !isClosed) {
                LOGGER.warn("Cannot describe the tables of lookup shard {}: {}", shardIndex, error);
            }
            long delayMillis = failure == null || isReady() ? REFRESH_MILLIS : RETRY_MILLIS;
            var _ = scheduler.schedule(() -> refreshShard(shardIndex, error), delayMillis, TimeUnit.MILLISECONDS);
        });
    }

    private synchronized void updateShard(int shardIndex, List<TableSchema> shardTables) {
        List<TableSchema> previous = tablesByShard.put(shardIndex, shardTables);
        if (previous == null || !listVersions(previous).equals(listVersions(shardTables))) {
            Map<String, TableSchema> tablesByName = new LinkedHashMap<>();
            tablesByShard.values().stream()
                    .flatMap(List::stream)
                    .forEach(table -> tablesByName.merge(table.name(), table, LookupCatalog::mergeShards));
            tables = List.copyOf(tablesByName.values());
        }
    }

    private static List<String> listVersions(List<TableSchema> shardTables) {
        return shardTables.stream()
                .map(table -> table.name() + "@" + table.version())
                .toList();
    }

    private static TableSchema mergeShards(TableSchema first, TableSchema second) {
        return new TableSchema(
                first.name(),
                first.version() + "," + second.version(),
                first.columns(),
                first.rowCount() + second.rowCount(),
                first.lookupKey());
    }
}
