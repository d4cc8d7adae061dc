package dev.zaffre.bench.data;

import io.trino.parquet.writer.ParquetSchemaConverter;
import io.trino.parquet.writer.ParquetWriter;
import io.trino.parquet.writer.ParquetWriterOptions;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.CompressionCodec;

/** One Parquet file of a generated table: the rows of {@code ranges}, in that order. */
public record GeneratedFile(GeneratedTable table, String name, List<RowRange> ranges, int rowGroupRowCount) {
    /** The writer tries a dictionary on a column's first page, so small pages waste less time on unique values. */
    private static final int PAGE_ROW_COUNT = 8192;

    /** Writes the file under a temporary name first, so that an interrupted run leaves no truncated Parquet file. */
    public long write(Path dataDirectory) throws IOException {
        Path tableDirectory = Files.createDirectories(dataDirectory.resolve(table.name()));
        Path temporaryFile = tableDirectory.resolve("." + name + ".tmp");
        try (OutputStream output = Files.newOutputStream(temporaryFile);
                ParquetWriter writer = createWriter(output)) {
            long writtenRowCount = 0;
            for (RowRange range : ranges) {
                long row = range.start();
                while (row < range.end()) {
                    // The writer ends a row group only between pages.
                    long rowsLeftInGroup = rowGroupRowCount - writtenRowCount % rowGroupRowCount;
                    int rowCount = (int) Math.min(PAGE_ROW_COUNT, Math.min(rowsLeftInGroup, range.end() - row));
                    writer.write(createPage(row, rowCount));
                    row += rowCount;
                    writtenRowCount += rowCount;
                }
            }
        }
        FooterNormalizer.sortEncodings(temporaryFile);
        Path file = tableDirectory.resolve(name + ".parquet");
        return Files.size(Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE));
    }

    private Page createPage(long firstRow, int rowCount) {
        return new Page(table.columns().stream()
                .map(column -> column.createBlock(firstRow, rowCount))
                .toArray(Block[]::new));
    }

    private ParquetWriter createWriter(OutputStream output) {
        ParquetSchemaConverter schema = new ParquetSchemaConverter(
                table.columns().stream().map(GeneratedColumn::type).toList(),
                table.columns().stream().map(GeneratedColumn::name).toList(),
                /* useLegacyDecimalEncoding= */ false,
                /* useInt96TimestampEncoding= */ false);
        return new ParquetWriter(
                output,
                schema.getMessageType(),
                schema.getPrimitiveTypes(),
                ParquetWriterOptions.builder()
                        .setMaxRowGroupRowCount(rowGroupRowCount)
                        .setMaxPageValueCount(PAGE_ROW_COUNT)
                        .build(),
                CompressionCodec.SNAPPY,
                "zaffre",
                Optional.empty(),
                Optional.empty());
    }
}
