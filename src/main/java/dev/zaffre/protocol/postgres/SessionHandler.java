package dev.zaffre.protocol.postgres;

import dev.zaffre.common.SqlState;
import dev.zaffre.coordinator.query.ClientHeap;
import dev.zaffre.protocol.postgres.FrontendMessage.Terminate;
import dev.zaffre.protocol.postgres.MessageDecoder.Frame;
import dev.zaffre.storage.postgres.PostgresException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.timeout.IdleStateEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes a connection's messages, in order, to its session on a thread that may block, and reports the bytes that are
 * buffered in both directions. Its state is confined to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class SessionHandler extends ChannelDuplexHandler {
    /** A user event that closes the connection as soon as every message is answered, and no transaction or cursor is open. */
    record ShutdownEvent() {}

    /** Reading pauses while the queued messages take more. */
    private static final int MAX_QUEUED_BYTE_COUNT = 256 << 10;

    /** A larger write is split, so that a slow client's progress is visible within a row, also with TLS. */
    private static final int MAX_WRITE_BYTE_COUNT = 256 << 10;

    private static final int MESSAGE_OBJECT_BYTES = 64;
    private static final long PROBE_INTERVAL_MILLIS = 1000;

    private final Session session;
    private final ClientHeap messageHeap;
    private final Executor executor;
    private final LongConsumer bufferListener;
    private final Runnable progressListener;
    private final List<Runnable> queuedTasks = new ArrayList<>();
    private long queuedByteCount;
    private long unsentByteCount;
    private long retainedByteCount;
    private boolean isRunning;
    private boolean isProbeScheduled;
    private boolean isShuttingDown;
    private boolean hasFailed;
    private @Nullable Future<?> idleTransactionTimer;

    /** Takes ownership of {@code messageHeap}. */
    SessionHandler(
            Session session,
            ClientHeap messageHeap,
            Executor executor,
            LongConsumer bufferListener,
            Runnable progressListener) {
        this.messageHeap = messageHeap;
        this.session = session;
        this.executor = executor;
        this.bufferListener = bufferListener;
        this.progressListener = progressListener;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        if (hasFailed) {
            return;
        }
        cancelIdleTransactionTimer();
        Frame frame = (Frame) input;
        int byteCount = frame.byteCount() + MESSAGE_OBJECT_BYTES;
        messageHeap.addBytes(byteCount);
        queuedTasks.add(
                frame.message() instanceof Terminate ? context::close : () -> session.handleMessage(frame.message()));
        queuedByteCount += byteCount;
        bufferListener.accept(byteCount);
        context.channel().config().setAutoRead(queuedByteCount < MAX_QUEUED_BYTE_COUNT);
        scheduleProbe(context);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        dispatchTasks(context);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        cancelIdleTransactionTimer();
        queuedTasks.add(session::close);
        queuedTasks.add(messageHeap::close);
        dispatchTasks(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        hasFailed = true;
        queuedTasks.add(() -> session.reportFatalError(cause));
        queuedTasks.add(context::close);
        dispatchTasks(context);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && !isRunning && unsentByteCount == 0 && session.outlastsIdleTimeout()) {
            writeProbe(context);
        } else if (event instanceof IdleStateEvent && (!isRunning || unsentByteCount > 0)) {
            context.close();
        } else if (event instanceof ShutdownEvent) {
            isShuttingDown = true;
            handleIdleness(context);
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object output, ChannelPromise promise) {
        ByteBuf bytes = (ByteBuf) output;
        long byteCount = bytes.readableBytes();
        addUnsentBytes(byteCount);
        while (bytes.readableBytes() > MAX_WRITE_BYTE_COUNT) {
            context.write(bytes.readRetainedSlice(MAX_WRITE_BYTE_COUNT)).addListener(_ -> {
                progressListener.run();
                // The slices share their memory, which the last one releases.
                addUnsentBytes(0);
            });
        }
        context.write(bytes, promise).addListener(_ -> {
            progressListener.run();
            addUnsentBytes(-byteCount);
            handleIdleness(context);
        });
    }

    /** Acts if every message is answered, and the responses are sent. */
    private void handleIdleness(ChannelHandlerContext context) {
        if (isRunning
                || !queuedTasks.isEmpty()
                || unsentByteCount != 0
                || !context.channel().isActive()) {
            return;
        }
        Duration timeout = session.getIdleTransactionTimeout();
        if (isShuttingDown && !session.hasOpenWork()) {
            context.close();
        } else if (timeout.isPositive() && idleTransactionTimer == null) {
            idleTransactionTimer = context.executor()
                    .schedule(
                            () -> exceptionCaught(
                                    context,
                                    new PostgresException(
                                            SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                                            "The session exceeded idle_in_transaction_session_timeout="
                                                    + timeout.toMillis() + "ms; its transaction is rolled back")),
                            timeout.toMillis(),
                            TimeUnit.MILLISECONDS);
        }
    }

    private void cancelIdleTransactionTimer() {
        if (idleTransactionTimer != null) {
            idleTransactionTimer.cancel(false);
            idleTransactionTimer = null;
        }
    }

    /** While reading is paused, only a write detects a closed connection. ParameterStatus is valid at any time. */
    private void scheduleProbe(ChannelHandlerContext context) {
        if (isProbeScheduled
                || context.channel().config().isAutoRead()
                || !context.channel().isActive()) {
            return;
        }
        isProbeScheduled = true;
        context.executor().schedule(() -> sendProbe(context), PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void sendProbe(ChannelHandlerContext context) {
        isProbeScheduled = false;
        if (unsentByteCount == 0 && !context.channel().config().isAutoRead()) {
            writeProbe(context);
        }
        scheduleProbe(context);
    }

    private static void writeProbe(ChannelHandlerContext context) {
        MessageWriter writer = new MessageWriter(context.channel());
        writer.writeParameterStatus("server_encoding", "UTF8");
        writer.flush();
    }

    private void addUnsentBytes(long change) {
        unsentByteCount += change;
        bufferListener.accept(change);
    }

    /** Runs on the executor, until {@code tasks} are done or the session waits. */
    private void runTasks(Iterator<Runnable> tasks, CompletableFuture<Void> end) {
        try {
            CompletableFuture<?> blocker = session.continueResponse();
            while (blocker == null && tasks.hasNext()) {
                tasks.next().run();
                blocker = session.continueResponse();
            }
            if (blocker == null) {
                end.complete(null);
            } else {
                blocker.whenCompleteAsync((_, _) -> runTasks(tasks, end), executor);
            }
        } catch (RuntimeException | Error e) {
            end.completeExceptionally(e);
        }
    }

    private void dispatchTasks(ChannelHandlerContext context) {
        if (isRunning || queuedTasks.isEmpty()) {
            return;
        }
        List<Runnable> tasks = List.copyOf(queuedTasks);
        long byteCount = queuedByteCount;
        queuedTasks.clear();
        queuedByteCount = 0;
        isRunning = true;
        context.channel().config().setAutoRead(true);
        CompletableFuture<Void> end = new CompletableFuture<>();
        executor.execute(() -> runTasks(tasks.iterator(), end));
        end.whenCompleteAsync(
                (_, failure) -> {
                    isRunning = false;
                    messageHeap.addBytes(-byteCount);
                    bufferListener.accept(session.getRetainedByteCount() - retainedByteCount - byteCount);
                    retainedByteCount = session.getRetainedByteCount();
                    if (failure != null) {
                        context.close();
                    }
                    dispatchTasks(context);
                    handleIdleness(context);
                },
                context.executor());
    }
}
