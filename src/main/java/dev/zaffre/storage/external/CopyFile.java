package dev.zaffre.storage.external;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.StoredObject;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.FileFormat;
import dev.zaffre.storage.conversion.SourceSplit;
import dev.zaffre.storage.conversion.SplitStream;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.postgres.CopyDecoder;
import dev.zaffre.storage.postgres.CopyOptions;
import dev.zaffre.storage.postgres.PostgresException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Reads a whole file in COPY's text or binary format, in which only a pass from the start finds the rows. Not thread-safe. */
public final class CopyFile implements SplitStream {
    /** A row has at least one byte, and a field up to 17 bytes in memory. */
    private static final int BLOCK_SIZE = 256 << 10;

    private final StoredObject object;
    private final CopyDecoder decoder;
    private final InputStream input;
    private boolean hasEnded;

    /** Its splits have the columns of {@link #listColumns}. */
    CopyFile(StoredObject object, FileFormat.Copy format, RangeReader reader) throws IOException {
        this.object = object;
        decoder = createDecoder(format);
        InputStream stored = reader.openRange(object, 0, object.size());
        try {
            input = CsvText.decompress(object, stored);
        } catch (IOException | RuntimeException e) {
            stored.close();
            throw e;
        }
    }

    /** Returns the targets of {@code format} with the types in which they are read. The load converts those to the table's. */
    public static List<Column> listColumns(FileFormat.Copy format) {
        return Streams.zip(
                        format.targets().stream().map(Column::name),
                        createDecoder(format).listTypes().stream(),
                        Column::new)
                .toList();
    }

    static FileSummary describeFile(StoredObject object, FileFormat.Copy format, RangeReader reader)
            throws IOException {
        AtomicLong rowCount = new AtomicLong();
        try (CopyFile file = new CopyFile(object, format, reader)) {
            file.forEachBatch(batch -> rowCount.addAndGet(batch.rowCount()));
        }
        List<Column> columns = listColumns(format);
        return new FileSummary(
                object,
                ContentHash.compute(object.toString()),
                new FileSummary.StoredColumns(List.copyOf(Lists.transform(columns, Column::name)), columns, Map.of()),
                List.of(new FileSummary.Part(rowCount.get(), 0, 1)),
                List.of(),
                null);
    }

    @Override
    public @Nullable SourceSplit readNextSplit(MemoryContext memory) throws IOException {
        if (hasEnded) {
            return null;
        }
        List<VectorBuilder> columns = decoder.listTypes().stream()
                .map(type -> new VectorBuilder(type, memory))
                .toList();
        byte[] block = input.readNBytes(BLOCK_SIZE);
        hasEnded = block.length < BLOCK_SIZE;
        try {
            decoder.decodeBytes(block, columns);
            if (hasEnded) {
                decoder.finishInput(columns);
            }
        } catch (PostgresException e) {
            throw e.toZaffreException();
        }
        return new DecodedSplit(
                columns.getFirst().getRowCount(),
                columns.stream().map(VectorBuilder::build).toList());
    }

    @Override
    public void close() {
        try {
            input.close();
        } catch (IOException e) {
            throw DataFile.createReadError(object.location(), e);
        }
    }

    private static CopyDecoder createDecoder(FileFormat.Copy format) {
        try {
            return requireNonNull(
                    CopyOptions.from(format.options(), /* isInput= */ true).createDecoder(format.targets()));
        } catch (PostgresException e) {
            throw e.toZaffreException();
        }
    }

    private record DecodedSplit(int getRowCount, List<Vector> columns) implements SourceSplit {
        @Override
        public int getColumnCount() {
            return columns.size();
        }

        @Override
        public long estimateDecodedSize() {
            return 0;
        }

        @Override
        public Vector decodeColumn(int columnIndex, int firstRow, int rowCount, MemoryContext memory) {
            return columns.get(columnIndex).slice(firstRow, rowCount);
        }
    }
}
