package dev.zaffre.common;

/**
 * Passes a time to another node as its age. The receiver's result is never earlier than the true time, because the message
 * has taken time too.
 */
public final class Ages {
    /** The clocks of two nodes may differ in their rate by this fraction. */
    private static final int DRIFT_DIVISOR = 64;

    private Ages() {}

    /** Returns the System.nanoTime at which a message that has just arrived with {@code ageNanos} had the age 0, or a later one. */
    public static long toLocalNanos(long ageNanos) {
        return toLocalNanos(ageNanos, System.nanoTime());
    }

    /** The same on another clock, which shows {@code nowNanos}. */
    public static long toLocalNanos(long ageNanos, long nowNanos) {
        return nowNanos - Math.max(0, ageNanos - ageNanos / DRIFT_DIVISOR);
    }
}
