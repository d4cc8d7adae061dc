package dev.zaffre.client;

import java.time.Duration;

/**
 * The parameters of a fetch.
 *
 * @param acknowledgedOffset lets the server discard the retained rows before this offset; 0 acknowledges none
 * @param serverWait how long the server waits for the page to be complete, at most {@link #MAXIMUM_WAIT}
 */
public record FetchRequest(long offset, long limit, long acknowledgedOffset, Duration serverWait) {
    public static final Duration MAXIMUM_WAIT = Duration.ofSeconds(30);

    public static FetchRequest of(long offset, long limit) {
        return new FetchRequest(offset, limit, 0, MAXIMUM_WAIT);
    }

    String toQueryString() {
        return "offset=" + offset + "&limit=" + limit + "&wait=" + serverWait.toMillis() + "ms"
                + (acknowledgedOffset > 0 ? "&acknowledge=" + acknowledgedOffset : "");
    }
}
