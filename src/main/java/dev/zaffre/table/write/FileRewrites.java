package dev.zaffre.table.write;

import com.google.common.collect.Lists;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.Manifest;
import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rewrites stored files for one write. A new file has the workers of its last input, or others in place of absent ones. */
public final class FileRewrites {
    /** The {@code outputs} that replace {@code inputs}, or else why there are none. */
    public record Rewrite(
            List<Manifest.Entry> inputs,
            List<Manifest.Entry> outputs,
            @Nullable ZaffreException failure) {
        /** Throws {@code failure}, if there is one. */
        public List<Manifest.Entry> requireOutputs() {
            if (failure != null) {
                throw failure;
            }
            return outputs;
        }

        boolean isUnchanged() {
            return inputs.equals(outputs);
        }
    }

    private final WriteJob job;
    private final WriteServices services;

    public FileRewrites(WriteJob job, WriteServices services) {
        this.job = job;
        this.services = services;
    }

    /** Waits for the restart of a rack that the commit of {@code rewrites} needs. With {@code appendsRows}, every input needs it. */
    public void awaitSecondRack(TableSet tables, Collection<Rewrite> rewrites, boolean appendsRows) {
        List<Manifest.Entry> inputs = rewrites.stream()
                .filter(rewrite -> !rewrite.isUnchanged()
                        && (appendsRows || !rewrite.outputs().isEmpty()))
                .flatMap(rewrite -> rewrite.inputs().stream())
                .toList();
        services.workerCalls().awaitSecondRack(inputs, tables.getState().drainedWorkerIds(), job::checkCancellation);
    }

    /** Rewrites each of {@code files} that has a row for which the filter of {@code removal} is true, without those rows. */
    List<Rewrite> removeRows(TableSet tables, TableVersion table, List<Manifest.Entry> files, PlanNode.Scan removal) {
        DistributedWrite write = createWrite(tables, table, keepAllRows(table).removeRows(removal));
        return runRewrites(Lists.transform(files, List::of), inputs -> {
            List<InputSlice> slices = InputSlice.ofEntries(inputs);
            if (write.hasMatchingRow(slices, removal)) {
                return rewriteInOrder(write, slices.getFirst(), inputs.getFirst());
            }
            job.addCompletedRows(Manifest.countRows(inputs));
            return inputs;
        });
    }

    /** Rewrites {@code files} of {@code table} with the column names and the properties of {@code renamed}. */
    public List<Rewrite> renameColumns(
            TableSet tables, TableVersion table, List<Manifest.Entry> files, Manifest renamed) {
        WriteTarget target = WriteTarget.forExistingTable(
                        table, tables.getState().drainedWorkerIds())
                .withProperties(renamed.properties());
        RowFilter rows = new RowFilter(
                Manifest.listStoredColumns(renamed.schema().columns()),
                keepAllRows(table).readColumns(),
                List.of());
        DistributedWrite write = new DistributedWrite(job, new WriteSteps(target, rows, 0), services);
        return runRewrites(Lists.transform(files, List::of), inputs -> {
            Manifest.Entry input = inputs.getFirst();
            // The partition directories in the input's name would supply the values of a later column with the old
            // name.
            InputSlice slice = new InputSlice.Stored(
                    input.fileId(),
                    target.tableName() + "/part",
                    input.splitRowCounts(),
                    input.lineage(),
                    input.workerIds());
            return rewriteInOrder(write, slice, input);
        });
    }

    /** Merges each of {@code inputGroups} into one file. */
    public List<Rewrite> mergeFiles(TableSet tables, TableVersion table, List<List<Manifest.Entry>> inputGroups) {
        DistributedWrite write = createWrite(tables, table, keepAllRows(table));
        return runRewrites(inputGroups, inputs -> {
            List<Manifest.Entry> outputs = write.writeFile(
                    InputSlice.ofEntries(inputs), inputs.getLast().workerIds(), /* removesRows= */ false);
            return inputs.getLast().distribution().isTail()
                    ? Compaction.markAsTail(outputs, table.getManifest().properties())
                    : outputs;
        });
    }

    /** Sorts each of {@code files} again, with the current rows of the table's cluster_join dimension. It keeps their distributions. */
    public List<Rewrite> sortFiles(TableSet tables, TableVersion table, List<Manifest.Entry> files) {
        return mergeFiles(tables, table, Lists.transform(files, List::of)).stream()
                .map(rewrite -> new Rewrite(
                        rewrite.inputs(),
                        rewrite.outputs().stream()
                                .map(output -> output.withDistribution(
                                        rewrite.inputs().getFirst().distribution()))
                                .toList(),
                        rewrite.failure()))
                .toList();
    }

    /** The output keeps the row order, the workers and the distribution of {@code input}, which {@code slice} reads. */
    private static List<Manifest.Entry> rewriteInOrder(DistributedWrite write, InputSlice slice, Manifest.Entry input) {
        return write.writeFile(List.of(slice), input.workerIds(), /* removesRows= */ true).stream()
                .map(output -> output.withDistribution(input.distribution()))
                .toList();
    }

    private List<Rewrite> runRewrites(
            List<List<Manifest.Entry>> inputGroups, UnaryOperator<List<Manifest.Entry>> rewriteGroup) {
        inputGroups.forEach(inputs -> job.addPendingRows(Manifest.countRows(inputs)));
        return job.runUnits(inputGroups, inputs -> inputs.getLast().workerIds().getFirst(), inputs -> {
            job.checkCancellation();
            try {
                return new Rewrite(inputs, rewriteGroup.apply(inputs), null);
            } catch (ZaffreException e) {
                return new Rewrite(inputs, List.of(), e);
            }
        });
    }

    private DistributedWrite createWrite(TableSet tables, TableVersion table, RowFilter rows) {
        WriteTarget target =
                WriteTarget.forExistingTable(table, tables.getState().drainedWorkerIds());
        return new DistributedWrite(job, new WriteSteps(target, rows, 0), services);
    }

    private static RowFilter keepAllRows(TableVersion table) {
        return RowFilter.keepAllRows(
                Manifest.listStoredColumns(table.getManifest().schema().columns()));
    }
}
