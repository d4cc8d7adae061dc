package dev.zaffre.table.load;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.UncheckedExecutionException;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.load.TableAdministration.SyncSummary;
import dev.zaffre.table.metadata.BlobTrie;
import dev.zaffre.table.metadata.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Synchronizes each table that has an interval, on the one coordinator that maintains the tables. Thread-safe. */
public final class SyncScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(SyncScheduler.class);
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(250);

    /** A round visits every table, so the next one starts after at least this many times its duration. */
    private static final int IDLE_FACTOR = 20;

    private static final Duration MAX_ROUND_INTERVAL = Duration.ofSeconds(3);

    /** Runs a step with a synchronizer, in a change of its own that maintains the views. */
    public interface ChangeRunner {
        void runChange(Step step) throws IOException;
    }

    /** One use of a synchronizer. */
    public interface Step {
        void runStep(TableSynchronizer synchronizer, CatalogChange change) throws IOException;
    }

    private record Run(long startNanos, CompletableFuture<?> end) {}

    private final Cache<BlobTrie, Optional<SyncState>> statesByHistory =
            CacheBuilder.newBuilder().weakKeys().build();
    private final LoadServices services;
    private final TablePins pins;
    private final ChangeRunner changes;

    public SyncScheduler(LoadServices services, TablePins pins, ChangeRunner changes) {
        this.services = services;
        this.pins = pins;
        this.changes = changes;
    }

    /** Blocks until its thread is interrupted. */
    public void runRounds(BooleanSupplier isMaintenanceCoordinator) {
        Map<String, Run> runsByTableName = new HashMap<>();
        long roundNanos = 0;
        while (!Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(
                    Math.clamp(IDLE_FACTOR * roundNanos, ROUND_INTERVAL.toNanos(), MAX_ROUND_INTERVAL.toNanos()));
            if (!isMaintenanceCoordinator.getAsBoolean()) {
                continue;
            }
            long startNanos = System.nanoTime();
            Map<String, SyncState> states =
                    Maps.filterValues(readStates(), state -> state.schedule().intervalMillis() > 0);
            roundNanos = System.nanoTime() - startNanos;
            runsByTableName
                    .entrySet()
                    .removeIf(run -> run.getValue().end().isDone() && !states.containsKey(run.getKey()));
            states.forEach((name, state) -> {
                Run last = runsByTableName.get(name);
                long nowNanos = System.nanoTime();
                if (last == null
                        || (last.end().isDone()
                                && Duration.ofNanos(nowNanos - last.startNanos())
                                                .toMillis()
                                        >= state.schedule().intervalMillis())) {
                    runsByTableName.put(
                            name,
                            new Run(
                                    nowNanos,
                                    CompletableFuture.runAsync(
                                            () -> synchronizeTable(name, state), BlockingTasks::start)));
                }
            });
        }
    }

    /** Returns the tables that have an Iceberg or Delta source, in the order of their names. */
    public List<SyncSummary> listSyncs() {
        return readStates().entrySet().stream()
                .map(table -> new SyncSummary(
                        table.getKey(),
                        table.getValue().describeSource(),
                        table.getValue().snapshotId(),
                        table.getValue().schedule().intervalMillis(),
                        table.getValue().schedule().failure()))
                .toList();
    }

    private Map<String, SyncState> readStates() {
        Map<String, SyncState> states = new TreeMap<>();
        for (Manifest table : pins.getCurrent().listManifests()) {
            try {
                statesByHistory
                        .get(table.loadHistory().files(), () -> SyncState.readState(table, services.blobs()))
                        .ifPresent(state -> states.put(table.schema().name(), state));
            } catch (ExecutionException | UncheckedExecutionException e) {
                LOGGER.debug(
                        "Cannot read the load history of table {} now",
                        table.schema().name(),
                        e);
            }
        }
        return states;
    }

    /** While the source is unchanged, it adds nothing to the catalog's log. */
    private void synchronizeTable(String name, SyncState state) {
        try {
            if (state.schedule().failure() != null
                    || TableSynchronizer.isOutdated(services, pins.getCurrent(), name, state)) {
                changes.runChange((synchronizer, change) -> synchronizer.synchronizeTable(name, null, change));
            }
        } catch (IOException | RuntimeException e) {
            String failure = ZaffreException.from(e).getMessage();
            if (!failure.equals(state.schedule().failure())) {
                LOGGER.warn("Cannot synchronize table {}: {}", name, failure);
                recordFailure(name, failure);
            }
        }
    }

    private void recordFailure(String name, String failure) {
        try {
            changes.runChange((synchronizer, change) -> synchronizer.updateSchedule(
                    name,
                    change,
                    schedule -> new SyncState.Schedule(
                            schedule.intervalMillis(), schedule.intervalMillis() > 0 ? failure : null)));
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("Cannot record that failure of table {}: {}", name, e.getMessage());
        }
    }
}
