package dev.zaffre.table.load;

import com.google.common.hash.Hashing;
import dev.zaffre.storage.external.FileSummary;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.file.Partitions;
import dev.zaffre.transport.codec.Ignorable;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A source file whose content has been read. */
public record DescribedFile(ListedFile file, Content content) {
    /**
     * The size, the hash and the footer's summary of a file.
     *
     * @param hash of the bytes, or for a Parquet object in S3 of its ETag
     * @param summary that of a {@link ListedFile#external} file
     * @param byteHash of a Parquet file outside a table format; for a local file it equals {@code hash}
     */
    public record Content(
            long size,
            String hash,
            long rowCount,
            List<String> columnNames,
            @Nullable FileSummary summary,
            @Ignorable @Nullable String byteHash) {}

    /** Returns the normalized values of the partition directories that no stored column hides, by lower-case column name. */
    Map<String, @Nullable String> getPartitionValues() {
        Map<String, @Nullable String> values = new TreeMap<>();
        Partitions.parseValues(file.name()).forEach((name, value) -> {
            if (ColumnNames.findName(content.columnNames(), name).isEmpty()) {
                values.put(name.toLowerCase(Locale.ROOT), Partitions.normalizeValue(value));
            }
        });
        return values;
    }

    /** Returns a hash that is equal for files with the same content and partition values. */
    long hashRows() {
        return hashRows(content.hash());
    }

    /** Returns the {@link #hashRows()} of a release that identifies the content by {@code contentHash}. */
    long hashRows(String contentHash) {
        return Hashing.sha256()
                .hashUnencodedChars(contentHash + getPartitionValues())
                .asLong();
    }

    public SourceLocation toLocation() {
        return new SourceLocation(
                file.workerId(),
                file.realPath(),
                file.name(),
                content.size(),
                content.hash(),
                content.rowCount(),
                file.external(),
                content.summary());
    }
}
