package dev.zaffre.storage.lakehouse;

import dev.zaffre.plan.external.ExternalFile;
import dev.zaffre.plan.external.TableField;
import java.util.List;
import java.util.function.Supplier;

/**
 * The current version of an Iceberg or Delta table.
 *
 * @param id changes whenever the files do
 * @param partitionColumnNames the columns from which the table derives its partitions
 * @param files lists the data files, each with the format {@link FileFormat.TableFile}; it blocks
 */
public record SourceSnapshot(
        String id, List<TableField> fields, List<String> partitionColumnNames, Supplier<List<ExternalFile>> files) {}
