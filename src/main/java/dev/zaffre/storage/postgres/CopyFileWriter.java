package dev.zaffre.storage.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.primitives.Shorts;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Numeric;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.memory.NativeMemory;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Writes a file in COPY's binary format, or in its text format from VARCHAR columns. Not thread-safe. */
public final class CopyFileWriter {
    private static final int BUFFER_SIZE = 64 << 10;

    /** Exceeds the framing of any field with its NULL text, a value of a fixed size or the header of an array. */
    private static final int MAX_FIXED_SIZE = 64;

    /** In binary, an element of two characters takes up to 14 bytes. */
    private static final int MAX_ARRAY_EXPANSION = 8;

    private final CopyOptions options;
    private final byte[] nullBytes;
    private final OutputStream output;

    /** Writes the header. */
    public CopyFileWriter(CopyOptions options, List<Column> columns, OutputStream output) throws IOException {
        this.options = options;
        this.output = new BufferedOutputStream(output, BUFFER_SIZE);
        nullBytes = options.nullText().getBytes(UTF_8);
        if (options.isBinary()) {
            this.output.write(BinaryCopyDecoder.HEADER);
        } else if (options.header() != CopyOptions.Header.ABSENT) {
            try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
                BatchBuilder names = new BatchBuilder(Lists.transform(columns, Column::type), memory);
                names.appendJavaRow(Lists.transform(columns, Column::name));
                writeBatch(names.build(Batch.NO_SOURCE));
            }
        }
    }

    public void writeBatch(Batch batch) throws IOException {
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            Buffer buffer = memory.allocate(BUFFER_SIZE);
            for (int row = 0; row < batch.rowCount(); row++) {
                long maxSize = computeMaxSize(batch, row);
                if (maxSize > buffer.size()) {
                    buffer = memory.allocate(2 * maxSize);
                }
                long start = buffer.address();
                long end = options.isBinary() ? writeBinaryRow(batch, row, start) : writeTextRow(batch, row, start);
                output.write(NativeMemory.toArray(start, Math.toIntExact(end - start)));
            }
        }
    }

    public void finishFile() throws IOException {
        if (options.isBinary()) {
            output.write(Shorts.toByteArray(BinaryCopyDecoder.TRAILER));
        }
        output.flush();
    }

    private static long computeMaxSize(Batch batch, int row) {
        long size = (long) MAX_FIXED_SIZE * batch.columns().size();
        for (Vector column : batch.columns()) {
            if (!column.isNull(row) && column.getLayout() == Layout.STRING) {
                size += (column.type().isArray() ? MAX_ARRAY_EXPANSION : 2L) * column.getStringLength(row);
            } else if (!column.isNull(row) && column.type().kind() == Type.Kind.NUMERIC) {
                size += Numeric.getMaxTextLength(column.getHigh(row));
            }
        }
        return size;
    }

    private static long writeBinaryRow(Batch batch, int row, long address) {
        address = BinaryFormat.writeShort(batch.columns().size(), address);
        for (Vector column : batch.columns()) {
            address = BinaryFormat.writeField(column, row, address);
        }
        return address;
    }

    private long writeTextRow(Batch batch, int row, long address) {
        for (Vector column : batch.columns()) {
            address = column.isNull(row)
                    ? BinaryFormat.writeBytes(nullBytes, address)
                    : TextEscapes.writeEscaped(JavaValues.getBytes(column, row), options.delimiter(), address);
            address = BinaryFormat.writeByte(options.delimiter(), address);
        }
        return BinaryFormat.writeByte('\n', address - 1);
    }
}
