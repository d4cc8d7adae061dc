package dev.zaffre.join.filter;

import dev.zaffre.memory.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The meaning of the words of a runtime filter. In its image, each row has a byte offset and a page of words; pages without a set bit
 * are omitted, and those of equal offsets are merged. The header is the page at {@link #OFFSET}.
 *
 * @param firstKey the key of the first bit of a {@link Kind#BITMAP}
 * @param isDroppable whether a task may stop testing rows
 */
record FilterHeader(Kind kind, long firstKey, int wordCount, boolean isDroppable) {
    static final long OFFSET = -1;
    static final int PAGE_WORD_COUNT = 1 << 13;

    /** Workers of different releases exchange the ordinals, so constants are only appended. */
    enum Kind {
        /** Every key passes, because there were too many. */
        UNBOUNDED,
        /** One bit for each integer. The last bit is not set. */
        BITMAP,
        /** The blocks of a {@link dev.zaffre.join.image.KeyFilter}. */
        BLOOM
    }

    static FilterHeader decodeHeader(Buffer bytes) {
        return new FilterHeader(
                Kind.values()[(int) bytes.getLong(0)], bytes.getLong(1), (int) bytes.getLong(2), bytes.getLong(3) != 0);
    }

    @SuppressWarnings("EnumOrdinal") // See Kind.
    byte[] encodeHeader() {
        return ByteBuffer.allocate(4 * Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(kind.ordinal())
                .putLong(firstKey)
                .putLong(wordCount)
                .putLong(isDroppable ? 1 : 0)
                .array();
    }
}
