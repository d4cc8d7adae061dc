package dev.zaffre.plan.external;

import dev.zaffre.columnar.Column;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The files to which a {@link dev.zaffre.plan.PlanNode.Export} writes.
 *
 * @param prefix the location of each file starts with it
 * @param columns all VARCHAR for the formats csv and text
 * @param csv present for the format csv
 * @param copyOptions those of {@code COPY}, for the formats text and binary
 */
public record ExportSpec(
        String prefix,
        List<Column> columns,
        @Nullable CsvOptions csv,
        @Nullable Map<String, String> copyOptions) {
    public ExportSpec withPrefix(String newPrefix) {
        return new ExportSpec(newPrefix, columns, csv, copyOptions);
    }
}
