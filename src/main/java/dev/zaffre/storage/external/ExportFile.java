package dev.zaffre.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Vector;
import dev.zaffre.plan.external.CsvOptions;
import dev.zaffre.plan.external.ExportSpec;
import dev.zaffre.storage.object.ObjectStores;
import dev.zaffre.storage.object.PendingUpload;
import dev.zaffre.storage.object.S3Upload;
import dev.zaffre.storage.parquet.ParquetOutput;
import dev.zaffre.storage.postgres.CopyFileWriter;
import dev.zaffre.storage.postgres.CopyOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One file of an export. Encoding never blocks: it collects the bytes, which {@link #uploadBytes} then sends. Not thread-safe. */
public final class ExportFile implements AutoCloseable {
    /** An uploaded file. */
    public record Result(PendingUpload upload, long rowCount) {}

    /** Encodes batches to {@link #pendingBytes}. */
    private interface Encoder {
        /** {@code batch} is absent after the last one. */
        void encodeBatch(@Nullable Batch batch) throws IOException;
    }

    private final Queue<byte[]> pendingBytes = new ArrayDeque<>();
    private final ObjectStores store;
    private final String location;
    private final Encoder encoder;
    private final int writerCount;
    private @Nullable S3Upload upload;
    private @Nullable ParquetOutput parquet;
    private long size;
    private long rowCount;

    /** See {@link ParquetOutput} for {@code writerCount}. */
    public ExportFile(ObjectStores store, ExportSpec spec, String name, int writerCount) {
        this.store = store;
        this.writerCount = writerCount;
        OutputStream output = new OutputStream() {
            @Override
            public void write(int value) {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                pendingBytes.add(Arrays.copyOfRange(bytes, offset, offset + length));
                size += length;
            }
        };
        if (spec.copyOptions() != null) {
            CopyOptions options = CopyOptions.from(spec.copyOptions(), /* isInput= */ false);
            location = spec.prefix() + name + (options.isBinary() ? ".bin" : ".txt");
            encoder = createCopyEncoder(spec.columns(), options, output);
        } else if (spec.csv() != null) {
            location = spec.prefix() + name + ".csv";
            encoder = createCsvEncoder(spec.columns(), spec.csv(), output);
        } else {
            location = spec.prefix() + name + ".parquet";
            parquet = new ParquetOutput(spec.columns(), output, writerCount);
            encoder = createParquetEncoder(parquet);
        }
    }

    public void encodeBatch(Batch batch) {
        encode(batch);
        rowCount += batch.rowCount();
    }

    /** Returns the heap beyond that of one of {@code writerCount} writers of few columns. */
    long measureExcessHeapBytes() {
        return parquet == null ? 0 : parquet.measureHeapBytes() - ParquetOutput.estimateHeapBytes(1, writerCount);
    }

    /** Returns the bytes that the encoder has released. */
    long getSize() {
        return size;
    }

    /** Blocks until the store has the bytes that the encoder has released. */
    void uploadBytes() {
        for (byte[] bytes = pendingBytes.poll(); bytes != null; bytes = pendingBytes.poll()) {
            getUpload().write(bytes, 0, bytes.length);
        }
    }

    /** Blocks until the store has the whole file. */
    public Result finishFile() {
        encode(null);
        uploadBytes();
        return new Result(getUpload().prepare(), rowCount);
    }

    /** Discards an unfinished file. It blocks. */
    @Override
    public void close() {
        if (upload != null) {
            upload.close();
        }
    }

    private S3Upload getUpload() {
        if (upload == null) {
            upload = store.getS3().createUpload(location);
        }
        return upload;
    }

    private void encode(@Nullable Batch batch) {
        try {
            encoder.encodeBatch(batch);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Encoder createParquetEncoder(ParquetOutput output) {
        return batch -> {
            if (batch == null) {
                output.finishFile();
            } else {
                output.writeBatch(batch);
            }
        };
    }

    private static Encoder createCopyEncoder(List<Column> columns, CopyOptions options, OutputStream output) {
        CopyFileWriter writer;
        try {
            writer = new CopyFileWriter(options, columns, output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return batch -> {
            if (batch == null) {
                writer.finishFile();
            } else {
                writer.writeBatch(batch);
            }
        };
    }

    /** Latin-1 passes the bytes of each string through. As in PostgreSQL, a value is quoted if it would read as NULL. */
    private static Encoder createCsvEncoder(List<Column> columns, CsvOptions options, OutputStream output) {
        UnaryOperator<String> toBytes = text -> new String(text.getBytes(UTF_8), StandardCharsets.ISO_8859_1);
        String nullText = toBytes.apply(options.nullText());
        BitSet nullFields = new BitSet();
        CsvWriter writer = CsvWriter.builder()
                .fieldSeparator(requireNonNull(options.delimiter()).charAt(0))
                .quoteCharacter(options.quote())
                .lineDelimiter(LineDelimiter.LF)
                .quoteStrategy(new QuoteStrategy() {
                    @Override
                    public boolean quoteEmpty(int line, int index) {
                        return quoteValue(line, index, "");
                    }

                    @Override
                    public boolean quoteValue(int line, int index, String value) {
                        return !nullFields.get(index) && value.equals(nullText);
                    }
                })
                .build(new OutputStreamWriter(output, StandardCharsets.ISO_8859_1));
        if (Boolean.TRUE.equals(options.hasHeader())) {
            writer.writeRecord(columns.stream().map(Column::name).map(toBytes).toList());
        }
        String[] fields = new String[columns.size()];
        return batch -> {
            if (batch == null) {
                writer.flush();
                return;
            }
            for (int row = 0; row < batch.rowCount(); row++) {
                for (int index = 0; index < fields.length; index++) {
                    Vector column = batch.getColumn(index);
                    nullFields.set(index, column.isNull(row));
                    fields[index] = column.isNull(row)
                            ? nullText
                            : new String(JavaValues.getBytes(column, row), StandardCharsets.ISO_8859_1);
                }
                writer.writeRecord(fields);
            }
        };
    }
}
