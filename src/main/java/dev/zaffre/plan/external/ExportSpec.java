package dev.zaffre.plan.external;

import dev.zaffre.columnar.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files to which a {@link dev.zaffre.plan.PlanNode.Export} writes.
 *
 * @param prefix the location of each file starts with it
 * @param csv absent for Parquet; all columns are VARCHAR otherwise
 */
public record ExportSpec(
        String prefix, List<Column> columns, @Nullable CsvOptions csv) {
    public ExportSpec withPrefix(String newPrefix) {
        return new ExportSpec(newPrefix, columns, csv);
    }
}
