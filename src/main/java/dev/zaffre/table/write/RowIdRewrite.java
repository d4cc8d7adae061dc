package dev.zaffre.table.write;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.write.EffectQueries;
import dev.zaffre.sql.write.InternalQuery;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.PartIndex;
import dev.zaffre.table.metadata.PartSubset;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Applies the stored {@code effects} of a {@link WritePlan.RowIdChange}. It rewrites each file that loses rows by itself, so the
 * remaining rows keep their position in the layout. Its methods block.
 */
public record RowIdRewrite(
        TableIdentity table,
        ScratchTable effects,
        List<Column> assignedColumns,
        StatementContext context,
        WriteServices services) {
    public record Result(
            List<FileRewrites.Rewrite> rewrites, @Nullable Manifest newRows) {}

    /** The effects remove {@code rowCount} rows of {@code file}, and write a new version of {@code updatedRowCount} of those. */
    private record Removal(Manifest.Entry file, long rowCount, long updatedRowCount) {}

    /** {@code writeRows} stores new rows of the table. */
    public Result applyEffects(Function<WritePlan.NewRows, Manifest> writeRows) {
        long effectCount = effects.getSchema().rowCount();
        if (effectCount == 0) {
            return new Result(List.of(), null);
        }
        List<Removal> removals = context.getJob().runPlan(planQuery(getQueries().countRemovedRows())).stream()
                .map(this::readRemoval)
                .toList();
        List<FileRewrites.Rewrite> rewrites = context.getJob()
                .runUnits(removals, removal -> removal.file().workerIds().getFirst(), this::rewriteFile);
        long newRowCount = effectCount
                - removals.stream()
                        .mapToLong(removal -> removal.rowCount() - removal.updatedRowCount())
                        .sum();
        if (newRowCount == 0) {
            return new Result(rewrites, null);
        }
        Manifest newRows = runQuery(
                removals.stream()
                        .filter(removal -> removal.updatedRowCount() > 0)
                        .map(Removal::file)
                        .toList(),
                getQueries()::selectNewRows,
                query -> writeRows.apply(WritePlan.NewRows.of(query)));
        checkState(
                newRows.schema().rowCount() == newRowCount,
                "The write has stored %s rows; expected %s",
                newRows.schema().rowCount(),
                newRowCount);
        return new Result(rewrites, newRows);
    }

    /** Reads a row of {@link EffectQueries#countRemovedRows}. */
    private Removal readRemoval(List<@Nullable Object> row) {
        if (row.getFirst() == null) {
            throw new ZaffreException(
                    ErrorCode.UNSUPPORTED,
                    "This statement needs a later release than one of the workers runs. Upgrade the workers before the coordinators");
        }
        IntToLongFunction getValue = index -> (Long) requireNonNull(row.get(index));
        if (getValue.applyAsLong(1) != getValue.applyAsLong(2)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_VALUE,
                    "MERGE would change a row of " + RelationName.formatKey(table.name())
                            + " twice, because several source rows match it");
        }
        return new Removal(
                requireNonNull(getVersion().getIndex().findEntry(getValue.applyAsLong(0))),
                getValue.applyAsLong(1),
                getValue.applyAsLong(3));
    }

    private FileRewrites.Rewrite rewriteFile(Removal removal) {
        Manifest.Entry file = removal.file();
        List<Manifest.Entry> inputs = List.of(file);
        if (removal.rowCount() == file.countRows()) {
            return new FileRewrites.Rewrite(inputs, List.of(), null);
        }
        List<Manifest.Entry> outputs = runQuery(
                inputs,
                scope -> getQueries().selectRemainingRows(scope, file.fileId()),
                query -> writeFile(file, query));
        checkState(
                Manifest.countRows(outputs) + removal.rowCount() == file.countRows(),
                "%s rows of %s are removed and %s remain",
                removal.rowCount(),
                file.countRows(),
                Manifest.countRows(outputs));
        return new FileRewrites.Rewrite(inputs, InputSlice.inheritLineage(InputSlice.ofEntries(inputs), outputs), null);
    }

    private List<Manifest.Entry> writeFile(Manifest.Entry input, QueryPlan query) {
        WriteSteps steps = new WriteSteps(createTarget(), RowFilter.keepAllRows(table.columns()), 0);
        QueryPlan write = QueryWritePlanner.planWrite(
                query.moveRootToWorker(), WritePlan.NewRows.of(query).values(), steps, Long.MAX_VALUE);
        UnitRunner runner =
                new UnitRunner(context.getJob(), steps.target(), services, new ColumnEstimates(table.columns()));
        UnitRetries retries = runner.createRetries();
        return retries.runAttempts(() -> runner.storeFiles(
                runner.runPlan(write, _ -> true),
                _ -> input.distribution(),
                written -> Collections.nCopies(written.size(), input.workerIds()),
                retries));
    }

    /** {@code createQuery} receives a scope of the table that has only {@code files}. */
    private <T> T runQuery(
            List<Manifest.Entry> files,
            Function<TableSchema, InternalQuery> createQuery,
            Function<QueryPlan, T> runPlan) {
        List<PartSubset> subsets = new ArrayList<>();
        for (PartIndex part : getVersion().getIndex().getParts()) {
            BitSet indexes = new BitSet();
            files.stream()
                    .mapToInt(file -> part.findFileIndex(file.fileId()))
                    .filter(index -> index >= 0)
                    .forEach(indexes::set);
            if (!indexes.isEmpty()) {
                subsets.add(new PartSubset(part, indexes));
            }
        }
        TableVersion scope = getVersion().createScope(subsets);
        try {
            return runPlan.apply(planQuery(createQuery.apply(scope.getManifest().schema())));
        } finally {
            Reference.reachabilityFence(scope);
        }
    }

    private WriteTarget createTarget() {
        return WriteTarget.forExistingTable(
                getVersion(), effects.tables().getTables().getState().drainedWorkerIds());
    }

    private QueryPlan planQuery(InternalQuery query) {
        return context.planInternalQuery(effects.tables(), query);
    }

    private EffectQueries getQueries() {
        return new EffectQueries(effects.getSchema(), assignedColumns);
    }

    private TableVersion getVersion() {
        return table.resolveIn(effects.tables().getTables());
    }
}
