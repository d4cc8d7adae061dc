package dev.zaffre.common;

import jdk.jfr.Category;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/**
 * A Flight Recorder event for one phase of a query. Its times are those of System.nanoTime, which all processes of a host
 * share, so benchmarks/QueryTimeline.java can join their recordings. It costs nothing without a recording.
 */
@Name("zaffre.Span")
@Category("Zaffre")
@StackTrace(false)
public final class SpanEvent extends Event {
    final String phase;
    final String id;
    final long startNanos;
    final long endNanos;

    private SpanEvent(String phase, String id, long startNanos, long endNanos) {
        this.phase = phase;
        this.id = id;
        this.startNanos = startNanos;
        this.endNanos = endNanos;
    }

    /** Records a phase of the query or attempt {@code id} that ends now. */
    public static void recordSpan(String phase, String id, long startNanos) {
        recordSpan(phase, id, startNanos, System.nanoTime());
    }

    public static void recordSpan(String phase, String id, long startNanos, long endNanos) {
        new SpanEvent(phase, id, startNanos, endNanos).commit();
    }
}
