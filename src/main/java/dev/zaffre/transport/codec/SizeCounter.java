package dev.zaffre.transport.codec;

/** Counts the bytes of an encoding without storing them. It counts one byte for the length of each block. */
final class SizeCounter extends WireOutput {
    private final long maxByteCount;
    private long byteCount;

    private SizeCounter(long maxByteCount) {
        this.maxByteCount = maxByteCount;
    }

    static long countBytes(Object value, long maxByteCount) {
        SizeCounter counter = new SizeCounter(maxByteCount);
        try {
            RecordCodec.writeValue(counter, value);
        } catch (RuntimeException e) {
            if (counter.byteCount <= maxByteCount) {
                throw e;
            }
        }
        return counter.byteCount;
    }

    @Override
    public void writeLong(long value) {
        byteCount += 1 + (Long.SIZE - Long.numberOfLeadingZeros(value ^ (value >> 63))) / 7;
        if (byteCount > maxByteCount) {
            // This ends the traversal, which shared objects can make arbitrarily long.
            throw new IllegalStateException("The encoding exceeds " + maxByteCount + " bytes");
        }
    }

    @Override
    public void writeBytes(byte[] value) {
        byteCount += value.length;
        writeLong(value.length);
    }

    @Override
    void endBlock(int startOffset) {}
}
