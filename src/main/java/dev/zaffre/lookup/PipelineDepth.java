package dev.zaffre.lookup;

/**
 * The requests in flight that keep busy a store which answers them in turn: its round trip divided by its time for one request. More
 * would only wait ahead of interactive ones. Times are values of the clock. Not thread-safe.
 */
final class PipelineDepth {
    /** Bulk requests may use three quarters of the depth, and need a margin. */
    private static final double DEPTH_FACTOR = 1.7;

    /** A sample has this fraction of the weight in the moving mean. */
    private static final int MEAN_DIVISOR = 4;

    private final int minDepth;
    private final int maxDepth;
    private boolean hasResponse;
    private long firstResponseNanos;
    private long lastResponseNanos;

    /** The shortest round trip on an open connection, or 0 before the first. */
    private long roundTripNanos;

    private long serviceNanos;

    PipelineDepth(int minDepth, int maxDepth) {
        this.minDepth = minDepth;
        this.maxDepth = maxDepth;
    }

    int getDepth() {
        return Math.clamp((long) (DEPTH_FACTOR * roundTripNanos / Math.max(1, serviceNanos)), minDepth, maxDepth);
    }

    void recordResponse(long sendNanos, long nowNanos) {
        long latencyNanos = nowNanos - sendNanos;
        if (!hasResponse) {
            hasResponse = true;
            firstResponseNanos = nowNanos;
            serviceNanos = latencyNanos;
        } else if (sendNanos - lastResponseNanos < 0) {
            // The time before the request could have been answered at the earliest is not that of the server.
            long sampleNanos = Math.clamp(latencyNanos - roundTripNanos, 0, Math.max(0, nowNanos - lastResponseNanos));
            serviceNanos += (sampleNanos - serviceNanos) / MEAN_DIVISOR;
        }
        if (sendNanos - firstResponseNanos >= 0 && (roundTripNanos == 0 || latencyNanos < roundTripNanos)) {
            roundTripNanos = latencyNanos;
        }
        lastResponseNanos = nowNanos;
    }
}
