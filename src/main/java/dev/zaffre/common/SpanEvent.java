package dev.zaffre.common;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import jdk.jfr.Category;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/**
 * A Flight Recorder event for one phase of a query. Its times are those of System.nanoTime, which all processes of a host
 * share. benchmarks/QueryTimeline.java joins the recordings of one host, and benchmarks/dense those of many. It costs nothing without a recording.
 */
@Name("zaffre.Span")
@Category("Zaffre")
@StackTrace(false)
public final class SpanEvent extends Event {
    final String phase;
    final String id;
    final long startNanos;
    final long endNanos;
    String detail = "";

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

    /** Calls {@code detail} only during a recording. */
    public static void recordSpan(String phase, String id, long startNanos, long endNanos, Supplier<String> detail) {
        SpanEvent event = new SpanEvent(phase, id, startNanos, endNanos);
        if (event.isEnabled()) {
            event.detail = detail.get();
            event.commit();
        }
    }

    /** Records a phase from now until {@code future} completes. */
    public static void recordWait(String phase, String id, CompletableFuture<?> future) {
        if (new SpanEvent(phase, id, 0, 0).isEnabled()) {
            long startNanos = System.nanoTime();
            var _ = future.whenComplete((_, _) -> recordSpan(phase, id, startNanos));
        }
    }
}
