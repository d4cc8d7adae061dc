package dev.zaffre.table.view;

import static dev.zaffre.table.metadata.PartSubset.collectFileIds;
import static dev.zaffre.table.metadata.PartSubset.selectFiles;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.sql.view.RemovedRowFilter;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.catalog.ViewCoverage;
import dev.zaffre.table.coverage.CoverageUnit;
import dev.zaffre.table.coverage.DimensionFingerprint;
import dev.zaffre.table.coverage.FileSet;
import dev.zaffre.table.coverage.StoredView;
import dev.zaffre.table.coverage.StoredView.DimensionContent;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.ManifestRevision;
import dev.zaffre.table.metadata.ManifestRevision.Rewrite;
import dev.zaffre.table.metadata.PartSubset;
import dev.zaffre.table.view.UnitBuilder.BuiltUnit;
import dev.zaffre.table.write.StateWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives the next version of one view for each attempt of one change to commit. Its methods block. Not thread-safe. */
final class ViewReviser {
    private static final Logger LOGGER = LoggerFactory.getLogger(ViewReviser.class);

    /** Bounds what one failure of the background maintenance discards. */
    private static final int MAX_BACKGROUND_UNIT_COUNT = 16;

    /** Each failure follows the retries of a plan, so the remaining partitions would most likely fail too. */
    private static final int MAX_FAILURE_COUNT = 2;

    /** Why a view is revised. */
    enum Cause {
        /** Every failure fails the statement. */
        CREATION,
        /** A table has changed. A failure leaves rows uncovered. */
        TABLE_CHANGE,
        BACKGROUND
    }

    /**
     * One attempt to commit.
     *
     * @param rewrites those of the fact table
     * @param originsByFileId for each fact file that has the remaining rows of another one, that file
     * @param removalFilters see {@link FactRemoval}
     * @param releaseLocks precedes each plan, so that other changes commit meanwhile
     */
    record Attempt(
            TableSnapshot before,
            TableSnapshot after,
            List<Rewrite> rewrites,
            Map<Long, Long> originsByFileId,
            Map<LongSet, CompletableFuture<RemovedRowFilter>> removalFilters,
            Runnable releaseLocks) {
        /** Returns the view {@code name} of {@code after} as it was before; absent if the update gives it that name. */
        @Nullable
        ViewCoverage findEarlierView(String name) {
            ViewCoverage view = before.getTables().findView(name);
            return view != null && getEntryId(before, name) == getEntryId(after, name) ? view : null;
        }
    }

    /** The work of the background maintenance: {@code discardedUnits} are aggregated again from their fact files. */
    record Request(List<CoverageUnit> discardedUnits, List<List<CoverageUnit>> merges) {
        static final Request NONE = new Request(List.of(), List.of());
    }

    record Revision(long viewId, Manifest states, StoredView view) {}

    private record FingerprintKey(List<Column> columns, List<Long> fileIds) {}

    private final String viewName;
    private final Cause cause;
    private final Request request;
    private final MaintenancePlanner planner;
    private final StateWriter writer;
    private final ViewCounters counters;

    /** A version is drawn for each attempt, so the key has the files. */
    private final Map<FingerprintKey, String> fingerprints = new HashMap<>();

    private @Nullable UnitBuilder builder;
    private @Nullable UnitPatcher patcher;
    private boolean isFirstAttempt = true;
    private final AtomicInteger failureCount = new AtomicInteger();

    ViewReviser(
            String viewName,
            Cause cause,
            Request request,
            MaintenancePlanner planner,
            StateWriter writer,
            ViewCounters counters) {
        this.viewName = viewName;
        this.cause = cause;
        this.request = request;
        this.planner = planner;
        this.writer = writer;
        this.counters = counters;
    }

    /** Returns the rows that a commit may leave uncovered. */
    static long getMaxPendingRowCount(ViewCoverage view) {
        return view.getFact().getManifest().properties().fileRowCount() - 1L;
    }

    /** Returns whether the update is a small append, or does not change the rows that the view reads. */
    boolean isUnaffected(Attempt attempt) {
        ViewCoverage before = attempt.findEarlierView(viewName);
        ViewCoverage after = attempt.after.getTables().findView(viewName);
        if (after == null || before == null || cause != Cause.TABLE_CHANGE) {
            return after == null;
        }
        // The background maintenance rebuilds a view that was invalid already, so that no other change waits for it.
        return !before.isCurrent()
                || failureCount.get() > MAX_FAILURE_COUNT
                || (builder == null
                        && after.isCurrent()
                        && after.getIntactUnits().size()
                                == before.getIntactUnits().size()
                        && PartSubset.countRows(after.getPendingFiles()) - PartSubset.countRows(listBacklog(before))
                                <= getMaxPendingRowCount(after));
    }

    /** Returns null if the view stays as it is. */
    @Nullable
    Revision reviseView(Attempt attempt) {
        ViewCoverage view = requireNonNull(attempt.after.getTables().findView(viewName));
        ViewDefinition definition = view.matchesColumns() ? view.getDefinition() : rebindView(attempt, view);
        if (definition == null) {
            return null;
        }
        try {
            return createRevision(attempt, view, definition);
        } catch (ZaffreException e) {
            if (cause != Cause.TABLE_CHANGE) {
                throw e;
            }
            recordFailure(e, Integer.MAX_VALUE);
            return null;
        } finally {
            isFirstAttempt = false;
        }
    }

    /** An append may widen a column, which must not fail. Only a replacement can remove one. */
    private @Nullable ViewDefinition rebindView(Attempt attempt, ViewCoverage view) {
        try {
            ViewCoverage earlier = requireNonNullElse(attempt.findEarlierView(viewName), view);
            return planner.rebindView(
                    attempt.after,
                    view.getDefinition(),
                    view.getDefinition().getColumnsByTable().keySet().stream()
                            .map(name -> earlier.getTable(name).getManifest().schema())
                            .toList());
        } catch (ZaffreException e) {
            for (String tableName : view.getDefinition().getColumnsByTable().keySet()) {
                if (cause != Cause.CREATION
                        && getEntryId(attempt.before, tableName) != getEntryId(attempt.after, tableName)) {
                    throw new ZaffreException(
                            ErrorCode.UNSUPPORTED,
                            "Cannot replace table %s, because the materialized view %s is not valid for its new columns: %s. Drop the view first; no table was changed"
                                    .formatted(tableName, viewName, e.getMessage()));
                }
            }
            if (cause != Cause.TABLE_CHANGE) {
                throw e;
            }
            return null;
        }
    }

    private Revision createRevision(Attempt attempt, ViewCoverage view, ViewDefinition definition) {
        StoredView stored = view.getStored();
        Map<String, DimensionContent> dimensions = readDimensions(attempt, view, definition);
        Manifest states = view.getStates().getManifest();
        // A replacement of the fact table may change its replica count.
        Manifest replicated = view.getIntactUnits().isEmpty() && attempt.rewrites.isEmpty()
                ? view.getFact().getManifest()
                : states;
        UnitBuilder.Target target = new UnitBuilder.Target(
                getEntryId(attempt.after, viewName),
                definition,
                extractFingerprints(dimensions),
                replicated.replicaCount());
        boolean keepsLayout =
                definition.equals(stored.getDefinition()) && target.replicaCount() == states.replicaCount();
        boolean keepsUnits = keepsLayout
                && target.fingerprintsByDimension().equals(extractFingerprints(stored.getDimensionsByName()));
        UnitBuilder units = selectBuilder(attempt, view, target, keepsLayout);

        List<BuiltUnit> builtUnits = new ArrayList<>();
        List<CoverageUnit> nextUnits = new ArrayList<>();
        if (keepsUnits) {
            nextUnits.addAll(transferCoverage(attempt, view, units, builtUnits));
            nextUnits.removeAll(request.discardedUnits);
            applyMerges(attempt, view, units, nextUnits, builtUnits);
        }
        ViewCoverage before = attempt.findEarlierView(viewName);
        if (cause == Cause.TABLE_CHANGE && keepsLayout && attempt.rewrites.isEmpty()) {
            builtUnits.addAll(patchUnits(attempt, requireNonNull(before), view, keepsUnits));
            nextUnits.addAll(Lists.transform(builtUnits, BuiltUnit::unit));
        }
        ViewCoverage.FactCoverage kept = view.coverFact(nextUnits);
        nextUnits = new ArrayList<>(kept.units());
        List<PartSubset> pendingFiles = kept.pendingFiles();
        if (cause == Cause.TABLE_CHANGE && keepsUnits) {
            LongSet backlogIds = collectFileIds(listBacklog(requireNonNull(before)));
            pendingFiles = selectFiles(pendingFiles, id -> !backlogIds.contains(id));
        }
        for (BuiltUnit built : coverFiles(attempt, attempt.after, view, pendingFiles, units)) {
            builtUnits.add(built);
            nextUnits.add(built.unit());
        }
        ManifestIndex base = keepsLayout ? view.getStates().getIndex() : new ManifestIndex(units.getLayout(), null);
        List<PartSubset> removedFiles = keepsLayout ? view.listUnusedStateFiles(nextUnits) : List.of();
        return new Revision(
                target.viewId(),
                reviseStates(attempt, base, removedFiles, selectUsedStates(builtUnits, nextUnits)),
                new StoredView(definition, stored.getPropertyValues(), dimensions, nextUnits));
    }

    /** {@code before} is current. A unit that loses fact rows while a dimension changes is left to be aggregated again. */
    private List<BuiltUnit> patchUnits(
            Attempt attempt, ViewCoverage before, ViewCoverage after, boolean keepsDimensions) {
        return keepsDimensions
                ? requireNonNull(patcher).removeFactRows(attempt, before, after)
                : requireNonNull(patcher)
                        .changeDimensions(
                                attempt,
                                before,
                                after,
                                extractFingerprints(before.getStored().getDimensionsByName()));
    }

    private Map<String, DimensionContent> readDimensions(
            Attempt attempt, ViewCoverage view, ViewDefinition definition) {
        Map<String, DimensionContent> dimensions = new HashMap<>();
        for (String name : view.listDimensionNames()) {
            if (view.matchesColumns() && view.hasRecordedVersion(name)) {
                dimensions.put(
                        name,
                        requireNonNull(view.getStored().getDimensionsByName().get(name)));
                continue;
            }
            Manifest table = view.getTable(name).getManifest();
            TableSchema schema = table.schema();
            List<Column> columns =
                    List.copyOf(requireNonNull(definition.getColumnsByTable().get(name)));
            List<Long> fileIds = table.parts().stream()
                    .flatMap(part -> Longs.asList(part.files().fileIds()).stream())
                    .toList();
            String fingerprint = fingerprints.computeIfAbsent(new FingerprintKey(columns, fileIds), _ -> {
                attempt.releaseLocks.run();
                return DimensionFingerprint.formatSums(
                        writer.fetchRows(DimensionFingerprint.planSums(schema, columns)));
            });
            dimensions.put(name, new DimensionContent(schema.version(), fingerprint));
        }
        return dimensions;
    }

    /** Discards the units of earlier attempts if they were computed for another {@code target}. */
    private UnitBuilder selectBuilder(
            Attempt attempt, ViewCoverage view, UnitBuilder.Target target, boolean keepsLayout) {
        if (builder == null || !builder.getTarget().equals(target)) {
            TableVersion states = view.getStates();
            Manifest layout = keepsLayout
                    ? states.getManifest()
                    : ViewLayout.createTable(
                            viewName,
                            StoredView.createEmpty(
                                    target.definition(), view.getStored().getPropertyValues()),
                            states.getManifest().properties(),
                            attempt.after.getTables(),
                            writer);
            builder = new UnitBuilder(
                    target, layout, keepsLayout ? states.getAllSplits().size() : 0, planner, writer, counters);
            patcher = new UnitPatcher(builder, planner, writer, counters);
        }
        return builder;
    }

    /** Returns the units after the rewrites of the fact table. It first covers the uncovered inputs, so that no unit breaks. */
    private List<CoverageUnit> transferCoverage(
            Attempt attempt, ViewCoverage view, UnitBuilder units, List<BuiltUnit> builtUnits) {
        ViewCoverage before = attempt.findEarlierView(viewName);
        if (before == null || attempt.rewrites.isEmpty() || !view.isCurrent() || !view.hasBrokenUnit()) {
            return view.getIntactUnits();
        }
        FactPartitions partitions = FactPartitions.of(view);
        LongSet pendingIds = collectFileIds(before.getPendingFiles());
        List<Rewrite> rewrites = attempt.rewrites.stream()
                .filter(rewrite -> CoverageTransfer.isTransferable(rewrite, partitions)
                        && !CoverageTransfer.streamIds(rewrite.inputs()).allMatch(pendingIds::contains))
                .toList();
        LongSet inputIds = LongOpenHashSet.toSet(
                rewrites.stream().flatMapToLong(rewrite -> CoverageTransfer.streamIds(rewrite.inputs())));
        builtUnits.addAll(coverFiles(
                attempt, attempt.before, before, selectFiles(before.getPendingFiles(), inputIds::contains), units));
        List<CoverageUnit> changedUnits = new ArrayList<>(before.getIntactUnits());
        changedUnits.removeAll(Set.copyOf(view.getIntactUnits()));
        changedUnits.addAll(Lists.transform(builtUnits, BuiltUnit::unit));
        return Stream.concat(
                        view.getIntactUnits().stream(), CoverageTransfer.applyRewrites(changedUnits, rewrites).stream())
                .toList();
    }

    private void applyMerges(
            Attempt attempt,
            ViewCoverage view,
            UnitBuilder units,
            List<CoverageUnit> nextUnits,
            List<BuiltUnit> builtUnits) {
        for (List<CoverageUnit> inputs : request.merges) {
            if (isFirstAttempt && nextUnits.containsAll(inputs)) {
                units.mergeUnits(attempt.after, view, inputs);
            }
        }
        for (BuiltUnit merge : units.listMerges()) {
            if (nextUnits.containsAll(merge.inputs())) {
                nextUnits.removeAll(merge.inputs());
                nextUnits.add(merge.unit());
                builtUnits.add(merge);
            }
        }
    }

    /**
     * Returns units for {@code files} of the fact table of {@code view}, which is one of {@code tables}. After a conflict it
     * leaves few new rows uncovered, so that steady appends cannot delay the commit for ever.
     */
    private List<BuiltUnit> coverFiles(
            Attempt attempt, TableSnapshot tables, ViewCoverage view, List<PartSubset> files, UnitBuilder units) {
        LongSet remainingIds = collectFileIds(files);
        List<BuiltUnit> builtUnits = new ArrayList<>(units.claimUnits(remainingIds));
        List<PartSubset> remainingFiles = selectFiles(files, remainingIds::contains);
        if (!isFirstAttempt
                && (cause == Cause.BACKGROUND || PartSubset.countRows(remainingFiles) <= getMaxPendingRowCount(view))) {
            return builtUnits;
        }
        UnitPolicy policy =
                new UnitPolicy(view, tables.getTables().getState().workerIds().size());
        LongSet transientIds = collectTransientIds(attempt, view);
        List<List<PartSubset>> groups =
                new ArrayList<>(policy.groupFiles(selectFiles(remainingFiles, id -> !transientIds.contains(id))));
        groups.addAll(policy.groupFiles(selectFiles(remainingFiles, transientIds::contains)));
        boolean requiresAll = cause == Cause.CREATION || !request.discardedUnits.isEmpty();
        List<List<PartSubset>> selected = requiresAll ? groups : selectGroups(groups);
        long unitFileCount = 1
                + selected.stream().mapToLong(PartSubset::countRows).max().orElse(0)
                        / view.getFact().getManifest().properties().fileRowCount();
        writer.runUnits(
                        selected,
                        selected.stream().mapToLong(PartSubset::countRows).sum(),
                        unitFileCount,
                        group -> buildUnit(attempt, tables, view, group, units, requiresAll))
                .forEach(built -> built.ifPresent(builtUnits::add));
        if (cause == Cause.BACKGROUND && builtUnits.isEmpty() && !groups.isEmpty() && request.merges.isEmpty()) {
            throw new ZaffreException(ErrorCode.DATA_UNAVAILABLE, "No uncovered partition could be aggregated");
        }
        return builtUnits;
    }

    /**
     * Returns the committed fact files that the background may soon compact or cover. That discards the unit of such a file, so a
     * statement puts no other file into it.
     */
    private LongSet collectTransientIds(Attempt attempt, ViewCoverage view) {
        LongSet fileIds = new LongOpenHashSet();
        if (cause != Cause.BACKGROUND && attempt.rewrites.isEmpty()) {
            attempt.before.getTables().findTable(view.getDefinition().getFactTableName()).stream()
                    .flatMap(fact -> fact.getIndex().getParts().stream())
                    .flatMap(part -> part.getCompactionCandidates().stream())
                    .forEach(file -> fileIds.add(file.fileId()));
            ViewCoverage before = attempt.findEarlierView(viewName);
            if (before != null) {
                fileIds.addAll(collectFileIds(before.getPendingFiles()));
            }
        }
        return fileIds;
    }

    /** Returns nothing after a tolerated failure. Several calls run at once. */
    private Optional<BuiltUnit> buildUnit(
            Attempt attempt,
            TableSnapshot tables,
            ViewCoverage view,
            List<PartSubset> files,
            UnitBuilder units,
            boolean isRequired) {
        if (failureCount.get() >= MAX_FAILURE_COUNT) {
            return Optional.empty();
        }
        attempt.releaseLocks.run();
        try {
            return Optional.of(units.aggregateFiles(tables, view.getFact(), files, cause != Cause.CREATION));
        } catch (ZaffreException e) {
            if (isRequired) {
                throw e;
            }
            recordFailure(e, MAX_FAILURE_COUNT);
            return Optional.empty();
        }
    }

    /** Leaves out the groups that would wait for absent workers. The background starts with the last ones, which most queries read. */
    private List<List<PartSubset>> selectGroups(List<List<PartSubset>> groups) {
        List<List<PartSubset>> available = groups.stream()
                .filter(group -> !ViewCoverage.hasLostFile(group, writer::findLostFiles))
                .toList();
        return cause == Cause.BACKGROUND
                ? available.subList(Math.max(0, available.size() - MAX_BACKGROUND_UNIT_COUNT), available.size())
                : available;
    }

    /** Units that fail together count up to {@code maxCount}, so that the others still commit. */
    private void recordFailure(ZaffreException failure, int maxCount) {
        writer.checkCancellation();
        LOGGER.warn("Rows of the materialized view {} stay uncovered for now: {}", viewName, failure.getMessage());
        failureCount.updateAndGet(count -> count < maxCount ? count + 1 : count);
    }

    private Manifest reviseStates(
            Attempt attempt, ManifestIndex base, List<PartSubset> removedFiles, List<Manifest> addedStates) {
        ManifestIndex states = base;
        if (!removedFiles.isEmpty()) {
            ManifestRevision revision = new ManifestRevision(states);
            removedFiles.forEach(subset -> subset.fileIndexes().stream()
                    .forEach(
                            index -> revision.replaceFiles(List.of(subset.part().getEntry(index)), List.of())));
            states = new ManifestIndex(revision.createManifest(), states);
        }
        Set<String> drainedIds = attempt.after.getTables().getState().drainedWorkerIds();
        for (Manifest files : addedStates) {
            ManifestRevision revision = new ManifestRevision(states);
            revision.appendFiles(files);
            revision.reassignNewFiles((_, entries) -> writer.evacuateFiles(entries, drainedIds));
            states = new ManifestIndex(revision.createManifest(), states);
        }
        return states.getManifest();
    }

    /** A unit that was built for a transfer may have lost a fact file in the same update. */
    private static List<Manifest> selectUsedStates(List<BuiltUnit> builtUnits, List<CoverageUnit> nextUnits) {
        List<FileSet> usedSets =
                nextUnits.stream().flatMap(unit -> unit.stateFiles().stream()).toList();
        return builtUnits.stream()
                .flatMap(built -> Stream.ofNullable(built.states()))
                .filter(states -> {
                    long fileId = states.parts().getFirst().files().fileIds()[0];
                    return usedSets.stream().anyMatch(set -> set.contains(fileId));
                })
                .toList();
    }

    /** Returns the uncovered files if they are far more than a commit leaves, as after a failure. */
    private static List<PartSubset> listBacklog(ViewCoverage view) {
        return PartSubset.countRows(view.getPendingFiles()) > 2 * getMaxPendingRowCount(view)
                ? view.getPendingFiles()
                : List.of();
    }

    private static Map<String, String> extractFingerprints(Map<String, DimensionContent> dimensions) {
        return Map.copyOf(Maps.transformValues(dimensions, DimensionContent::fingerprint));
    }

    private static long getEntryId(TableSnapshot tables, String tableName) {
        return requireNonNull(tables.getTables().getState().findEntry(EntryKind.TABLE, tableName))
                .id();
    }
}
