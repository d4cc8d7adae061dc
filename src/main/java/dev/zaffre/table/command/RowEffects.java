package dev.zaffre.table.command;

import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.RelationName;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.transaction.Operation;
import dev.zaffre.table.write.FileChange;
import dev.zaffre.table.write.PreparedWrite;
import dev.zaffre.table.write.TableIdentity;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stored result of an UPDATE, a MERGE or a joined DELETE, which has changed {@code rowCount} rows. It is valid while the files of
 * {@code decided} in which {@code filter} may be true, and all of {@code readTables}, are unchanged.
 *
 * @param decided the version of the table of {@code change} whose rows the statement has decided
 */
record RowEffects(
        FileChange change,
        Manifest decided,
        PlanNode.@Nullable Scan filter,
        Map<TableIdentity, Manifest> readTables,
        long rowCount)
        implements Operation {
    private static final int MAX_REMAINING_FILE_COUNT = 64;

    @Override
    public void applyTo(TableSet latest, CatalogUpdate update) throws IOException {
        change.table().requireSameRows(decided, latest, update, filter);
        requireSameSources(latest, update);
        change.applyTo(latest, update);
    }

    @Override
    public long estimateHeapBytes() {
        return filter == null ? 0 : Operation.estimatePlanBytes(filter);
    }

    /** Returns whether it would take about as long as a small statement to get the effects on {@code latest}. */
    boolean isNearlyComplete(TableSet latest) {
        List<Manifest.Entry> files = requireNonNullElseGet(
                findUndecidedFiles(latest),
                () -> TableIdentity.streamFiles(decided, filter).toList());
        return files.size() <= MAX_REMAINING_FILE_COUNT
                && Manifest.countRows(files) <= decided.properties().fileRowCount();
    }

    /** Returns the effects of an incremental statement on {@code latest}, or null if it must be repeated. {@code writer} produced these. */
    @Nullable
    RowEffects complete(TableSet latest, RowWriter writer) {
        List<Manifest.Entry> files = findUndecidedFiles(latest);
        if (files == null) {
            return null;
        }
        Manifest table = change.table().resolveIn(latest).getManifest();
        if (files.isEmpty()) {
            return new RowEffects(change, table, filter, readTables, rowCount);
        }
        RowEffects added = writer.decideFiles(table, files);
        FileChange both = new FileChange(
                change.table(),
                ImmutableList.copyOf(Iterables.concat(change.rewrites(), added.change.rewrites())),
                ImmutableList.copyOf(Iterables.concat(change.appended(), added.change.appended())),
                change.committer(),
                change.quota());
        return new RowEffects(both, table, filter, readTables, rowCount + added.rowCount);
    }

    /** Returns the files of {@code latest} whose rows remain to be decided, or null if a change has invalidated these effects. */
    private @Nullable List<Manifest.Entry> findUndecidedFiles(TableSet latest) {
        TableVersion table;
        try {
            table = change.table().resolveIn(latest);
            requireSameSources(latest, new CatalogUpdate(latest.getState()));
        } catch (ZaffreException e) {
            if (e.getCode() != ErrorCode.WRITE_CONFLICT) {
                throw e;
            }
            return null;
        }
        boolean hasInputs = change.rewrites().stream()
                .allMatch(rewrite ->
                        table.getIndex().findEntry(rewrite.inputs().getFirst().fileId()) != null);
        if (!hasInputs || !change.table().hasSameColumns(table.getManifest())) {
            return null;
        }
        Set<Long> decidedIds = TableIdentity.listFileIds(decided, filter);
        return TableIdentity.streamFiles(table.getManifest(), filter)
                .filter(file -> !decidedIds.contains(file.fileId()))
                .toList();
    }

    /**
     * A statement that {@code isOnlyStatement} of its transaction, and changes nothing that another session can read, takes effect
     * when it reads its sources. So their later changes are no conflict.
     */
    PreparedWrite toWrite(boolean isOnlyStatement) {
        String tableName = change.table().name();
        boolean isPrivate = isOnlyStatement
                && (rowCount == 0 || RelationName.parseKey(tableName).isTemporary());
        return new PreparedWrite(
                isPrivate ? new RowEffects(change, decided, filter, Map.of(), rowCount) : this,
                tableName,
                this::rowCount);
    }

    private void requireSameSources(TableSet latest, CatalogUpdate update) {
        readTables.forEach((read, manifest) -> {
            read.requireSameRows(manifest, latest, update, null);
            update.markAsSource(read.name());
        });
    }
}
