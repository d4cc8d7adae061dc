package dev.zaffre.table.write;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.table.metadata.Manifest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores the rows of a query, of which no task may write more than {@code maxTaskByteCount}. Its methods block. */
public record QueryWriter(WriteJob job, WriteServices services, long maxTaskByteCount) {
    QueryWriter(WriteJob job, WriteServices services) {
        this(job, services, Long.MAX_VALUE);
    }

    /**
     * Returns the manifest of the new files. A query may give other rows each time, so it cannot be sampled or cut into units. Its
     * rows are therefore stored as they arrive, and a layout is made from those files.
     */
    public Manifest writeRows(WriteTarget table, List<Column> columns, WritePlan.@Nullable NewRows rows) {
        WriteTarget target = services.placeBuckets(table, job);
        RowFilter allRows = RowFilter.keepAllRows(columns);
        long estimatedRowCount = rows == null ? 0 : rows.query().estimatedRowCount();
        WriteSteps steps = new WriteSteps(
                target.requiresShuffle(estimatedRowCount)
                        ? target.withProperties(target.properties().withClusteringKey(List.of()))
                        : target,
                allRows.enforceConstraints(target),
                estimatedRowCount);
        DistributedWrite write = new DistributedWrite(job, steps, services);
        List<Manifest.Entry> files = rows == null
                ? List.of()
                : write.writeQuery(QueryWritePlanner.planWrite(rows.query(), rows.values(), steps, maxTaskByteCount));
        long rowCount = Manifest.countRows(files);
        DistributedWrite layout = new DistributedWrite(job, new WriteSteps(target, allRows, rowCount), services);
        if (rowCount > 0 && target.requiresShuffle(rowCount)) {
            files = layout.distributeSlices(InputSlice.ofEntries(files));
        } else {
            if (target.joinsDimension(rowCount)) {
                files = ImmutableList.copyOf(Iterables.concat(job.runUnits(
                        files,
                        file -> file.workerIds().getFirst(),
                        file -> layout.writeFile(
                                InputSlice.ofEntries(List.of(file)), file.workerIds(), /* removesRows= */ false))));
            }
            files = target.isNewTable() ? files : Compaction.markAsTail(files, target.properties());
        }
        return write.getEstimates().createManifest(target, Lists.transform(columns, Column::name), files);
    }
}
