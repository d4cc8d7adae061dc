package dev.zaffre.table.view;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.catalog.ViewCoverage;
import dev.zaffre.table.coverage.CoverageUnit;
import dev.zaffre.table.coverage.FileSet;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.PartSubset;
import dev.zaffre.table.write.StateWriter;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Runs the plans that maintain one view in one change of the catalog, for one definition and one content of its dimensions. It
 * keeps their files, so that after a conflicting commit only new fact files are aggregated. Its methods block. Thread-safe.
 */
final class UnitBuilder {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnitBuilder.class);

    /** A unit whose {@code states} are stored but not committed. A merge replaces its {@code inputs}. */
    record BuiltUnit(CoverageUnit unit, @Nullable Manifest states, List<CoverageUnit> inputs) {}

    /** All that the states depend on, apart from the fact files. */
    record Target(
            long viewId, ViewDefinition definition, Map<String, String> fingerprintsByDimension, int replicaCount) {}

    private final Target target;
    private final Manifest layout;
    private final MaintenancePlanner planner;
    private final StateWriter writer;
    private final ViewCounters counters;
    private final List<BuiltUnit> units = new CopyOnWriteArrayList<>();
    private final AtomicLong splitCount;

    /** New files get the columns and properties of {@code layout}, a table with {@code splitCount} splits. */
    UnitBuilder(
            Target target,
            Manifest layout,
            long splitCount,
            MaintenancePlanner planner,
            StateWriter writer,
            ViewCounters counters) {
        this.counters = counters;
        this.target = target;
        this.layout = layout;
        this.splitCount = new AtomicLong(splitCount);
        this.planner = planner;
        this.writer = writer;
    }

    /** Returns whether {@code failure} is caused by the rows, so that the same plan would fail again. */
    static boolean isCausedByRows(ZaffreException failure) {
        return List.of(ErrorCode.ARITHMETIC_ERROR, ErrorCode.INVALID_VALUE, ErrorCode.UNSUPPORTED)
                .contains(failure.getCode());
    }

    Target getTarget() {
        return target;
    }

    Manifest getLayout() {
        return layout;
    }

    /** Returns the aggregated units that have only files of {@code fileIds}, and removes their files from it. */
    List<BuiltUnit> claimUnits(LongSet fileIds) {
        List<BuiltUnit> claimed = new ArrayList<>();
        for (BuiltUnit built : units.reversed()) {
            if (built.inputs.isEmpty()
                    && FileSet.streamIds(built.unit.factFiles()).allMatch(fileIds::contains)) {
                FileSet.streamIds(built.unit.factFiles()).forEach(fileIds::remove);
                claimed.addFirst(built);
            }
        }
        return claimed;
    }

    List<BuiltUnit> listMerges() {
        return units.stream().filter(built -> !built.inputs.isEmpty()).toList();
    }

    /** Aggregates {@code files} of {@code fact}, which is one of {@code tables}. */
    BuiltUnit aggregateFiles(
            TableSnapshot tables, TableVersion fact, List<PartSubset> files, boolean toleratesFailingRows) {
        List<FileSet> factFiles =
                FileSet.partitionIds(PartSubset.streamFileIds(files).toArray());
        try {
            Manifest states = aggregateScope(
                    tables, fact, files, files, scope -> planner.planStates(tables, target.definition, scope));
            counters.aggregatedRows().add(PartSubset.countRows(files));
            return addUnit(factFiles, states, List.of());
        } catch (ZaffreException e) {
            if (!toleratesFailingRows || !isCausedByRows(e)) {
                throw e;
            }
            LOGGER.warn(
                    "The materialized view {} leaves {} rows uncovered, because its query fails on them: {}",
                    layout.schema().name(),
                    PartSubset.countRows(files),
                    e.getMessage());
            return addUnit(
                    new BuiltUnit(new CoverageUnit(factFiles, List.of(), CoverageUnit.Status.FAILED), null, List.of()));
        }
    }

    /** Merges the intact {@code inputs} of {@code view}, which is one of {@code tables}. */
    void mergeUnits(TableSnapshot tables, ViewCoverage view, List<CoverageUnit> inputs) {
        CoverageUnit union = CoverageUnit.combineUnits(inputs);
        List<PartSubset> files = view.listStateFiles(
                inputs.stream().flatMap(input -> input.stateFiles().stream()).toList());
        Manifest states = aggregateScope(
                tables,
                view.getStates(),
                files,
                view.listFactFiles(inputs.stream()
                        .flatMap(input -> input.factFiles().stream())
                        .toList()),
                scope -> planner.planMerge(tables, target.definition, scope));
        addUnit(union.factFiles(), states, inputs);
    }

    /**
     * Stores the result of {@code plan}, which reads about {@code inputRowCount} rows, for a unit of {@code factFiles}. Returns nothing
     * if it is empty.
     */
    @Nullable
    Manifest writeStates(TableSnapshot tables, QueryPlan plan, List<PartSubset> factFiles, long inputRowCount) {
        List<Column> columns = target.definition.listStoredColumns();
        if (!plan.getRoot().root().getOutputTypes().equals(Lists.transform(columns, Column::type))) {
            throw new ZaffreException(
                    ErrorCode.INTERNAL_ERROR,
                    "The plan of a view has the columns " + plan.columns() + ", expected " + columns);
        }
        boolean isTail = factFiles.stream()
                .allMatch(subset -> subset.fileIndexes().stream()
                        .allMatch(index -> subset.part().getDistribution(index).isTail()));
        Manifest states = writer.writeStates(
                layout,
                splitCount.get(),
                plan,
                isTail,
                inputRowCount,
                tables.getTables().getState().drainedWorkerIds());
        splitCount.addAndGet(states.entries().stream()
                .mapToInt(file -> file.splitRowCounts().size())
                .sum());
        return states.parts().isEmpty() ? null : states;
    }

    static long[] listFileIds(@Nullable Manifest states) {
        return states == null
                ? new long[0]
                : CoverageTransfer.streamIds(states.entries()).toArray();
    }

    /** Aggregates {@code files} of {@code table} for a unit of {@code factFiles}. */
    private @Nullable Manifest aggregateScope(
            TableSnapshot tables,
            TableVersion table,
            List<PartSubset> files,
            List<PartSubset> factFiles,
            Function<TableSchema, QueryPlan> planScope) {
        TableVersion scope = table.createScope(files);
        try {
            Stopwatch stopwatch = Stopwatch.createStarted();
            TableSchema input = scope.getManifest().schema();
            Manifest states = writeStates(tables, planScope.apply(input), factFiles, input.rowCount());
            LOGGER.atLevel(
                            input.rowCount() < table.getManifest().properties().fileRowCount()
                                    ? Level.DEBUG
                                    : Level.INFO)
                    .log(
                            "Aggregated {} rows of {} into {} rows of the view {} in {}",
                            input.rowCount(),
                            input.name(),
                            states == null ? 0 : states.schema().rowCount(),
                            layout.schema().name(),
                            stopwatch);
            return states;
        } finally {
            Reference.reachabilityFence(scope);
        }
    }

    private BuiltUnit addUnit(List<FileSet> factFiles, @Nullable Manifest states, List<CoverageUnit> inputs) {
        return addUnit(new BuiltUnit(
                new CoverageUnit(factFiles, FileSet.partitionIds(listFileIds(states)), CoverageUnit.Status.MERGED),
                states,
                inputs));
    }

    private BuiltUnit addUnit(BuiltUnit unit) {
        units.add(unit);
        return unit;
    }
}
