package dev.zaffre.columnar;

import static dev.zaffre.columnar.FrameFormat.createCorruptionError;

import dev.zaffre.memory.Buffer;

/** A validated {@code packed} part of a frame; see {@link FrameFormat}. */
record PackedLongs(int form, int width, long base, long step, long highPartsAddress, long lowBitsAddress) {
    static final PackedLongs ZEROS = new PackedLongs(0, 0, 0, 1, 0, 0);

    static PackedLongs read(FrameReader reader, int count) {
        int form = reader.readByte();
        int width = reader.readByte();
        if (width > BitPacking.MAX_UNALIGNED_WIDTH && width != Long.SIZE) {
            throw createCorruptionError(
                    "integer width is %d, expected 0 to %d or 64".formatted(width, BitPacking.MAX_UNALIGNED_WIDTH));
        }
        long base = reader.readLong();
        long step = (form & FrameFormat.HAS_STEP) == 0 ? 1 : reader.readLong();
        long highPartsAddress = (form & FrameFormat.HAS_HIGH_PARTS) == 0 ? 0 : skipHighParts(reader, count);
        return new PackedLongs(
                form, width, base, step, highPartsAddress, reader.skipBytes(BitPacking.getByteCount(width, count)));
    }

    /** Writes {@code count} longs from {@code firstIndex} on. */
    void unpack(int firstIndex, int count, long targetAddress) {
        Buffer target = new Buffer(targetAddress, 8L * count);
        BitPacking.unpack(lowBitsAddress, width, firstIndex, count, step == 1 ? base : 0, target);
        if ((form & FrameFormat.HAS_HIGH_PARTS) != 0) {
            boolean isCumulative = (form & FrameFormat.IS_CUMULATIVE) != 0;
            UnaryCodes.addHighParts(highPartsAddress, firstIndex, count, width, isCumulative, target);
        }
        if (step != 1) {
            CommonStep.scaleQuotients(target, count, base, step);
        }
    }

    private static long skipHighParts(FrameReader reader, int count) {
        long byteCount = 8L * reader.readInt();
        long address = reader.skipBytes(byteCount);
        long codeCount = UnaryCodes.countCodes(new Buffer(address, byteCount));
        if (codeCount != count) {
            throw createCorruptionError(count + " integers have " + codeCount + " high parts");
        }
        return address;
    }
}
