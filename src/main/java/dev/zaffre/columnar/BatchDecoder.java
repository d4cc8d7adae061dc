package dev.zaffre.columnar;

import static dev.zaffre.columnar.FrameFormat.createCorruptionError;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the frames of {@link BatchEncoder}. Every method that takes a buffer expects a frame at its start and ignores
 * what follows the frame. A malformed frame is DATA_CORRUPT, whether or not its checksum was verified. Not thread-safe.
 */
public final class BatchDecoder {
    /** The bytes that {@link #getFrameSize} and {@link #getRowCount} read. */
    public static final int HEADER_SIZE = FrameFormat.HEADER_SIZE;

    private final List<ColumnDecoder> columns = new ArrayList<>();
    private int frameRowCount;

    /** Creates a decoder whose strings are flat. */
    public BatchDecoder(List<Type> types, MemoryContext memory) {
        this(types, memory, null);
    }

    /** Creates a decoder that keeps strings with few values in dictionaries, if they have a {@code dictionaryMemory}. */
    public BatchDecoder(List<Type> types, MemoryContext memory, @Nullable MemoryContext dictionaryMemory) {
        for (Type type : types) {
            columns.add(new ColumnDecoder(
                    type, memory, dictionaryMemory == null ? null : new EntryInterner(dictionaryMemory)));
        }
    }

    /** Returns the size of the whole frame; {@code header} need not hold more than {@link #HEADER_SIZE} bytes. */
    public static int getFrameSize(Buffer header) {
        return readField(header, FrameFormat.SIZE_INDEX, "size", HEADER_SIZE + FrameFormat.PADDING, Integer.MAX_VALUE);
    }

    public static int getRowCount(Buffer header) {
        return readField(header, FrameFormat.ROW_COUNT_INDEX, "row count", 0, BatchEncoder.MAX_ROW_COUNT);
    }

    public static int getChecksum(Buffer header) {
        return header.getInt(FrameFormat.CHECKSUM_INDEX);
    }

    /** Throws DATA_CORRUPT if the frame differs from what was encoded. Call it on frames from a disk or a socket. */
    public static void verifyChecksum(Buffer frame) {
        var _ = getCheckedSize(frame);
        verifyChecksum(frame, getChecksum(frame));
    }

    /** Also refuses an intact frame without {@code expectedChecksum}, as a disk returns after a lost or misdirected write. */
    public static void verifyChecksum(Buffer frame, int expectedChecksum) {
        int actualChecksum = FrameFormat.computeChecksum(frame, getCheckedSize(frame));
        if (actualChecksum != expectedChecksum || getChecksum(frame) != expectedChecksum) {
            throw createCorruptionError("checksum is %08x, expected %08x".formatted(actualChecksum, expectedChecksum));
        }
    }

    /** Opens {@code frame} and decodes all its rows. */
    public Batch decode(Buffer frame) {
        return decodeRange(0, open(frame));
    }

    /** Makes {@code frame} the source of {@link #decodeRange}, and returns its row count. It verifies no checksum. */
    public int open(Buffer frame) {
        frameRowCount = 0;
        FrameReader reader = new FrameReader(frame.slice(0, getCheckedSize(frame)));
        int rowCount = getRowCount(frame);
        readField(frame, FrameFormat.COLUMN_COUNT_INDEX, "column count", columns.size(), columns.size());
        for (ColumnDecoder column : columns) {
            column.open(reader, rowCount);
        }
        reader.checkEnd();
        frameRowCount = rowCount;
        return rowCount;
    }

    /**
     * Returns rows of the open frame, valid until the next call. Flat strings may point into the frame, which must
     * outlive them. A range that starts where the last one ended costs only its own rows.
     */
    public Batch decodeRange(int firstRow, int rowCount) {
        Objects.checkFromIndexSize(firstRow, rowCount, frameRowCount);
        List<Vector> vectors = new ArrayList<>(columns.size());
        for (ColumnDecoder column : columns) {
            vectors.add(column.decode(firstRow, rowCount));
        }
        return new Batch(rowCount, vectors);
    }

    /** Returns the indexes of the open frame's columns whose rows may have text that is not valid UTF-8. */
    public List<Integer> listUnverifiedTextColumns() {
        return IntStream.range(0, columns.size())
                .filter(index -> !columns.get(index).isTextKnownValid())
                .boxed()
                .toList();
    }

    private static int getCheckedSize(Buffer frame) {
        int size = getFrameSize(frame);
        if (size > frame.size()) {
            throw createCorruptionError("size is " + size + ", but only " + frame.size() + " bytes are present");
        }
        return size;
    }

    private static int readField(Buffer header, int fieldIndex, String name, int minimum, int maximum) {
        if (header.size() < HEADER_SIZE) {
            throw createCorruptionError("the header has only " + header.size() + " of " + HEADER_SIZE + " bytes");
        }
        int value = header.getInt(fieldIndex);
        if (value < minimum || value > maximum) {
            throw createCorruptionError(name + " is " + value + ", expected " + minimum + " to " + maximum);
        }
        return value;
    }
}
