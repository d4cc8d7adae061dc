package dev.zaffre.join.image;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Vector;
import dev.zaffre.join.image.ColumnSection.Encoding;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.ByteArena;
import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the encoding of a string column and writes it, followed by the values. */
final class StringColumnWriter {
    /** Consumers do work for each code, so a larger dictionary must be much smaller than its column. */
    private static final int SMALL_DICTIONARY_SIZE = 2048;

    /** Short strings are usually group keys, which are aggregated ten times faster as codes, however few rows share one. */
    private static final int LABEL_DICTIONARY_SIZE = 16_384;

    private static final int MAX_LABEL_SIZE = 32;

    private static final int MIN_ROWS_PER_CODE = 4;
    private static final long MAX_DICTIONARY_BYTES = 2 << 20;

    private static final long MIN_COMPRESSED_COLUMN_SIZE = 1 << 20;

    private final ColumnSource source;
    private final SectionCursor cursor;
    private final int rowCount;
    private final WordRange lengthRange = new WordRange();
    private final List<Buffer> sample = new ArrayList<>();
    private long byteCount;

    StringColumnWriter(ColumnSource source, SectionCursor cursor) {
        this.source = source;
        this.cursor = cursor;
        rowCount = source.rowCount();
    }

    /** Bounds every encoding, because the raw size of a string is 4 bytes more than its length. */
    static long getMaxSize(long rawSize, int compressedSourceCount) {
        long maxRangeCount =
                compressedSourceCount > 0 || rawSize >= MIN_COMPRESSED_COLUMN_SIZE ? 2L * compressedSourceCount + 1 : 0;
        return SymbolEncoder.MAX_EXPANSION * rawSize + CompressedStrings.RANGE_SIZE * maxRangeCount;
    }

    void write() {
        try (MemoryContext memory = source.memory().createChild()) {
            boolean hasCompressedRows = !source.symbolsBySource().isEmpty();
            if (!hasCompressedRows && tryWriteDictionary(memory)) {
                return;
            }
            ByteArena sampleBytes = new ByteArena(memory);
            source.visitBatches((batch, firstRow) -> {
                analyzeStrings(batch.getColumn(0), batch.rowCount());
                if (source.symbolsBySource().get(batch.sourceId()) == null) {
                    sampleStrings(batch.getColumn(0), batch.rowCount(), firstRow, sampleBytes);
                }
                return true;
            });
            SymbolEncoder encoder = hasCompressedRows ? SymbolEncoder.train(sample) : createEncoder(memory);
            if (encoder == null) {
                writeStrings();
            } else {
                writeCompressedStrings(encoder, memory.allocate(SymbolTable.SIZE));
            }
        }
    }

    private boolean tryWriteDictionary(MemoryContext memory) {
        boolean hasLabels = source.profile().getRawSize() <= (long) MAX_LABEL_SIZE * rowCount;
        int capacity = Math.clamp(
                rowCount / MIN_ROWS_PER_CODE,
                hasLabels ? LABEL_DICTIONARY_SIZE : SMALL_DICTIONARY_SIZE,
                Dictionary.MAX_CAPACITY);
        Dictionary dictionary = new Dictionary(memory, Math.min(capacity, rowCount + 1), MAX_DICTIONARY_BYTES);
        // The width of a code is known only at the end, so the codes wait in the section, past their final location.
        Buffer wideCodes = cursor.peekRemaining().slice(Buffer.PADDING, 2L * rowCount);
        long[] writtenSize = {0};
        boolean fits = source.visitBatches((batch, firstRow) -> {
            writtenSize[0] += 2L * batch.rowCount();
            return internStrings(batch.getColumn(0), batch.rowCount(), dictionary, wideCodes, firstRow);
        });
        if (!fits) {
            wideCodes.slice(0, writtenSize[0]).fill((byte) 0);
            return false;
        }
        cursor.writeEnum(Encoding.DICTIONARY);
        PackedArray codes = PackedArray.create(cursor, rowCount, 0, dictionary.getSize() - 1);
        for (int row = 0; row < rowCount; row++) {
            codes.set(row, Short.toUnsignedInt(wideCodes.getShort(row)));
        }
        long codesEnd = codes.address() + (long) rowCount * codes.width();
        new Buffer(codesEnd, wideCodes.address() + wideCodes.size() - codesEnd).fill((byte) 0);
        writeDictionaryStrings(dictionary);
        return true;
    }

    private static boolean internStrings(Vector column, int count, Dictionary dictionary, Buffer codes, int firstRow) {
        for (int row = 0; row < count; row++) {
            int code = dictionary.intern(column.getStringAddress(row), column.getStringLength(row));
            if (code == Dictionary.FULL) {
                return false;
            }
            codes.setShort(firstRow + row, (short) code);
        }
        return true;
    }

    private void writeDictionaryStrings(Dictionary dictionary) {
        Vector strings = dictionary.asVector(source.type());
        analyzeStrings(strings, dictionary.getSize());
        cursor.writeLong(dictionary.getSize());
        StringArray.Writer writer = new StringArray.Writer(cursor, dictionary.getSize(), 0, byteCount);
        writer.append(strings, dictionary.getSize(), null);
        writer.finish();
    }

    private void analyzeStrings(Vector column, int count) {
        for (int row = 0; row < count; row++) {
            int length = column.getStringLength(row);
            lengthRange.add(length);
            byteCount += length;
        }
    }

    private void sampleStrings(Vector column, int count, int firstRow, ByteArena sampleBytes) {
        int stride = rowCount / SymbolEncoder.SAMPLE_ROW_COUNT + 1;
        for (int row = Math.floorMod(-firstRow, stride); row < count; row += stride) {
            int length = Math.min(SymbolEncoder.MAX_SAMPLE_LENGTH, column.getStringLength(row));
            long address = sampleBytes.allocate(length);
            Strings.copy(column.getStringAddress(row), address, length);
            sample.add(new Buffer(address, length));
        }
    }

    /** Returns an encoder if compression is worthwhile. */
    private @Nullable SymbolEncoder createEncoder(MemoryContext memory) {
        return byteCount >= MIN_COMPRESSED_COLUMN_SIZE && SymbolEncoder.areLong(byteCount, rowCount)
                ? SymbolEncoder.tryTrain(sample, memory)
                : null;
    }

    private void writeStrings() {
        cursor.writeEnum(Encoding.STRINGS);
        StringArray.Writer writer = new StringArray.Writer(cursor, rowCount, (int) lengthRange.getMinimum(), byteCount);
        source.visitBatches((batch, _) -> {
            writer.append(batch.getColumn(0), batch.rowCount(), null);
            return true;
        });
        writer.finish();
    }

    /** Copies the rows that their scan has compressed, and compresses the others with {@code encoder}. */
    private void writeCompressedStrings(SymbolEncoder encoder, Buffer encoderSymbols) {
        cursor.writeEnum(Encoding.COMPRESSED_STRINGS);
        SymbolTable.write(encoder.getSymbols(), encoderSymbols);
        StringArray.Writer writer =
                new StringArray.Writer(cursor, rowCount, 0, SymbolEncoder.MAX_EXPANSION * byteCount);
        List<CompressedStrings.RowRange> ranges = new ArrayList<>();
        source.visitBatches((batch, firstRow) -> {
            Buffer scanSymbols = source.symbolsBySource().get(batch.sourceId());
            Buffer symbols = scanSymbols == null ? encoderSymbols : scanSymbols;
            if (ranges.isEmpty() || !ranges.getLast().symbols().equals(symbols)) {
                ranges.add(new CompressedStrings.RowRange(firstRow, symbols));
            }
            writer.append(batch.getColumn(0), batch.rowCount(), scanSymbols == null ? encoder : null);
            return true;
        });
        writer.finish();
        CompressedStrings.writeRanges(ranges, cursor);
    }
}
