package dev.zaffre.lookup;

/** The fraction of a worker's recent rows of one lookup table whose keys it had to request. Thread-safe. */
final class MissRate {
    /** The moving mean follows about this many rows, so the misses of a few small queries do not change the plans of large ones. */
    private static final double WINDOW_ROW_COUNT = 1 << 22;

    private volatile double rate;

    synchronized void recordProbe(int rowCount, int missCount) {
        rate += (missCount - rate * rowCount) / WINDOW_ROW_COUNT;
    }

    double getRate() {
        return rate;
    }
}
