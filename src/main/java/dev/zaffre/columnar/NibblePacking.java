package dev.zaffre.columnar;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;

/**
 * Kernels for text whose bytes lie in a range of 16, as digits and their separators do: four bits for each byte, followed
 * by the smallest byte. They may read and overwrite 8 bytes past their input and output.
 */
final class NibblePacking {
    /** The smallest byte is guessed from this many, and fewer bytes are not worth packing. */
    private static final int SAMPLE_SIZE = 64;

    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long LOW_NIBBLES = 0xF * LOW_BITS;

    private NibblePacking() {}

    static long getPackedSize(long byteCount) {
        return (byteCount + 1) / 2 + 1;
    }

    /** Packs {@code text} in place if it can, and returns whether it did. */
    static boolean tryPack(Buffer text) {
        if (text.size() < SAMPLE_SIZE) {
            return false;
        }
        long address = text.address();
        long bases = guessBase(text) * LOW_BITS;
        NativeMemory.setLong(address + text.size(), bases);
        if (!fitsNibbles(text, bases)) {
            return false;
        }
        for (int index = 0; index < countWords(text); index++) {
            long nibbles = NativeMemory.getLong(address + 8L * index) - bases;
            nibbles = (nibbles | (nibbles >>> 4)) & 0x00FF_00FF_00FF_00FFL;
            nibbles = (nibbles | (nibbles >>> 8)) & 0x0000_FFFF_0000_FFFFL;
            NativeMemory.setInt(address + 4L * index, (int) (nibbles | (nibbles >>> 16)));
        }
        text.setByte(getPackedSize(text.size()) - 1, (byte) bases);
        return true;
    }

    /** Fills {@code text} from its packed form at {@code source}. */
    static void unpack(long source, Buffer text) {
        long bases = (NativeMemory.getByte(source + getPackedSize(text.size()) - 1) & 0xFF) * LOW_BITS;
        for (int index = 0; index < countWords(text); index++) {
            long nibbles = Integer.toUnsignedLong(NativeMemory.getInt(source + 4L * index));
            nibbles = (nibbles | (nibbles << 16)) & 0x0000_FFFF_0000_FFFFL;
            nibbles = (nibbles | (nibbles << 8)) & 0x00FF_00FF_00FF_00FFL;
            nibbles = (nibbles | (nibbles << 4)) & LOW_NIBBLES;
            NativeMemory.setLong(text.address() + 8L * index, nibbles + bases);
        }
    }

    private static int countWords(Buffer text) {
        return (int) ((text.size() + 7) >>> 3);
    }

    private static int guessBase(Buffer text) {
        int minimum = 0xFF;
        for (int index = 0; index < SAMPLE_SIZE; index++) {
            minimum = Math.min(minimum, text.getByte(index) & 0xFF);
        }
        return minimum;
    }

    private static boolean fitsNibbles(Buffer text, long bases) {
        for (int index = 0; index < countWords(text); index++) {
            if (((NativeMemory.getLong(text.address() + 8L * index) - bases) & ~LOW_NIBBLES) != 0) {
                return false;
            }
        }
        return true;
    }
}
