package dev.zaffre.storage.segment;

import dev.zaffre.columnar.PackedBits;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;

/**
 * The rows of a {@link Chunk} from {@code firstRow} to {@code endRow}. Its content is a bitmap of the NULL rows if some but
 * not all are NULL, a bit-packed {@code (integer - minimum) / step} for each row, and the payload of the chunk's encoding.
 *
 * @param address of the block's entry in the chunk's header
 */
record Block(long chunkAddress, long address, int firstRow, int endRow) {
    static final int ENTRY_SIZE = 40;

    private static final int MAXIMUM_OFFSET = 8;
    private static final int STEP_OFFSET = 16;
    private static final int CONTENT_OFFSET = 24;
    private static final int SIZE_OFFSET = 28;
    private static final int CHECKSUM_OFFSET = 32;
    private static final int WIDTH_OFFSET = 36;
    private static final int FLAGS_OFFSET = 37;
    private static final int HAS_NULL_BITMAP = 1;
    private static final int IS_ALL_NULL = 2;
    private static final int IS_COMPRESSED = 4;

    int getRowCount() {
        return endRow - firstRow;
    }

    /** Returns the smallest integer of the rows that are not NULL. The integer of a NULL row is within the bounds too. */
    long getMinimum() {
        return NativeMemory.getLong(address);
    }

    long getMaximum() {
        return NativeMemory.getLong(address + MAXIMUM_OFFSET);
    }

    long getStep() {
        return NativeMemory.getLong(address + STEP_OFFSET);
    }

    int getWidth() {
        return NativeMemory.getByte(address + WIDTH_OFFSET);
    }

    /** Returns the offset of the content in the chunk. */
    int getOffset() {
        return NativeMemory.getInt(address + CONTENT_OFFSET);
    }

    /** Returns the content, which starts with the bitmap of the NULL rows if there is one. */
    Buffer getContent() {
        return new Buffer(chunkAddress + getOffset(), NativeMemory.getInt(address + SIZE_OFFSET));
    }

    int getChecksum() {
        return NativeMemory.getInt(address + CHECKSUM_OFFSET);
    }

    boolean hasNullBitmap() {
        return hasFlag(HAS_NULL_BITMAP);
    }

    boolean isAllNull() {
        return hasFlag(IS_ALL_NULL);
    }

    /** Returns whether the payload is compressed with LZ4. */
    boolean isCompressed() {
        return hasFlag(IS_COMPRESSED);
    }

    long getIntegersAddress() {
        return chunkAddress + getOffset() + (hasNullBitmap() ? PackedBits.getByteCount(1, getRowCount()) : 0);
    }

    long getPayloadAddress() {
        return getIntegersAddress() + PackedBits.getByteCount(getWidth(), getRowCount());
    }

    Buffer getPayload() {
        Buffer content = getContent();
        long offset = getPayloadAddress() - content.address();
        return content.slice(offset, content.size() - offset);
    }

    /** Starts the zeroed entry of a block whose content will be at {@code offset} in the chunk. */
    void startEntry(int offset, int nullCount) {
        NativeMemory.setInt(address + CONTENT_OFFSET, offset);
        if (nullCount > 0) {
            addFlag(nullCount == getRowCount() ? IS_ALL_NULL : HAS_NULL_BITMAP);
        }
    }

    void setBounds(long minimum, long maximum, long step) {
        NativeMemory.setLong(address, minimum);
        NativeMemory.setLong(address + MAXIMUM_OFFSET, maximum);
        NativeMemory.setLong(address + STEP_OFFSET, step);
        NativeMemory.setByte(address + WIDTH_OFFSET, (byte) PackedBits.getWidth((maximum - minimum) / step));
    }

    void markCompressed() {
        addFlag(IS_COMPRESSED);
    }

    /** Completes the entry of a block whose content has been written up to {@code endAddress}. */
    void finishEntry(long endAddress) {
        NativeMemory.setInt(address + SIZE_OFFSET, (int) (endAddress - chunkAddress - getOffset()));
        NativeMemory.setInt(address + CHECKSUM_OFFSET, ChunkExtent.computeChecksum(getContent()));
    }

    private boolean hasFlag(int flag) {
        return (NativeMemory.getByte(address + FLAGS_OFFSET) & flag) != 0;
    }

    private void addFlag(int flag) {
        NativeMemory.setByte(address + FLAGS_OFFSET, (byte) (NativeMemory.getByte(address + FLAGS_OFFSET) | flag));
    }
}
