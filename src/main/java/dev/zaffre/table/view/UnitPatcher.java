package dev.zaffre.table.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.view.ChangedGroups;
import dev.zaffre.sql.view.PatchRelations;
import dev.zaffre.sql.view.RowChange;
import dev.zaffre.sql.view.SourceRows;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.catalog.ViewCoverage;
import dev.zaffre.table.coverage.CoverageUnit;
import dev.zaffre.table.coverage.FileSet;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.PartSubset;
import dev.zaffre.table.view.UnitBuilder.BuiltUnit;
import dev.zaffre.table.view.ViewReviser.Attempt;
import dev.zaffre.table.write.StateWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the units of one view up to date with an update, and rewrites only the state files of the changed groups. A unit that it does
 * not return must be aggregated again. It keeps its results for later attempts to commit. Its methods block. Not thread-safe.
 */
final class UnitPatcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnitPatcher.class);

    /** Each failure follows the retries of a plan, so the remaining units would most likely fail too. */
    private static final int MAX_FAILURE_COUNT = 2;

    private record PatchKey(CoverageUnit unit, List<FileSet> factFiles) {}

    private final UnitBuilder builder;
    private final ViewDefinition definition;
    private final MaintenancePlanner planner;
    private final StateWriter writer;
    private final ViewCounters counters;
    private final Map<PatchKey, Optional<BuiltUnit>> patches = new ConcurrentHashMap<>();
    private final Map<Map<String, String>, Expression> conditionsByEarlierFingerprints = new HashMap<>();
    private final AtomicInteger failureCount = new AtomicInteger();

    UnitPatcher(UnitBuilder builder, MaintenancePlanner planner, StateWriter writer, ViewCounters counters) {
        this.builder = builder;
        definition = builder.getTarget().definition();
        this.planner = planner;
        this.writer = writer;
        this.counters = counters;
    }

    /** Returns the files that the bounds and the buckets of {@code tables} leave for {@code scan}. */
    static LongSet findCandidateFiles(TableSnapshot tables, PlanNode.Scan scan) {
        LongSet fileIds = new LongOpenHashSet();
        tables.listSplits(scan).forEach(split -> fileIds.add(split.fileId()));
        return fileIds;
    }

    /** Returns successors of the units that lose fact rows. {@code before} and {@code after} have the same dimensions. */
    List<BuiltUnit> removeFactRows(Attempt attempt, ViewCoverage before, ViewCoverage after) {
        return patchUnits(attempt, after, FactRemoval.listChanges(attempt, before, after));
    }

    /** Returns successors of the units that keep their fact files. The units of {@code before} are for {@code earlierFingerprints}. */
    List<BuiltUnit> changeDimensions(
            Attempt attempt, ViewCoverage before, ViewCoverage after, Map<String, String> earlierFingerprints) {
        Expression condition = conditionsByEarlierFingerprints.computeIfAbsent(
                earlierFingerprints, _ -> findCondition(attempt, before, after, earlierFingerprints));
        LongSet candidateIds = DimensionChange.findCandidateFiles(attempt.after(), after, condition);
        List<DimensionChange.OtherView> otherViews = attempt.after().getTables().listViews().stream()
                .filter(other -> other.isCurrent() && other.getFact().equals(after.getFact()))
                .map(other -> new DimensionChange.OtherView(other, listReadableUnits(other)))
                .toList();
        List<BuiltUnit> units = new ArrayList<>();
        List<UnitChange> changes = new ArrayList<>();
        for (CoverageUnit unit : listReadableUnits(after)) {
            if (FileSet.streamIds(unit.factFiles()).anyMatch(candidateIds::contains)) {
                changes.add(new DimensionChange(before, after, unit, condition, otherViews));
            } else {
                units.add(new BuiltUnit(unit, null, List.of()));
            }
        }
        units.addAll(patchUnits(attempt, after, changes));
        return units;
    }

    private Expression findCondition(
            Attempt attempt, ViewCoverage before, ViewCoverage after, Map<String, String> earlierFingerprints) {
        Set<String> changedNames = Maps.difference(
                        earlierFingerprints, builder.getTarget().fingerprintsByDimension())
                .entriesDiffering()
                .keySet();
        attempt.releaseLocks().run();
        try (MaintenancePlans plans = new MaintenancePlans(attempt.after(), definition, planner, writer)) {
            return DimensionChange.findCondition(before, after, changedNames, plans);
        } catch (ZaffreException e) {
            recordFailure(after, e);
            return Scalars.TRUE;
        }
    }

    private List<CoverageUnit> listReadableUnits(ViewCoverage view) {
        Set<CoverageUnit> lostUnits = view.findLostUnits(writer::findLostFiles);
        return view.getIntactUnits().stream()
                .filter(unit -> !unit.hasFailed() && !lostUnits.contains(unit))
                .toList();
    }

    private List<BuiltUnit> patchUnits(Attempt attempt, ViewCoverage view, List<UnitChange> changes) {
        long unitFileCount = changes.stream()
                .mapToLong(change -> PartSubset.countFiles(change.listComparedFiles()))
                .reduce(1, Math::max);
        return writer.runUnits(changes, 0, unitFileCount, change -> patchUnitOnce(attempt, view, change)).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** Several calls run at once. */
    private Optional<BuiltUnit> patchUnitOnce(Attempt attempt, ViewCoverage view, UnitChange change) {
        PatchKey key = new PatchKey(change.getUnit(), change.getFactSets());
        if (!patches.containsKey(key)) {
            patches.put(key, Optional.ofNullable(tryPatchUnit(attempt, view, change)));
        }
        return requireNonNull(patches.get(key));
    }

    private @Nullable BuiltUnit tryPatchUnit(Attempt attempt, ViewCoverage view, UnitChange change) {
        if (failureCount.get() >= MAX_FAILURE_COUNT
                || ViewCoverage.hasLostFile(view.listStateFiles(change.getUnit().stateFiles()), writer::findLostFiles)
                || ViewCoverage.hasLostFile(change.listComparedFiles(), writer::findLostFiles)) {
            return null;
        }
        attempt.releaseLocks().run();
        try (MaintenancePlans plans = new MaintenancePlans(attempt.after(), definition, planner, writer)) {
            BuiltUnit patched = patchUnit(attempt.after(), view, change, plans);
            counters.patchedUnits().add(patched == null ? 0 : 1);
            return patched;
        } catch (ZaffreException e) {
            recordFailure(view, e);
            return null;
        }
    }

    private @Nullable BuiltUnit patchUnit(
            TableSnapshot tables, ViewCoverage view, UnitChange change, MaintenancePlans plans) {
        List<PartSubset> allFiles = view.listStateFiles(change.getUnit().stateFiles());
        TableSchema allStates = plans.createScope(view.getStates(), allFiles);
        RowChange difference = change.describeDifference(plans);
        ChangedGroups groups = difference == null
                ? null
                : ChangedGroups.collect(
                        definition, plans.fetchRows(relations -> relations.listChangedGroups(difference)));
        boolean isSubtractable = PatchRelations.isSubtractable(definition);
        if (groups != null) {
            LongSet candidateIds = findStateFiles(tables, allStates, groups);
            List<PartSubset> files = PartSubset.selectFiles(allFiles, candidateIds::contains);
            TableSchema states = plans.createScope(view.getStates(), files);
            QueryPlan plan = groups.rows().isEmpty()
                    ? null
                    : plans.createPlan(relations -> isSubtractable
                            ? relations.addDifference(states, groups)
                            : relations.recomputeGroups(states, groups, change.describeRows(plans)));
            return replaceStates(tables, change, files, plan);
        }
        if (difference != null && isSubtractable) {
            return replaceStates(
                    tables,
                    change,
                    allFiles,
                    plans.createPlan(relations -> relations.addDifference(allStates, difference)));
        }
        SourceRows rows = change.describeRows(plans);
        QueryPlan plan = plans.createPlan(relations -> relations.computeStates(rows));
        return rows.finerViews().stream()
                        .anyMatch(finer -> plan.collectTableNames().contains(finer.name()))
                ? replaceStates(tables, change, allFiles, plan)
                : null;
    }

    private LongSet findStateFiles(TableSnapshot tables, TableSchema states, ChangedGroups groups) {
        List<Column> keys =
                definition.listStoredColumns().subList(0, definition.keys().size());
        LongSet fileIds = new LongOpenHashSet();
        for (Expression filter : groups.alternatives()) {
            fileIds.addAll(findCandidateFiles(
                    tables, new PlanNode.Scan(states.name(), states.version(), keys, filter, List.of())));
        }
        return fileIds;
    }

    /** Returns the changed unit, with the result of {@code plan} in place of its state files {@code replacedFiles}. */
    private BuiltUnit replaceStates(
            TableSnapshot tables, UnitChange change, List<PartSubset> replacedFiles, @Nullable QueryPlan plan) {
        Manifest states = plan == null ? null : builder.writeStates(tables, plan, change.listFactFiles(), 0);
        List<FileSet> stateFiles = FileSet.replaceIds(
                change.getUnit().stateFiles(),
                PartSubset.streamFileIds(replacedFiles).toArray(),
                UnitBuilder.listFileIds(states));
        return new BuiltUnit(
                new CoverageUnit(
                        change.getFactSets(), stateFiles, change.getUnit().status()),
                states,
                List.of());
    }

    private void recordFailure(ViewCoverage view, ZaffreException failure) {
        writer.checkCancellation();
        if (!UnitBuilder.isCausedByRows(failure)) {
            LOGGER.warn(
                    "Aggregating a unit of the materialized view {} again, because its difference has failed: {}",
                    view.getName(),
                    failure.getMessage());
            counters.failedPatches().increment();
            failureCount.incrementAndGet();
        }
    }
}
