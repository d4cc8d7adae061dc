package dev.zaffre.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.exchange.StreamMessages.Credit;
import dev.zaffre.exchange.StreamMessages.Data;
import dev.zaffre.exchange.StreamMessages.End;
import dev.zaffre.exchange.StreamMessages.StreamId;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.spill.FrameQueue;
import dev.zaffre.memory.Buffer;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Payloads;
import dev.zaffre.transport.Priority;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The sending end of a stream. Its task calls everything but {@link #addCredit}. */
final class OutboundStream implements FrameSink {
    private static final int MAX_FRAME_SIZE = 640 << 10;
    private static final int MAX_BATCHED_FRAME_SIZE = 16 << 10;

    private final StreamId id;
    private final AttemptExchanges exchanges;
    private final Connection connection;
    private final OperatorContext context;
    private final SendMode mode;
    /** The frames are in the task's memory, whose pool reuses pages; Netty's would fault them in for each long queue. */
    private final FrameQueue frames;

    private final ArrayDeque<FrameTag> tags = new ArrayDeque<>();
    private long nextSequence;
    private long sentBytes;
    private long rowCount;
    private @Nullable End unsentEnd;
    private boolean finished;

    @GuardedBy("this")
    private long byteLimit;

    @GuardedBy("this")
    private int window = StreamMessages.INITIAL_WINDOW;

    @GuardedBy("this")
    private CompletableFuture<Void> nextCredit = new CompletableFuture<>();

    OutboundStream(
            StreamId id, AttemptExchanges exchanges, Connection connection, OperatorContext context, SendMode mode) {
        this.id = id;
        this.exchanges = exchanges;
        this.connection = connection;
        this.context = context;
        this.mode = mode;
        byteLimit = mode == SendMode.ON_DEMAND ? 0 : StreamMessages.INITIAL_WINDOW;
        frames = new FrameQueue(context);
    }

    @Override
    public synchronized int getFrameSize() {
        return mode.runsAhead() ? MAX_FRAME_SIZE : Math.min(window, MAX_FRAME_SIZE);
    }

    @Override
    public boolean isLocal() {
        return connection.isLocal();
    }

    @Override
    public void write(Buffer frame, FrameTag tag) {
        frames.add(frame);
        tags.add(tag);
        rowCount += tag.rowCount();
    }

    @Override
    public void finish(SplitCoverage coverage) {
        finished = true;
        unsentEnd = new End(
                rowCount,
                coverage,
                exchanges.takeUnreportedWork(context.getFragment().cpuAccount()));
    }

    @Override
    public @Nullable CompletableFuture<?> flush() {
        if (mode == SendMode.ON_DEMAND && nextSequence == 0 && !tags.isEmpty()) {
            send(null, Unpooled.EMPTY_BUFFER);
        }
        while (!tags.isEmpty()) {
            CompletableFuture<?> transfer = frames.getBlocker();
            if (transfer != null) {
                return transfer;
            }
            CompletableFuture<?> credit = findMissingCredit();
            if (credit != null) {
                return mode.runsAhead() && !finished && context.getMemory().canGrow(MAX_FRAME_SIZE) ? null : credit;
            }
            CompletableFuture<?> read = frames.loadFirst();
            if (read != null) {
                return read;
            }
            send(tags.remove(), frames.removeFirst(frame -> Payloads.copyOf(frame.asSegment())));
        }
        if (unsentEnd != null) {
            send(null, Unpooled.EMPTY_BUFFER);
        }
        return null;
    }

    @Override
    public boolean spillFrames(long maxResidentBytes) {
        return frames.spillFrames(maxResidentBytes);
    }

    @Override
    public void close() {
        frames.close();
        tags.clear();
    }

    void addCredit(Credit credit) {
        CompletableFuture<Void> awaitedCredit;
        synchronized (this) {
            byteLimit = credit.consumedBytes() + credit.window();
            window = credit.window();
            awaitedCredit = nextCredit;
            nextCredit = new CompletableFuture<>();
        }
        awaitedCredit.complete(null);
    }

    private synchronized @Nullable CompletableFuture<?> findMissingCredit() {
        return sentBytes < byteLimit ? null : nextCredit;
    }

    /** Sends one message, with the end marker if nothing else is left. */
    private void send(@Nullable FrameTag tag, ByteBuf payload) {
        End end = null;
        if (tags.isEmpty()) {
            end = unsentEnd;
            unsentEnd = null;
        }
        sentBytes += payload.readableBytes();
        Data data = new Data(id, nextSequence++, tag, end);
        if (connection.isLocal()) {
            exchanges.receiveData(connection, data, payload);
            payload.release();
            return;
        }
        boolean isBatched =
                mode == SendMode.BATCHED && end != null && payload.readableBytes() <= MAX_BATCHED_FRAME_SIZE;
        Priority priority = context.getFragment().cpuAccount().isInteractive() ? Priority.INTERACTIVE : Priority.BULK;
        connection.send(StreamMessages.DATA, data, payload, isBatched ? Priority.BATCHED : priority);
    }
}
