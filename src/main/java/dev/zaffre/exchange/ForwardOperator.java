package dev.zaffre.exchange;

import dev.zaffre.columnar.Batch;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SourceOperator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The only operator of a task that passes frames on without decoding them. */
public final class ForwardOperator implements SourceOperator {
    private final InboundStreams streams;
    private final FrameCursor cursor;
    private final List<FrameSink> sinks;
    private final OperatorContext context;
    private @Nullable CompletableFuture<?> sinkBlocker;
    private boolean sinkFinished;

    public ForwardOperator(InboundStreams streams, InputOrder order, List<FrameSink> sinks, OperatorContext context) {
        this.context = context;
        this.streams = streams;
        this.cursor = streams.openAll(order);
        this.sinks = sinks;
    }

    @Override
    public @Nullable Batch getOutput() {
        if (sinkBlocker == null) {
            Frame frame = cursor.poll();
            if (frame != null) {
                sinks.get(frame.tag().sinkIndex())
                        .write(frame.bytes(), frame.tag().withSinkIndex(0));
                cursor.releaseFrame();
            }
            if (cursor.isFinished()) {
                FrameSink.finishAll(sinks, streams.getCoverage());
                sinkFinished = true;
            }
        }
        sinkBlocker = FrameSink.flushAll(sinks);
        return null;
    }

    @Override
    public boolean isFinished() {
        return sinkFinished && sinkBlocker == null;
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return sinkBlocker != null ? sinkBlocker : cursor.getBlocker();
    }

    @Override
    public void releaseBuffers() {
        streams.spillDeliveries(context);
    }

    @Override
    public void close() {
        cursor.releaseFrame();
        sinks.forEach(FrameSink::close);
    }
}
