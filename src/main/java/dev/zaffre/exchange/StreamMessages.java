package dev.zaffre.exchange;

import dev.zaffre.common.Work;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.MessageType;
import dev.zaffre.transport.RequestType;
import org.jspecify.annotations.Nullable;

/** The messages of a stream, which carries frames from one task to another. */
final class StreamMessages {
    static final MessageType<Data> DATA = new MessageType<>("exchange.data", Data.class);
    static final MessageType<Credit> CREDIT = new MessageType<>("exchange.credit", Credit.class);
    static final RequestType<Empty, Empty> PING = new RequestType<>("exchange.ping", Empty.class, Empty.class);

    /** The unacknowledged bytes that a new stream may have. Its receiver widens the window while it keeps up. */
    static final int INITIAL_WINDOW = 64 << 10;

    private StreamMessages() {}

    /** The stream is input {@code inputIndex} of task {@code taskId}. */
    record StreamId(String attemptId, int taskId, int inputIndex) {}

    /**
     * A frame, the end marker, or both. With neither, it asks for the first credit of a {@link SendMode#ON_DEMAND} stream.
     *
     * @param sequence restores the order of messages that were sent at different priorities
     * @param tag describes the frame in the payload
     */
    record Data(
            StreamId stream,
            long sequence,
            @Nullable FrameTag tag,
            @Nullable End end) {}

    /**
     * The end marker. Only this ends a stream; a closed connection never does.
     *
     * @param work what the sending node has used or received for the attempt, and that no earlier marker has
     */
    record End(long rowCount, SplitCoverage coverage, Work work) {}

    /** Lets the sender continue while it has sent fewer than {@code consumedBytes + window} bytes. */
    record Credit(StreamId stream, long consumedBytes, int window) {}
}
