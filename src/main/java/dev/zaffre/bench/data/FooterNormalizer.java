package dev.zaffre.bench.data;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Comparator;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** Sorts the encoding lists of a Parquet footer, which the writer emits in an order that differs between processes. */
final class FooterNormalizer {
    /** The footer's length and the magic number. */
    private static final int TRAILER_SIZE = 8;

    private FooterNormalizer() {}

    static void sortEncodings(Path path) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(file.length() - TRAILER_SIZE);
            byte[] footer = new byte[Integer.reverseBytes(file.readInt())];
            long footerOffset = file.length() - TRAILER_SIZE - footer.length;
            file.seek(footerOffset);
            file.readFully(footer);

            FileMetaData metadata = Util.readFileMetaData(new ByteArrayInputStream(footer));
            for (RowGroup rowGroup : requireNonNull(metadata.getRow_groups())) {
                for (ColumnChunk chunk : requireNonNull(rowGroup.getColumns())) {
                    ColumnMetaData column = requireNonNull(chunk.getMeta_data());
                    requireNonNull(column.getEncodings()).sort(Comparator.naturalOrder());
                    requireNonNull(column.getEncoding_stats())
                            .sort(Comparator.comparing(PageEncodingStats::getPage_type)
                                    .thenComparing(PageEncodingStats::getEncoding));
                }
            }

            // Reordering does not change the footer's length.
            ByteArrayOutputStream sortedFooter = new ByteArrayOutputStream(footer.length);
            Util.writeFileMetaData(metadata, sortedFooter);
            file.seek(footerOffset);
            file.write(sortedFooter.toByteArray());
        }
    }
}
