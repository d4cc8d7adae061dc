package dev.zaffre.storage.external;

import com.google.common.collect.Interner;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.StoredObject;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.parquet.ChunkStatistics;
import dev.zaffre.transport.codec.Ignorable;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a load must know about an external file before it plans the conversion.
 *
 * @param object the version that was read
 * @param contentHash is equal for two files only if their contents are
 * @param parts the units by which the file is divided among tasks
 * @param bounds those of the columns that the request has named
 * @param csv present for a CSV file
 * @param byteHash see {@link DataFile#hashBytes}; present for a Parquet file outside a table format if the request asks for it
 */
public record FileSummary(
        StoredObject object,
        String contentHash,
        StoredColumns schema,
        List<Part> parts,
        List<ChunkStatistics> bounds,
        @Nullable CsvSummary csv,
        @Ignorable @Nullable String byteHash) {
    public FileSummary(
            StoredObject object,
            String contentHash,
            StoredColumns schema,
            List<Part> parts,
            List<ChunkStatistics> bounds,
            @Nullable CsvSummary csv) {
        this(object, contentHash, schema, parts, bounds, csv, null);
    }

    /**
     * The columns in the file itself.
     *
     * @param names also those that {@code columns} lacks, because their type is unsupported or still to be inferred
     * @param durationUnits by name, the unit of each column that was written from an Arrow duration
     */
    public record StoredColumns(List<String> names, List<Column> columns, Map<String, String> durationUnits) {}

    /** A row group, or records of a CSV file from {@code startOffset} and {@code firstLine} on. Deleted rows do not count. */
    public record Part(long rowCount, long startOffset, long firstLine) {}

    public long countRows() {
        return parts.stream().mapToLong(Part::rowCount).sum();
    }

    FileSummary withByteHash(String newByteHash) {
        return new FileSummary(object, contentHash, schema, parts, bounds, csv, newByteHash);
    }

    /** Returns an equal summary, which shares its schema with those of other files. */
    public FileSummary internSchema(Interner<StoredColumns> schemas) {
        return new FileSummary(object, contentHash, schemas.intern(schema), parts, bounds, csv, byteHash);
    }
}
