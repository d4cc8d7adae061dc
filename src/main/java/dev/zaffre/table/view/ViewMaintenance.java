package dev.zaffre.table.view;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.catalog.ViewCoverage;
import dev.zaffre.table.coverage.CoverageUnit;
import dev.zaffre.table.metadata.PartSubset;
import dev.zaffre.table.view.ViewReviser.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Covers the rows that commits have left uncovered, merges the states, and aggregates those again whose files are lost. One thread
 * of one coordinator runs it.
 */
public final class ViewMaintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(ViewMaintenance.class);

    /** Rounds for each interval of the compaction. A query pays for uncovered rows, and an idle round costs almost nothing. */
    private static final int ROUND_COUNT_PER_INTERVAL = 5;

    /**
     * The pause after a round is this many times its duration, unless queries must read many uncovered rows. New rows are covered
     * during the pause after merges.
     */
    private static final int IDLE_FACTOR = 3;

    private static final int MAX_TASK_COUNT = 16;
    private static final Duration MAX_BACKOFF = Duration.ofMinutes(1);

    private record Backoff(Duration duration, Stopwatch sinceFailure) {}

    private final TablePins pins;
    private final ReplicaLocations locations;
    private final Supplier<CatalogChange> beginChange;
    private final Supplier<ViewUpdater> createUpdater;
    private final Map<String, Backoff> backoffsByName = new HashMap<>();
    private final Map<String, Map<CoverageUnit, Stopwatch>> lostUnitsByName = new HashMap<>();

    /** The versions that need no work unless a file is lost. */
    private final Set<ViewCoverage> idleViews = Collections.newSetFromMap(new WeakHashMap<>());

    /** A merge or a rebuild that has failed, as a sum that overflows does, must not keep new rows uncovered. */
    private final Cache<Object, Boolean> failedTasks =
            CacheBuilder.newBuilder().expireAfterWrite(MAX_BACKOFF).build();

    public ViewMaintenance(
            TablePins pins,
            ReplicaLocations locations,
            Supplier<CatalogChange> beginChange,
            Supplier<ViewUpdater> createUpdater) {
        this.pins = pins;
        this.locations = locations;
        this.beginChange = beginChange;
        this.createUpdater = createUpdater;
    }

    /** Runs rounds while {@code isResponsible}, until the thread is interrupted. A lost worker has {@code restoreDelay} to return. */
    public void runRounds(Duration compactionInterval, Duration restoreDelay, BooleanSupplier isResponsible) {
        Duration interval = compactionInterval.dividedBy(ROUND_COUNT_PER_INTERVAL);
        long nextRewriteNanos = System.nanoTime();
        try {
            while (true) {
                Thread.sleep(interval);
                Stopwatch stopwatch = Stopwatch.createStarted();
                List<String> names = isResponsible.getAsBoolean()
                        ? pins.getCurrent().listViews().stream()
                                .map(ViewCoverage::getName)
                                .toList()
                        : List.of();
                backoffsByName.keySet().retainAll(names);
                lostUnitsByName.keySet().retainAll(names);
                boolean allowsRewrites = System.nanoTime() - nextRewriteNanos >= 0;
                boolean hasRewritten = false;
                for (String name : names) {
                    hasRewritten |= maintainView(name, allowsRewrites, interval, restoreDelay);
                }
                Duration pause =
                        Comparators.min(MAX_BACKOFF, stopwatch.elapsed().multipliedBy(IDLE_FACTOR));
                if (hasRewritten) {
                    nextRewriteNanos = System.nanoTime() + pause.toNanos();
                } else if (pins.getCurrent().listViews().stream().noneMatch(ViewMaintenance::hasBacklog)) {
                    Thread.sleep(pause.minus(interval));
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether it has merged or rebuilt a unit. */
    private boolean maintainView(String name, boolean allowsRewrites, Duration interval, Duration restoreDelay) {
        Backoff backoff = backoffsByName.get(name);
        if (backoff != null && backoff.sinceFailure.elapsed().compareTo(backoff.duration) < 0) {
            return false;
        }
        Request request = null;
        try {
            request = findRequest(name, allowsRewrites, interval, restoreDelay);
            if (request != null) {
                commitRequest(name, request);
            }
            backoffsByName.remove(name);
        } catch (IOException | RuntimeException e) {
            if (e instanceof ZaffreException failure && failure.getCode() == ErrorCode.WRITE_CONFLICT) {
                return false;
            }
            LOGGER.warn("Cannot maintain the materialized view {} now: {}", name, e.toString());
            if (request != null) {
                Stream.concat(request.discardedUnits().stream(), request.merges().stream())
                        .forEach(task -> failedTasks.put(task, true));
            }
            Duration duration = backoff == null ? interval : backoff.duration.multipliedBy(2);
            backoffsByName.put(name, new Backoff(Comparators.min(duration, MAX_BACKOFF), Stopwatch.createStarted()));
        }
        return request != null && !request.equals(Request.NONE);
    }

    /** Writes the states of each of {@code units} again, in the current order of the view. Any thread may call it. */
    public void rewriteUnits(String viewName, List<CoverageUnit> units) throws IOException {
        commitRequest(
                viewName, new Request(List.of(), units.stream().map(List::of).toList()));
    }

    private void commitRequest(String name, Request request) throws IOException {
        try (CatalogChange change = beginChange.get()) {
            ViewUpdater updater = createUpdater.get();
            updater.requestMaintenance(name, request);
            change.addUpdateExtension(updater);
            change.getReservations().yieldToStatements();
            boolean isCommitted = false;
            while (!isCommitted) {
                isCommitted = change.commitUpdate(
                        new CatalogUpdate(change.readLatestTables().getState()));
            }
        }
    }

    /** Returns null if the view needs no maintenance. */
    private @Nullable Request findRequest(
            String name, boolean allowsRewrites, Duration interval, Duration restoreDelay) {
        try (TableSnapshot snapshot = new TableSnapshot(pins, null)) {
            TableSet tables = snapshot.getTables();
            ViewCoverage view = tables.findView(name);
            if (view == null) {
                return null;
            }
            if (!view.isCurrent()) {
                return Request.NONE;
            }
            if (!allowsRewrites) {
                return view.getPendingFiles().isEmpty() ? null : Request.NONE;
            }
            Set<CoverageUnit> lostUnits = view.findLostUnits(locations::findLostFiles);
            Stream<CoverageUnit> expiredUnits =
                    selectExpiredUnits(view, lostUnits, interval.multipliedBy(ROUND_COUNT_PER_INTERVAL), restoreDelay);
            if (lostUnits.isEmpty() && idleViews.contains(view)) {
                return null;
            }
            UnitPolicy policy =
                    new UnitPolicy(view, tables.getState().workerIds().size());
            List<CoverageUnit> discardedUnits = Stream.concat(expiredUnits, policy.listOversizedUnits().stream())
                    .distinct()
                    .filter(unit -> failedTasks.getIfPresent(unit) == null
                            && !ViewCoverage.hasLostFile(
                                    view.listFactFiles(unit.factFiles()), locations::findLostFiles))
                    .limit(hasBacklog(view) ? 0 : MAX_TASK_COUNT)
                    .toList();
            List<List<CoverageUnit>> merges = policy.selectMerges().stream()
                    .filter(inputs -> failedTasks.getIfPresent(inputs) == null
                            && inputs.stream().noneMatch(lostUnits::contains))
                    .limit(MAX_TASK_COUNT)
                    .toList();
            Request request = new Request(discardedUnits, merges);
            boolean isComplete = !view.hasBrokenUnit()
                    && view.getPendingFiles().isEmpty()
                    && view.listUnusedStateFiles(view.getIntactUnits()).isEmpty();
            if (!isComplete || !request.equals(Request.NONE)) {
                return request;
            }
            if (lostUnits.isEmpty() && failedTasks.asMap().isEmpty()) {
                idleViews.add(view);
            }
            return null;
        }
    }

    /** A file of connected workers is lost once they have had {@code reportDelay} to report it. */
    private Stream<CoverageUnit> selectExpiredUnits(
            ViewCoverage view, Set<CoverageUnit> lostUnits, Duration reportDelay, Duration restoreDelay) {
        Map<CoverageUnit, Stopwatch> lossTimes = lostUnitsByName.computeIfAbsent(view.getName(), _ -> new HashMap<>());
        lossTimes.keySet().retainAll(lostUnits);
        lostUnits.forEach(unit -> lossTimes.computeIfAbsent(unit, _ -> Stopwatch.createStarted()));
        return lossTimes.entrySet().stream()
                .filter(loss -> loss.getValue()
                                .elapsed()
                                .compareTo(
                                        hasAbsentWorker(view.listStateFiles(
                                                        loss.getKey().stateFiles()))
                                                ? restoreDelay
                                                : reportDelay)
                        >= 0)
                .map(Map.Entry::getKey);
    }

    private boolean hasAbsentWorker(List<PartSubset> files) {
        return files.stream()
                .flatMap(subset -> subset.fileIndexes().stream().mapToObj(subset.part()::getWorkerIds))
                .flatMap(List::stream)
                .anyMatch(workerId -> locations.findWorker(workerId) == null);
    }

    private static boolean hasBacklog(ViewCoverage view) {
        return !view.isCurrent()
                || PartSubset.countRows(view.getPendingFiles()) > ViewReviser.getMaxPendingRowCount(view);
    }
}
