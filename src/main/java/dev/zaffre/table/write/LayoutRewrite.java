package dev.zaffre.table.write;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.LeadingKey;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestRevision;
import dev.zaffre.table.metadata.MergeNeighbors;
import dev.zaffre.table.metadata.PartIndex;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.transaction.RevisionCommitter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings stored files of one table into a layout. Each batch is a commit of its own, so its inputs are deleted while the rewrite
 * continues, and a failure keeps the earlier batches. A batch is discarded if another change has replaced one of its inputs. Its
 * methods block. Not thread-safe.
 */
public final class LayoutRewrite {
    private final WriteJob job;
    private final WriteServices services;
    private final RevisionCommitter committer;
    private final Supplier<CatalogChange> beginChange;
    private final TableSet initialTables;
    private final String tableName;
    private final LayoutSweep<Long> sweep;
    private final LongSet queuedFileIds = new LongOpenHashSet();

    /** The layout that the next commit expects. */
    private int storedLayoutId;
    /** The new layout, until the first batch has committed it. */
    private @Nullable TableProperties pendingLayout;

    private boolean hasLostBatch;

    /** {@code table} is one of {@code tables}. {@code layout} is its own, or one with the next layout id. */
    public LayoutRewrite(
            WriteJob job,
            WriteServices services,
            TableCommits commits,
            TableSet tables,
            TableVersion table,
            TableProperties layout) {
        this.job = job;
        this.services = services;
        committer = commits.committer();
        beginChange = commits.beginChange();
        initialTables = tables;
        Manifest manifest = table.getManifest();
        tableName = manifest.schema().name();
        storedLayoutId = manifest.properties().layoutId();
        pendingLayout = layout.layoutId() == storedLayoutId ? null : layout;
        sweep = new LayoutSweep<>(
                layout,
                LeadingKey.of(
                        layout, Manifest.listStoredColumns(manifest.schema().columns())));
    }

    public void addFile(Manifest.Entry file) {
        if (queuedFileIds.add(file.fileId())) {
            sweep.addFile(file.fileId(), file);
            job.addPendingRows(file.countRows());
        }
    }

    /** Adds the files of the current version of the table that {@code selectsFile} accepts. It decodes only their parts. */
    public void addFiles(Predicate<FileDistribution> selectsFile) {
        for (PartIndex part : getTable(services.pins().getCurrent()).getIndex().getParts()) {
            for (int index = 0; index < part.getFileCount(); index++) {
                if (selectsFile.test(part.getDistribution(index)) && !queuedFileIds.contains(part.getFileId(index))) {
                    addFile(part.getEntry(index));
                }
            }
        }
    }

    public boolean isComplete() {
        return sweep.isEmpty() && pendingLayout == null;
    }

    /** Returns false if the batch was discarded. Its remaining inputs are then part of a later one, and each later batch reserves the table's files. */
    public boolean rewriteBatch() throws IOException {
        job.checkCancellation();
        try (CatalogChange change = beginChange.get()) {
            change.addPrecondition(job::checkCancellation);
            change.getReservations().setCancellationCheck(job::checkCancellation);
            if (hasLostBatch) {
                change.getReservations().reserveFiles(Set.of(tableName));
            }
            TableSet tables = change.readLatestTables();
            TableVersion table = getTable(tables);
            WriteTarget target =
                    WriteTarget.forExistingTable(table, tables.getState().drainedWorkerIds());
            target = pendingLayout == null ? target : services.placeBuckets(target.withProperties(pendingLayout), job);
            RowFilter rows = RowFilter.keepAllRows(
                    Manifest.listStoredColumns(table.getManifest().schema().columns()));
            DistributedWrite write = new DistributedWrite(job, new WriteSteps(target, rows, 0), services);
            List<LayoutSweep.Input<Long>> batch = sweep.isEmpty() ? List.of() : sweep.takeBatch(write.getBatchLimits());
            List<Manifest.Entry> inputs = findFiles(table, batch);
            long completedRowCount = job.getProgress().completedRowCount();
            List<Manifest.Entry> outputs = writeFiles(write, target.properties(), inputs);
            services.workerCalls()
                    .awaitSecondRack(inputs, tables.getState().drainedWorkerIds(), job::checkCancellation);
            if (outputs == null || !commitBatch(change, target.properties(), inputs, outputs)) {
                job.addCompletedRows(completedRowCount - job.getProgress().completedRowCount());
                batch.forEach(sweep::addInput);
                hasLostBatch = true;
                return false;
            }
            job.addPendingRows(Manifest.countRows(inputs)
                    - batch.stream().mapToLong(LayoutSweep.Input::rowCount).sum());
            batch.forEach(input -> queuedFileIds.remove(input.value().longValue()));

            storedLayoutId = target.properties().layoutId();
            pendingLayout = null;
            if (!batch.isEmpty() && target.properties().requiresShuffle()) {
                List<Manifest.Entry> finalFiles = sweep.repeatOverlappingFiles(batch, outputs, Manifest.Entry::fileId);
                job.addPendingRows(Manifest.countRows(outputs) - Manifest.countRows(finalFiles));
            }
            return true;
        }
    }

    /** Returns nothing if the write has failed while another change replaced an input, which may have been deleted. */
    private @Nullable List<Manifest.Entry> writeFiles(
            DistributedWrite write, TableProperties layout, List<Manifest.Entry> inputs) {
        try {
            return layout.requiresShuffle()
                    ? write.distributeBatch(InputSlice.ofEntries(inputs))
                    : ImmutableList.copyOf(Iterables.concat(job.runUnits(
                            Compaction.groupSmallFiles(inputs, layout),
                            files -> files.getLast().workerIds().getFirst(),
                            files -> write.writeFile(
                                    InputSlice.ofEntries(files),
                                    files.getLast().workerIds(),
                                    /* removesRows= */ false))));
        } catch (ZaffreException e) {
            job.checkCancellation();
            if (hasAllFiles(getTable(services.pins().getCurrent()), inputs)) {
                throw e;
            }
            return null;
        }
    }

    private boolean commitBatch(
            CatalogChange change, TableProperties layout, List<Manifest.Entry> inputs, List<Manifest.Entry> outputs)
            throws IOException {
        return !committer
                        .commitAppend(change, initialTables, tableName, (tables, latest) -> {
                            ManifestRevision revision =
                                    new ManifestRevision(getTable(tables).getIndex());
                            if (hasAllFiles(latest, inputs)) {
                                if (!inputs.isEmpty()) {
                                    boolean isTail = pendingLayout == null
                                            && inputs.stream()
                                                    .allMatch(file ->
                                                            file.distribution().isTail());
                                    revision.replaceFiles(
                                            inputs,
                                            isTail
                                                    ? MergeNeighbors.of(latest.getIndex())
                                                            .classifyFiles(outputs)
                                                    : outputs);
                                }
                                if (pendingLayout != null) {
                                    // A column may have been added since the layout was parsed.
                                    revision.setProperties(layout.withConstraints(
                                            latest.getManifest().properties().constraints()));
                                }
                            }
                            return revision;
                        })
                        .isEmpty()
                || inputs.isEmpty();
    }

    private TableVersion getTable(TableSet tables) {
        return tables.findTable(tableName)
                .filter(table -> table.getManifest().properties().layoutId() == storedLayoutId)
                .orElseThrow(() -> new ZaffreException(
                        ErrorCode.WRITE_CONFLICT,
                        "Table " + tableName + " was dropped, replaced or given another layout during its rewrite"));
    }

    /** Returns those files of {@code batch} that no other change has replaced. */
    private static List<Manifest.Entry> findFiles(TableVersion table, List<LayoutSweep.Input<Long>> batch) {
        return batch.stream()
                .flatMap(input -> Stream.ofNullable(table.getIndex().findEntry(input.value())))
                .toList();
    }

    private static boolean hasAllFiles(TableVersion table, List<Manifest.Entry> files) {
        return files.stream().allMatch(file -> table.getIndex().findEntry(file.fileId()) != null);
    }
}
