package dev.zaffre.columnar;

import static dev.zaffre.columnar.FrameFormat.createCorruptionError;

import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;

/** Walks the columns of a frame, and checks that each part ends before the padding. */
final class FrameReader {
    private final long endAddress;
    private long address;

    FrameReader(Buffer frame) {
        address = frame.address() + FrameFormat.HEADER_SIZE;
        endAddress = frame.address() + frame.size() - FrameFormat.PADDING;
    }

    /** Skips {@code byteCount} bytes, and returns their address. */
    long skipBytes(long byteCount) {
        if (byteCount < 0 || byteCount > endAddress - address) {
            throw createCorruptionError(
                    "a part has " + byteCount + " bytes, but " + (endAddress - address) + " remain");
        }
        address += byteCount;
        return address - byteCount;
    }

    int readByte() {
        return NativeMemory.getByte(skipBytes(1)) & 0xFF;
    }

    int readInt() {
        return NativeMemory.getInt(skipBytes(4));
    }

    long readLong() {
        return NativeMemory.getLong(skipBytes(8));
    }

    void checkEnd() {
        if (address != endAddress) {
            throw createCorruptionError((endAddress - address) + " bytes follow the last column");
        }
    }
}
