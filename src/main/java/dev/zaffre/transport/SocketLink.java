package dev.zaffre.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The send queues of one socket. Frames move to the channel only while it is writable, so that an urgent message waits
 * for a few frames at most. All messages that were queued since the event loop's last turn share one flush.
 */
final class SocketLink implements Link {
    private static final int INTERACTIVE_FRAMES_PER_BULK_FRAME = 8;
    /** Bounds one turn, so that the event loop also reads and serves other connections. */
    private static final int MAX_FRAMES_PER_FLUSH = 256;

    private final EventLoop eventLoop;
    private final BatchFlusher batches;
    private final SendQueue control = new SendQueue();
    private final SendQueue interactive = new SendQueue();
    private final SendQueue bulk = new SendQueue();
    private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
    private volatile boolean isClosed;

    // Accessed on the event loop only.
    private @Nullable Channel channel;
    private int interactiveFrameCount;

    SocketLink(EventLoop eventLoop, BatchFlusher batches) {
        this.eventLoop = eventLoop;
        this.batches = batches;
    }

    /** Starts sending on {@code authenticatedChannel}. Called on the event loop. */
    void attachChannel(Channel authenticatedChannel) {
        channel = authenticatedChannel;
        scheduleFlush();
    }

    @Override
    public void sendMessage(Message message) {
        SendQueue queue = switch (message.priority()) {
            case CONTROL, BATCHED -> control;
            case INTERACTIVE -> interactive;
            case BULK -> bulk;
        };
        queue.messages.add(message);
        if (isClosed) {
            queue.dropMessages();
        } else if (message.priority() == Priority.BATCHED) {
            batches.addLink(this, eventLoop);
        } else {
            scheduleFlush();
        }
    }

    @Override
    public void close() {
        isClosed = true;
        scheduleFlush();
    }

    void scheduleFlush() {
        if (isFlushScheduled.compareAndSet(false, true)) {
            try {
                eventLoop.execute(this::flushQueues);
            } catch (RejectedExecutionException _) {
                isClosed = true;
                dropQueues();
            }
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failure to close leaves nothing to do.
    private void flushQueues() {
        isFlushScheduled.set(false);
        boolean shouldClose = isClosed;
        if (channel != null) {
            try {
                writeFrames(channel);
            } catch (RuntimeException | OutOfMemoryError e) {
                // The pipeline closes the connection, so that both ends fail their calls at once.
                channel.pipeline().fireExceptionCaught(e);
            }
            channel.flush();
            if (shouldClose) {
                channel.close();
            }
        }
        if (shouldClose) {
            dropQueues();
        }
    }

    private void writeFrames(Channel output) {
        for (int frameCount = 0; frameCount < MAX_FRAMES_PER_FLUSH; frameCount++) {
            SendQueue queue = output.isWritable() ? selectQueue() : null;
            if (queue == null) {
                return;
            }
            queue.writeFrame(output);
        }
        scheduleFlush();
    }

    private @Nullable SendQueue selectQueue() {
        if (control.hasFrames()) {
            return control;
        }
        boolean hasBulkFrames = bulk.hasFrames();
        if (interactive.hasFrames()
                && (!hasBulkFrames || ++interactiveFrameCount <= INTERACTIVE_FRAMES_PER_BULK_FRAME)) {
            return interactive;
        }
        interactiveFrameCount = 0;
        return hasBulkFrames ? bulk : null;
    }

    private void dropQueues() {
        for (SendQueue queue : new SendQueue[] {control, interactive, bulk}) {
            queue.dropMessages();
            queue.dropPartialMessage();
        }
    }

    private static final class SendQueue {
        final Queue<Message> messages = new ConcurrentLinkedQueue<>();
        private @Nullable FrameEncoder encoder;

        boolean hasFrames() {
            return encoder != null || !messages.isEmpty();
        }

        void writeFrame(Channel output) {
            if (encoder == null) {
                Message message = messages.poll();
                if (message == null) {
                    return;
                }
                encoder = new FrameEncoder(message);
            }
            if (encoder.writeFrame(output)) {
                encoder = null;
            }
        }

        void dropMessages() {
            for (Message message = messages.poll(); message != null; message = messages.poll()) {
                message.payload().release();
            }
        }

        void dropPartialMessage() {
            if (encoder != null) {
                encoder.releaseMessage();
                encoder = null;
            }
        }
    }
}
