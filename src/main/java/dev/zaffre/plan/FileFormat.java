package dev.zaffre.plan;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.external.CsvLayout;
import dev.zaffre.plan.external.CsvNotation;
import dev.zaffre.plan.external.CsvOptions;
import java.util.List;
import java.util.Map;

/** How the bytes of an {@link ExternalFile} become rows. */
public sealed interface FileFormat {
    /** A Parquet file whose columns are found by name. */
    record Parquet() implements FileFormat {}

    /**
     * A Parquet file of an Iceberg or Delta table.
     *
     * @param constants by column name, the partition values, which hide those in the file
     */
    record TableFile(List<TableField> fields, Map<String, Literal> constants, List<Deletion> deletions)
            implements FileFormat {}

    /**
     * A CSV file whose layout is still to be inferred.
     *
     * @param tableColumnNames those of the table that it is appended to
     */
    record Csv(CsvOptions options, List<String> tableColumnNames) implements FileFormat {}

    /**
     * Whole records of a CSV file. The offsets count the bytes of its text as UTF-8.
     *
     * @param notations the notation of each field of a record
     * @param isStrict see {@link CsvOptions}
     */
    record CsvRange(
            CsvLayout layout,
            List<CsvNotation> notations,
            long startOffset,
            long endOffset,
            long firstLine,
            boolean isStrict)
            implements FileFormat {}

    /** A file in the text or binary format of PostgreSQL's COPY, with the {@code options} of that statement. */
    record Copy(Map<String, String> options, List<Column> targets) implements FileFormat {}
}
