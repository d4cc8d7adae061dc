package dev.zaffre.columnar;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;

/**
 * Encodes a batch as a frame: the one format of exchanges, spool segments, spill files and lookup responses. A frame is
 * checksummed, position-independent and self-contained given the column types; frames can be concatenated. Not
 * thread-safe.
 */
public final class BatchEncoder {
    public static final int MAX_ROW_COUNT = 1 << 16;

    private static final int MAX_COLUMN_HEADER_SIZE = 40;
    /** A dictionary row has a code, and may add an entry with a length. */
    private static final int MAX_STRING_ROW_SIZE = 6;

    private final MemoryContext memory;
    private final IntegerEncoder integerEncoder;
    private final StringEncoder stringEncoder;
    private Buffer scratch = Buffer.EMPTY;
    private Buffer frame = Buffer.EMPTY;

    /** Creates an encoder for batches of any types, whose scratch space lives in {@code memory}. */
    public BatchEncoder(MemoryContext memory) {
        this.memory = memory;
        this.integerEncoder = new IntegerEncoder(memory);
        this.stringEncoder = new StringEncoder(integerEncoder, memory);
    }

    /** Returns an upper bound of the size of the frame. It takes one pass over each string column. */
    public static long getMaxEncodedSize(Batch batch) {
        int rowCount = batch.rowCount();
        long size = FrameFormat.HEADER_SIZE + FrameFormat.PADDING;
        for (Vector column : batch.columns()) {
            size += MAX_COLUMN_HEADER_SIZE + FrameFormat.getBitmapSize(rowCount);
            size += column.getLayout() == Layout.STRING
                    ? (long) MAX_STRING_ROW_SIZE * rowCount + column.sumStringLengths(rowCount)
                    : 8L * column.getWordCount() * rowCount;
        }
        return size;
    }

    /**
     * Writes the frame at the start of {@code target}, and returns its size. {@code target} needs {@link
     * #getMaxEncodedSize} bytes, and nothing after them is touched.
     */
    public int encode(Batch batch, Buffer target) {
        return encode(batch, target, false);
    }

    /** As {@link #encode(Batch, Buffer)}, in the form of {@link #encodeAligned} if {@code isAligned}. */
    public int encode(Batch batch, Buffer target, boolean isAligned) {
        return writeFrame(batch, target.slice(0, getCheckedSize(batch)), isAligned);
    }

    /** Returns the frame, valid until the next call. */
    public Buffer encode(Batch batch) {
        frame = memory.grow(frame, getCheckedSize(batch));
        return frame.slice(0, writeFrame(batch, frame, false));
    }

    /** As {@link #encode(Batch)}, for a frame that stays in memory. Its numbers take 0, 32 or 64 bits, which needs no packing. */
    public Buffer encodeAligned(Batch batch) {
        frame = memory.grow(frame, getCheckedSize(batch));
        return frame.slice(0, writeFrame(batch, frame, true));
    }

    private static long getCheckedSize(Batch batch) {
        int rowCount = batch.rowCount();
        if (rowCount > MAX_ROW_COUNT) {
            throw new IllegalArgumentException("rowCount " + rowCount + " exceeds " + MAX_ROW_COUNT);
        }
        long maxSize = getMaxEncodedSize(batch);
        if (maxSize > Integer.MAX_VALUE) {
            throw new ZaffreException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "A batch of %d rows has %s, but a frame is limited to 2GB"
                            .formatted(rowCount, Units.formatSize(maxSize)));
        }
        return maxSize;
    }

    private int writeFrame(Batch batch, Buffer target, boolean isAligned) {
        int rowCount = batch.rowCount();
        long address = target.address() + FrameFormat.HEADER_SIZE;
        for (Vector column : batch.columns()) {
            address = encodeColumn(column.slice(0, rowCount), rowCount, address, isAligned);
        }
        new Buffer(address, FrameFormat.PADDING).fill((byte) 0);
        int size = (int) (address + FrameFormat.PADDING - target.address());
        target.setInt(FrameFormat.SIZE_INDEX, size);
        target.setInt(FrameFormat.ROW_COUNT_INDEX, rowCount);
        target.setInt(FrameFormat.COLUMN_COUNT_INDEX, batch.columns().size());
        target.setInt(FrameFormat.CHECKSUM_INDEX, FrameFormat.computeChecksum(target, size));
        return size;
    }

    private long encodeColumn(Vector column, int rowCount, long flagsAddress, boolean isAligned) {
        long address = flagsAddress + 1;
        Buffer nullFlags = column.nulls();
        boolean hasNulls = nullFlags != null && Packing.packFlags(nullFlags.address(), rowCount, address) > 0;
        NativeMemory.setByte(flagsAddress, (byte) (hasNulls ? FrameFormat.HAS_NULLS : 0));
        Vector source = hasNulls ? column : new Vector(column.type(), column.values(), null, column.dictionary());
        address += hasNulls ? FrameFormat.getBitmapSize(rowCount) : 0;
        if (source.dictionary() != null) {
            Buffer codes = new Buffer(extractWords(source, 0, rowCount), 8L * rowCount);
            source = new Vector(source.type(), codes, null, source.dictionary());
        }
        if (source.getLayout() == Layout.STRING) {
            return stringEncoder.encode(source, rowCount, flagsAddress, address);
        }
        address = encodeWords(extractWords(source, 0, rowCount), rowCount, address, isAligned);
        if (source.getLayout() == Layout.INT128 && needsHighWords(source, rowCount)) {
            addFlag(flagsAddress, FrameFormat.HAS_HIGH_WORDS);
            address = encodeWords(extractWords(source, 1, rowCount), rowCount, address, isAligned);
        }
        return address;
    }

    private long encodeWords(long words, int rowCount, long address, boolean isAligned) {
        return isAligned
                ? IntegerEncoder.encodeAligned(words, rowCount, address)
                : integerEncoder.encode(words, rowCount, address);
    }

    static void addFlag(long flagsAddress, int flag) {
        NativeMemory.setByte(flagsAddress, (byte) (NativeMemory.getByte(flagsAddress) | flag));
    }

    /** Returns the address of one word of each row. A NULL row repeats another row, so that it widens nothing. */
    private long extractWords(Vector column, int wordIndex, int rowCount) {
        Buffer nulls = column.nulls();
        long words = column.values().address();
        if (column.getWordCount() == 2) {
            scratch = memory.grow(scratch, 8L * rowCount);
            copyAlternateWords(words + 8L * wordIndex, rowCount, scratch.address());
            words = scratch.address();
        }
        if (nulls == null) {
            return words;
        }
        int filledRow = 0;
        while (filledRow < rowCount && column.isNull(filledRow)) {
            filledRow++;
        }
        long filler = filledRow < rowCount ? NativeMemory.getLong(words + 8L * filledRow) : 0;
        scratch = memory.grow(scratch, 8L * rowCount);
        replaceNulls(words, nulls.address(), rowCount, filler, scratch.address());
        return scratch.address();
    }

    private static void copyAlternateWords(long source, int rowCount, long target) {
        for (int row = 0; row < rowCount; row++) {
            NativeMemory.setLong(target + 8L * row, NativeMemory.getLong(source + 16L * row));
        }
    }

    private static void replaceNulls(long source, long nulls, int rowCount, long filler, long target) {
        for (int row = 0; row < rowCount; row++) {
            long nullMask = -NativeMemory.getByte(nulls + row);
            long value = NativeMemory.getLong(source + 8L * row);
            NativeMemory.setLong(target + 8L * row, (value & ~nullMask) | (filler & nullMask));
        }
    }

    private static boolean needsHighWords(Vector column, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            if (column.getHigh(row) != column.getLow(row) >> 63 && !column.isNull(row)) {
                return true;
            }
        }
        return false;
    }
}
