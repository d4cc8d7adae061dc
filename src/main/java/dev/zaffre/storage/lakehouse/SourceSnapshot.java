package dev.zaffre.storage.lakehouse;

import dev.zaffre.plan.ExternalFile;
import dev.zaffre.plan.FileFormat;
import dev.zaffre.plan.TableField;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The current version of an Iceberg or Delta table.
 *
 * @param isOwnSnapshot whether an {@code id} is known to be that of a version of this table
 * @param id changes whenever the files do
 * @param partitionColumnNames the columns from which the table derives its partitions
 * @param files lists the data files; it blocks
 */
public record SourceSnapshot(
        SourceIdentity table,
        Predicate<String> isOwnSnapshot,
        String id,
        List<TableField> fields,
        List<String> partitionColumnNames,
        Supplier<List<SnapshotFile>> files) {
    /**
     * One data file, with the format {@link FileFormat.TableFile}.
     *
     * @param addition distinguishes it from the files that the table had earlier at its location
     */
    public record SnapshotFile(ExternalFile file, String addition) {}
}
