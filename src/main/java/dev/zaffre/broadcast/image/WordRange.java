package dev.zaffre.broadcast.image;

/** The bounds of the values added so far. Both are 0 if there are none. */
final class WordRange {
    private long minimum = Long.MAX_VALUE;
    private long maximum = Long.MIN_VALUE;

    void add(long value) {
        minimum = Math.min(minimum, value);
        maximum = Math.max(maximum, value);
    }

    long getMinimum() {
        return minimum > maximum ? 0 : minimum;
    }

    long getMaximum() {
        return minimum > maximum ? 0 : maximum;
    }
}
