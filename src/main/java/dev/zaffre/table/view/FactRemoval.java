package dev.zaffre.table.view;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.Futures;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.view.RemovedRowFilter;
import dev.zaffre.sql.view.RowChange;
import dev.zaffre.sql.view.SourceRows;
import dev.zaffre.table.catalog.ViewCoverage;
import dev.zaffre.table.coverage.CoverageUnit;
import dev.zaffre.table.coverage.FileSet;
import dev.zaffre.table.metadata.PartSubset;
import dev.zaffre.table.view.ViewReviser.Attempt;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * An update replaces the {@code removedFiles} of a unit by {@code addedFiles}, which have some of their rows.
 *
 * @param before the view before the update
 * @param after the same units, checked against the updated tables
 * @param filtersByFileIds shared by the views of the change, so that they compare each set of files once
 */
record FactRemoval(
        ViewCoverage before,
        ViewCoverage after,
        CoverageUnit getUnit,
        List<PartSubset> removedFiles,
        List<PartSubset> addedFiles,
        Map<LongSet, CompletableFuture<RemovedRowFilter>> filtersByFileIds)
        implements UnitChange {
    /** A difference is computed up to twice, and the states are rewritten too. So it must have far fewer rows than the unit. */
    private static final int MIN_SAVING_FACTOR = 3;

    /** Returns the changes of the units that lose a small part of their rows. */
    static List<UnitChange> listChanges(Attempt attempt, ViewCoverage before, ViewCoverage after) {
        Map<Long, Long> originsByFileId = attempt.originsByFileId();
        ListMultimap<Long, PartSubset> filesByOrigin = ArrayListMultimap.create();
        for (PartSubset subset : after.getPendingFiles()) {
            subset.fileIndexes().stream()
                    .filter(index -> originsByFileId.containsKey(subset.part().getFileId(index)))
                    .forEach(index -> {
                        BitSet file = new BitSet();
                        file.set(index);
                        filesByOrigin.put(
                                findFirstOrigin(subset.part().getFileId(index), originsByFileId),
                                new PartSubset(subset.part(), file));
                    });
        }
        Set<CoverageUnit> intactUnits = Set.copyOf(after.getIntactUnits());
        List<UnitChange> changes = new ArrayList<>();
        for (CoverageUnit unit : before.getIntactUnits()) {
            if (!intactUnits.contains(unit) && !unit.hasFailed()) {
                LongSet keptIds = PartSubset.collectFileIds(after.listFactFiles(unit.factFiles()));
                List<PartSubset> removedFiles =
                        PartSubset.selectFiles(before.listFactFiles(unit.factFiles()), id -> !keptIds.contains(id));
                List<PartSubset> addedFiles = PartSubset.streamFileIds(removedFiles)
                        .boxed()
                        .flatMap(id -> filesByOrigin.get(id).stream())
                        .toList();
                FactRemoval removal =
                        new FactRemoval(before, after, unit, removedFiles, addedFiles, attempt.removalFilters());
                if (MIN_SAVING_FACTOR * removal.countAggregatedRows() < PartSubset.countRows(removal.listFactFiles())) {
                    changes.add(removal);
                }
            }
        }
        return changes;
    }

    @Override
    public List<FileSet> getFactSets() {
        return FileSet.replaceIds(
                getUnit.factFiles(),
                PartSubset.streamFileIds(removedFiles).toArray(),
                PartSubset.streamFileIds(addedFiles).toArray());
    }

    @Override
    public List<PartSubset> listFactFiles() {
        return Relations.concatenate(after.listFactFiles(getUnit.factFiles()), addedFiles);
    }

    @Override
    public List<PartSubset> listComparedFiles() {
        return Relations.concatenate(removedFiles, addedFiles);
    }

    @Override
    public RowChange describeDifference(MaintenancePlans plans) {
        TableSchema removed = plans.createScope(before.getFact(), removedFiles);
        TableSchema added = plans.createScope(after.getFact(), addedFiles);
        if (!isFiltered()) {
            return new RowChange(
                    SourceRows.of(after.listSourceTables(removed)),
                    SourceRows.of(after.listSourceTables(added)),
                    /* onlyRemovesRows= */ true);
        }
        RemovedRowFilter filter = Futures.getResult(filtersByFileIds.computeIfAbsent(
                PartSubset.collectFileIds(listComparedFiles()),
                _ -> CompletableFuture.supplyAsync(
                        () -> RemovedRowFilter.compute(
                                removed,
                                added,
                                createRows -> plans.fetchRows(relations -> createRows.apply(relations.columns()))),
                        BlockingTasks::start)));
        return new RowChange(
                filter.selectRows(after.getDefinition(), after.listSourceTables(removed)),
                filter.selectRows(after.getDefinition(), after.listSourceTables(added)),
                /* onlyRemovesRows= */ true);
    }

    @Override
    public SourceRows describeRows(MaintenancePlans plans) {
        return SourceRows.of(after.listSourceTables(plans.createScope(after.getFact(), listFactFiles())));
    }

    private boolean isFiltered() {
        return !addedFiles.isEmpty() && countRemovedRows() <= RemovedRowFilter.MAX_ROW_COUNT;
    }

    private long countRemovedRows() {
        return PartSubset.countRows(removedFiles) - PartSubset.countRows(addedFiles);
    }

    private long countAggregatedRows() {
        return isFiltered() ? countRemovedRows() : PartSubset.countRows(listComparedFiles());
    }

    private static long findFirstOrigin(long fileId, Map<Long, Long> originsByFileId) {
        long originId = fileId;
        for (Long earlierId = fileId; earlierId != null; earlierId = originsByFileId.get(earlierId)) {
            originId = earlierId;
        }
        return originId;
    }
}
