package dev.zaffre.exchange;

import dev.zaffre.exchange.Inbox.Delivery;
import dev.zaffre.exchange.StreamMessages.Data;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.spill.FrameQueue;
import dev.zaffre.memory.Buffer;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Payloads;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The messages of one stream that have moved from an {@link Inbox} to disk. They have earned no credit yet. */
final class SpilledDeliveries {
    private record Envelope(Connection connection, Data header) {}

    private final ArrayDeque<Envelope> envelopes = new ArrayDeque<>();
    private final FrameQueue frames;

    SpilledDeliveries(OperatorContext context) {
        frames = new FrameQueue(context);
    }

    boolean isEmpty() {
        return envelopes.isEmpty();
    }

    /** Appends {@code delivery} and releases its payload. */
    void add(Delivery delivery) {
        try {
            if (delivery.header().tag() != null) {
                frames.add(Buffer.wrap(delivery.payload().nioBuffer()));
            }
            envelopes.add(new Envelope(delivery.connection(), delivery.header()));
        } finally {
            delivery.payload().release();
        }
    }

    /** Frees the frames that have been written, and starts to write others. */
    void continueSpill() {
        frames.spillFrames(0);
    }

    /** Starts to read the first message, and returns the future to wait for unless it is in memory. */
    @Nullable
    CompletableFuture<?> loadFirst() {
        return envelopes.element().header().tag() == null ? null : frames.loadFirst();
    }

    /** Removes the first message, which must be loaded. */
    Delivery removeFirst() {
        Envelope first = envelopes.remove();
        ByteBuf payload = first.header().tag() == null
                ? Unpooled.EMPTY_BUFFER
                : frames.removeFirst(frame -> Payloads.copyOf(frame.asSegment()));
        return new Delivery(first.connection(), first.header(), payload);
    }
}
