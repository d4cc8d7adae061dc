package dev.zaffre.coordinator.result;

import dev.zaffre.exchange.Frame;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.FrameTag;
import dev.zaffre.exchange.SplitCoverage;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.Buffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes the rows of one attempt on to {@code target} if there are {@code expectedRowCount} of them, and otherwise drops them. */
public final class TrialTarget implements ResultTarget {
    /** The rows wait in the memory of the root task, and then enter the spool without backpressure. */
    public static final long MAX_BYTE_COUNT = 2 << 20;

    private static final int FRAME_SIZE = 64 << 10;

    private final ResultTarget target;
    private final long expectedRowCount;
    private volatile boolean isTooLarge;

    public TrialTarget(ResultTarget target, long expectedRowCount) {
        this.target = target;
        this.expectedRowCount = expectedRowCount;
    }

    /** Returns whether the rows were dropped because they exceed {@link #MAX_BYTE_COUNT}. */
    public boolean isTooLarge() {
        return isTooLarge;
    }

    @Override
    public FrameSink openSink(OperatorContext context, DeliveryMarker marker) {
        return new Sink(context, marker);
    }

    @Override
    public boolean isComplete() {
        return target.isComplete();
    }

    @Override
    public boolean tryAbandonAttempt() {
        return target.tryAbandonAttempt();
    }

    @Override
    public void prepareRetry() {
        target.prepareRetry();
    }

    private final class Sink implements FrameSink {
        private final OperatorContext context;
        private final DeliveryMarker marker;
        private final List<Frame> frames = new ArrayList<>();
        private long rowCount;
        private long byteCount;
        private @Nullable FrameSink targetSink;

        Sink(OperatorContext context, DeliveryMarker marker) {
            this.context = context;
            this.marker = marker;
        }

        @Override
        public int getFrameSize() {
            return FRAME_SIZE;
        }

        @Override
        public void write(Buffer frame, FrameTag tag) {
            byteCount += frame.size();
            isTooLarge = byteCount > MAX_BYTE_COUNT;
            if (!isTooLarge) {
                rowCount += tag.rowCount();
                frames.add(Frame.copyOf(frame, tag, context.getMemory()));
            }
        }

        @Override
        public void finish(SplitCoverage coverage) {
            if (rowCount == expectedRowCount) {
                FrameSink sink = target.openSink(context, marker);
                targetSink = sink;
                frames.forEach(frame -> sink.write(frame.bytes(), frame.tag()));
                sink.finish(coverage);
            }
        }

        @Override
        public @Nullable CompletableFuture<?> flush() {
            return targetSink == null ? null : targetSink.flush();
        }

        @Override
        public void close() {
            if (targetSink != null) {
                targetSink.close();
            }
        }
    }
}
