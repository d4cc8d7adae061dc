package dev.zaffre.transport;

/** The id of one process of a node: its start time, followed by random bits. In earlier releases, all bits are random. */
public final class Incarnations {
    private static final int RANDOM_BIT_COUNT = 22;

    private Incarnations() {}

    public static long createIncarnation(long startEpochMillis, long randomBits) {
        return (startEpochMillis << RANDOM_BIT_COUNT) | (randomBits >>> (Long.SIZE - RANDOM_BIT_COUNT));
    }

    public static long getStartEpochMillis(long incarnation) {
        return incarnation >>> RANDOM_BIT_COUNT;
    }
}
