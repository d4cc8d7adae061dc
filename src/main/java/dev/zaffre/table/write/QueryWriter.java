package dev.zaffre.table.write;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.table.metadata.Manifest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores the result of a query. Its methods block. */
record QueryWriter(WriteJob job, WriteServices services) {
    /**
     * A query may give other rows each time, so it cannot be sampled or cut into units. Its rows are therefore stored as they
     * arrive, and a layout is made from those files.
     */
    Manifest writeRows(WriteTarget target, List<Column> columns, WritePlan.@Nullable NewRows rows) {
        RowFilter allRows = RowFilter.keepAllRows(columns);
        WriteSteps steps = new WriteSteps(
                target,
                allRows.enforceConstraints(target),
                rows == null ? 0 : rows.query().estimatedRowCount());
        DistributedWrite write = new DistributedWrite(job, steps, services);
        List<Manifest.Entry> files = rows == null
                ? List.of()
                : write.writeQuery(QueryWritePlanner.planWrite(rows.query(), rows.values(), steps));
        long rowCount = Manifest.countRows(files);
        if (rowCount > 0 && target.requiresShuffle(rowCount)) {
            files = new DistributedWrite(job, new WriteSteps(target, allRows, rowCount), services)
                    .distributeSlices(InputSlice.ofEntries(files));
        } else if (!target.isNewTable()) {
            files = Compaction.markAsTail(files, target.properties());
        }
        return write.getEstimates().createManifest(target, Lists.transform(columns, Column::name), files);
    }
}
