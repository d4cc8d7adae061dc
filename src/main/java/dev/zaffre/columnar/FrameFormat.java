package dev.zaffre.columnar;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import java.util.zip.CRC32C;

/**
 * The layout of a frame. Numbers are little-endian and unaligned.
 *
 * <pre>
 * frame      = size:int32 checksum:int32 rowCount:int32 columnCount:int32 column* padding
 * column     = flags:int8 [nullBitmap] (packed | packed packed | strings | dictionary)
 * packed     = form:int8 width:int8 base:int64 [step:int64] [wordCount:int32 highParts] lowBits
 * strings    = [prefixLength:int8 prefix] suffixLengths:packed byteCount:int32 (suffixes | nibbles)
 * dictionary = entryCount:int32 codes:packed entries:strings
 * </pre>
 *
 * Of each {@code (value - base) / step}, the low {@code width} bits are in {@link BitPacking} and the others in
 * {@link UnaryCodes}.
 * The checksum is the CRC32C of all bytes after it. A double is packed as its bits.
 */
final class FrameFormat {
    static final int SIZE_INDEX = 0;
    static final int CHECKSUM_INDEX = 1;
    static final int ROW_COUNT_INDEX = 2;
    static final int COLUMN_COUNT_INDEX = 3;
    static final int HEADER_SIZE = 16;
    static final int PADDING = Strings.READ_AHEAD;
    static final int PACKED_HEADER_SIZE = 10;

    static final int HAS_NULLS = 1;
    /** An INT128 column stores its high words too; otherwise they are the sign of the low words. */
    static final int HAS_HIGH_WORDS = 2;

    static final int HAS_DICTIONARY = 4;
    static final int HAS_PREFIX = 8;
    static final int HAS_NIBBLES = 16;
    static final int MAX_PREFIX_LENGTH = 16;

    /** The bits of a packed form. Without a step, it is 1. */
    static final int HAS_STEP = 1;

    static final int HAS_HIGH_PARTS = 2;
    static final int IS_CUMULATIVE = 4;

    private static final int CHECKSUM_END = 8;

    private FrameFormat() {}

    static int getBitmapSize(int rowCount) {
        return (rowCount + 7) >>> 3;
    }

    static int computeChecksum(Buffer buffer, int frameSize) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.slice(CHECKSUM_END, frameSize - CHECKSUM_END).asByteBuffer());
        return (int) checksum.getValue();
    }

    static ZaffreException createCorruptionError(String cause) {
        return new ZaffreException(ErrorCode.DATA_CORRUPT, "Corrupt frame: " + cause);
    }
}
