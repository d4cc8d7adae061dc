package dev.zaffre.exchange;

import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.exchange.Inbox.Delivery;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.Buffer;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the verified frames of some of a task's streams, up to their end markers. */
public final class FrameCursor {
    private final InboundStreams streams;
    private int inputIndex;
    private int openStreamCount;
    private @Nullable ByteBuf currentPayload;

    /** Reads {@code streamCount} streams: consecutive ones from {@code inputIndex} on, or {@link Inbox#ANY_INPUT}. */
    FrameCursor(InboundStreams streams, int inputIndex, int streamCount) {
        this.streams = streams;
        this.inputIndex = inputIndex;
        this.openStreamCount = streamCount;
    }

    /** Returns the next frame if one has arrived. It is valid until the next call. */
    public @Nullable Frame poll() {
        releaseFrame();
        while (!isFinished()) {
            Delivery delivery = streams.poll(inputIndex);
            if (delivery == null) {
                return null;
            }
            currentPayload = delivery.payload();
            streams.consume(delivery);
            if (delivery.header().end() != null) {
                openStreamCount--;
                inputIndex += inputIndex == Inbox.ANY_INPUT ? 0 : 1;
            }
            FrameTag tag = delivery.header().tag();
            if (tag != null) {
                return new Frame(verifyPayload(delivery), tag);
            }
            releaseFrame();
        }
        return null;
    }

    /** Returns whether {@link #poll} has returned the last frame. */
    public boolean isFinished() {
        return openStreamCount == 0;
    }

    public @Nullable CompletableFuture<?> getBlocker() {
        return isFinished() ? null : streams.getBlocker(inputIndex);
    }

    /** Releases the last frame. */
    public void releaseFrame() {
        if (currentPayload != null) {
            currentPayload.release();
            currentPayload = null;
        }
    }

    void spillDeliveries(OperatorContext context) {
        streams.spillDeliveries(context);
    }

    private static Buffer verifyPayload(Delivery delivery) {
        Buffer bytes = Buffer.wrap(delivery.payload().nioBuffer());
        try {
            BatchDecoder.verifyChecksum(bytes);
        } catch (ZaffreException e) {
            throw new ZaffreException(
                    ErrorCode.WORKER_LOST,
                    "Rows from " + delivery.connection() + " arrived damaged: " + e.getMessage(),
                    e);
        }
        return bytes;
    }
}
