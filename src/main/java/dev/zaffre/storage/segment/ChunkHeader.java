package dev.zaffre.storage.segment;

import dev.zaffre.memory.Buffer;

/**
 * The fields at the start of a {@link Chunk}.
 *
 * @param blockShift the base 2 logarithm of the rows of a block, at least {@link #MIN_BLOCK_SHIFT}
 * @param parameter the entries of a DICTIONARY, or the divisor of SCALED_DOUBLES
 */
record ChunkHeader(int rowCount, Encoding encoding, int blockShift, int parameter) {
    static final int SIZE = 16;

    /** A block has whole words of a {@link RowMask}. */
    static final int MIN_BLOCK_SHIFT = 6;

    static final int DEFAULT_BLOCK_SHIFT = 12;

    /** Gives a chunk of any row count one block. */
    static final int MAX_BLOCK_SHIFT = 30;

    /** What the integer of a row means. The ordinals are stored. */
    enum Encoding {
        /** The value, or the bits of a double. */
        INTEGERS,
        /** A double times the divisor. */
        SCALED_DOUBLES,
        /** The bits of a float. */
        FLOATS,
        /** An index into the sorted strings that follow the block entries: their int offsets, then their bytes. */
        DICTIONARY,
        /** The length of a string, whose bytes are in the block's payload. */
        STRINGS,
        /** Nothing; the block's payload has the 128-bit values. */
        WORD_PAIRS
    }

    static ChunkHeader read(Buffer bytes) {
        return new ChunkHeader(bytes.getInt(0), Encoding.values()[bytes.getInt(1)], bytes.getInt(2), bytes.getInt(3));
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal is the stored form.
    void write(Buffer bytes) {
        bytes.setInt(0, rowCount);
        bytes.setInt(1, encoding.ordinal());
        bytes.setInt(2, blockShift);
        bytes.setInt(3, parameter);
    }

    int getBlockCount() {
        return ((rowCount - 1) >> blockShift) + 1;
    }

    /** Returns the offset after the block entries. */
    int getDictionaryOffset() {
        return SIZE + Block.ENTRY_SIZE * getBlockCount();
    }

    Block getBlock(long chunkAddress, int blockIndex) {
        int firstRow = blockIndex << blockShift;
        return new Block(
                chunkAddress,
                chunkAddress + SIZE + (long) Block.ENTRY_SIZE * blockIndex,
                firstRow,
                Math.min(rowCount, firstRow + (1 << blockShift)));
    }
}
