package dev.zaffre.dispatch;

import java.util.BitSet;

/**
 * Those of a coordinator's recent attempts whose tasks have all ended by themselves. It is a part of starts and of heartbeat
 * responses, so that such an attempt needs no release message. Each instance supersedes the earlier ones.
 *
 * @param bits the bytes of a BitSet, whose bit 0 is attempt {@code firstNumber}
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record FinishedAttempts(long firstNumber, byte[] bits) {
    public static final FinishedAttempts NONE = new FinishedAttempts(0, new byte[0]);
    /** The most consecutive attempt numbers that an instance covers. */
    static final int WINDOW_SIZE = 1024;

    public boolean contains(long attemptNumber) {
        long index = attemptNumber - firstNumber;
        return index >= 0
                && index < (long) Byte.SIZE * bits.length
                && (bits[(int) (index / Byte.SIZE)] >> (index % Byte.SIZE) & 1) != 0;
    }

    /** Returns whether {@code attemptNumber} would stay in the window for at least half of its size. */
    public boolean canAdd(long attemptNumber) {
        return attemptNumber >= firstNumber + (long) Byte.SIZE * bits.length - WINDOW_SIZE / 2
                && attemptNumber >= firstNumber;
    }

    /** Requires {@link #canAdd}. The result lacks the attempts that are {@link #WINDOW_SIZE} or more before the new one. */
    public FinishedAttempts add(long attemptNumber) {
        long nextFirstNumber = Math.max(firstNumber, attemptNumber + 1 - WINDOW_SIZE);
        int shift = (int) Math.min(WINDOW_SIZE, nextFirstNumber - firstNumber);
        BitSet nextBits = BitSet.valueOf(bits).get(shift, WINDOW_SIZE);
        nextBits.set((int) (attemptNumber - nextFirstNumber));
        return new FinishedAttempts(nextFirstNumber, nextBits.toByteArray());
    }
}
