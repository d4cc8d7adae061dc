package dev.zaffre.bench.data;

/**
 * A Zipf-like distribution over [0, size): rank r has a weight near 1 / (r + rankOffset), and the ranks are scattered
 * over the range. It uses StrictMath, so that every machine generates the same rows.
 */
public final class SkewedDistribution {
    /** A prime above every size, so that multiplying by it permutes the range. */
    private static final long SCATTER_MULTIPLIER = 2_654_435_761L;

    private final int size;
    private final int rankOffset;
    private final double logRange;

    SkewedDistribution(int size, int rankOffset) {
        this.size = size;
        this.rankOffset = rankOffset;
        this.logRange = StrictMath.log1p((double) size / rankOffset);
    }

    /** Maps a uniform {@code fraction} in [0, 1) to an index. */
    public int selectIndex(double fraction) {
        return getIndex(selectRank(fraction));
    }

    int selectRank(double fraction) {
        return (int) (rankOffset * (StrictMath.exp(fraction * logRange) - 1)) % size;
    }

    public int getIndex(int rank) {
        return (int) (rank * SCATTER_MULTIPLIER % size);
    }

    /** Returns the least fraction that selects {@code rank}, up to rounding. */
    double getFirstFraction(int rank) {
        return StrictMath.log1p((double) rank / rankOffset) / logRange;
    }

    int getSize() {
        return size;
    }
}
