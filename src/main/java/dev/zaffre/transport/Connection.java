package dev.zaffre.transport;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.transport.Envelope.Kind;
import dev.zaffre.transport.codec.Ignorable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection to one process; either end can send and call. It is thread-safe and never blocks. Its queues are
 * unbounded, so senders of data use credits. A message is lost only if the connection closes, and a closed connection
 * never reopens. Futures and close listeners normally run on the event loop, which they must not block.
 *
 * <p>A connection closes after some minutes without use, unless either end has a pending call or a close listener. So
 * whoever keeps one for later holds it with a close listener.
 *
 * <p>A method that takes a payload takes over one reference to it, also when it fails.
 */
public final class Connection {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);

    private static final int EXPIRED = -1;

    /** {@code sqlState} is a string, so that a later release can add one. A node of cluster version 11 sends none. */
    record RemoteError(
            ErrorCode code,
            String message,
            @Ignorable @Nullable String sqlState) {}

    private record PendingCall<R>(Class<R> responseClass, CompletableFuture<Response<R>> future) {
        void complete(Envelope envelope, ByteBuf payload) throws IOException {
            if (envelope.kind() == Kind.ERROR) {
                RemoteError error = envelope.readBody(RemoteError.class);
                future.completeExceptionally(
                        new ZaffreException(error.code(), SqlState.findByCode(error.sqlState()), error.message()));
            } else if (!future.complete(new Response<>(envelope.readBody(responseClass), payload.retain()))) {
                payload.release();
            }
        }
    }

    private final String remoteAddress;
    private final EventLoop eventLoop;
    private final Link link;
    private final Dispatcher dispatcher;
    private final AtomicLong lastCallId = new AtomicLong();
    private final Map<Long, PendingCall<?>> pendingCalls = new ConcurrentHashMap<>();
    private final Set<Runnable> closeListeners = ConcurrentHashMap.newKeySet();
    private final AtomicReference<@Nullable String> closeReason = new AtomicReference<>();
    private final AtomicLong receivedMessageCount = new AtomicLong();
    /** The sweeps since the last use, or EXPIRED. */
    private final AtomicInteger idleSweepCount = new AtomicInteger();

    private volatile @Nullable Peer peer;
    private volatile int protocolVersion;

    Connection(String remoteAddress, EventLoop eventLoop, Link link, Dispatcher dispatcher) {
        this.remoteAddress = remoteAddress;
        this.eventLoop = eventLoop;
        this.link = link;
        this.dispatcher = dispatcher;
    }

    /** Returns the peer, which is known in handlers and once any call has been answered. */
    public Peer getPeer() {
        Peer result = peer;
        if (result == null) {
            throw new IllegalStateException("The connection to " + remoteAddress + " is not established yet");
        }
        return result;
    }

    /** Returns the newest cluster version that the releases of both ends support, or 0 until {@link #wasEstablished}. */
    public int getProtocolVersion() {
        return protocolVersion;
    }

    /** Returns whether both ends are this node. */
    public boolean isLocal() {
        return link instanceof LocalLink;
    }

    /** Returns whether the handshake has succeeded. Until then, the peer has received no message. */
    public boolean wasEstablished() {
        return peer != null;
    }

    /** Returns whether the connection is connecting or connected. */
    public boolean isOpen() {
        return closeReason.get() == null;
    }

    /** Returns how many messages have arrived. While it grows, the peer is alive, however late its responses are. */
    public long getReceivedMessageCount() {
        return receivedMessageCount.get();
    }

    /** Returns the thread that runs this connection's handlers. */
    public EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Sends a CONTROL message without a payload. */
    public <H> void send(MessageType<H> type, H header) {
        send(type, header, Unpooled.EMPTY_BUFFER, Priority.CONTROL);
    }

    public <H> void send(MessageType<H> type, H header, ByteBuf payload, Priority priority) {
        sendMessage(Kind.ONE_WAY, 0, type.name(), header, payload, priority);
    }

    /** Makes a CONTROL call without payloads. */
    public <H, R> CompletableFuture<R> call(RequestType<H, R> type, H header, Duration timeout) {
        return call(type, header, Priority.CONTROL, timeout);
    }

    /** Makes a call without payloads. */
    public <H, R> CompletableFuture<R> call(RequestType<H, R> type, H header, Priority priority, Duration timeout) {
        return call(type, header, Unpooled.EMPTY_BUFFER, priority, timeout).thenApply(response -> {
            response.payload().release();
            return response.header();
        });
    }

    /**
     * Sends a request. The future fails with the handler's {@link ZaffreException}, or with a {@link
     * TransportException}. The caller releases the payload of the response.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The dependent stage only cleans up.
    public <H, R> CompletableFuture<Response<R>> call(
            RequestType<H, R> type, H header, ByteBuf payload, Priority priority, Duration timeout) {
        long callId = lastCallId.incrementAndGet();
        CompletableFuture<Response<R>> future = new CompletableFuture<>();
        pendingCalls.put(callId, new PendingCall<>(type.responseClass(), future));
        try {
            sendMessage(Kind.REQUEST, callId, type.name(), header, payload, priority);
            Future<?> timer = eventLoop.schedule(
                    () -> future.completeExceptionally(new TransportException(
                            "No response to " + type.name() + " from " + this + " within " + timeout.toMillis() + " ms",
                            true)),
                    timeout.toNanos(),
                    TimeUnit.NANOSECONDS);
            future.whenComplete((_, _) -> timer.cancel(false));
        } catch (RejectedExecutionException _) {
            close("the transport is closed");
        } catch (RuntimeException e) {
            future.completeExceptionally(e);
        }
        future.whenComplete((_, _) -> pendingCalls.remove(callId));
        if (!isOpen()) {
            future.completeExceptionally(createCloseException());
        }
        return future;
    }

    /** Runs {@code listener} once, when the connection closes or fails to connect; at once if it already has. */
    public void addCloseListener(Runnable listener) {
        closeListeners.add(listener);
        if (!isOpen()) {
            runCloseListener(listener);
        }
    }

    public void removeCloseListener(Runnable listener) {
        closeListeners.remove(listener);
    }

    /** Describes why the connection closed. */
    public TransportException createCloseException() {
        return new TransportException("Lost the connection to " + this + ": " + closeReason.get(), false);
    }

    /** Drops queued messages, and fails pending calls and runs the close listeners on the calling thread. */
    public void close(String reason) {
        if (closeReason.compareAndSet(null, reason)) {
            link.close();
            pendingCalls.values().forEach(call -> call.future().completeExceptionally(createCloseException()));
            closeListeners.forEach(this::runCloseListener);
        }
    }

    @Override
    public String toString() {
        Peer knownPeer = peer;
        return knownPeer == null ? remoteAddress : knownPeer.nodeId() + " (" + remoteAddress + ")";
    }

    void setPeer(Peer authenticatedPeer, int negotiatedVersion) {
        protocolVersion = negotiatedVersion;
        peer = authenticatedPeer;
    }

    /** Restarts the idle period, or returns false if the connection is closed or about to be. */
    boolean tryMarkUsed() {
        return idleSweepCount.updateAndGet(count -> count == EXPIRED ? EXPIRED : 0) == 0 && isOpen();
    }

    /** Counts a sweep, and closes the connection at the one that follows {@code maxSweepCount} without use. */
    void closeIfIdle(int maxSweepCount) {
        if (isHeld()) {
            tryMarkUsed();
        } else if (idleSweepCount.compareAndSet(maxSweepCount, EXPIRED)) {
            close("it was idle");
        } else {
            idleSweepCount.updateAndGet(count -> count == EXPIRED ? EXPIRED : count + 1);
        }
    }

    /** Counts a sweep, and sends a message if this end holds the connection but has not used it since the last one. */
    void sendKeepAliveIfHeld() {
        if (idleSweepCount.getAndIncrement() > 0 && isHeld()) {
            sendMessage(Kind.KEEP_ALIVE, 0, "", Empty.INSTANCE, Unpooled.EMPTY_BUFFER, Priority.CONTROL);
        }
    }

    private boolean isHeld() {
        return !closeListeners.isEmpty() || !pendingCalls.isEmpty();
    }

    /** Handles and releases {@code message}. Called on the event loop. */
    void receiveMessage(Message message) {
        try {
            if (tryMarkUsed()) {
                receivedMessageCount.incrementAndGet();
                if (!(link instanceof LocalLink)) {
                    dispatcher.countReceived(message);
                }
                dispatchEnvelope(Envelope.decode(message.header()), message);
            }
        } catch (IOException e) {
            LOGGER.warn("Closing the connection to {}: {}", this, e.toString());
            close(e.toString());
        } finally {
            message.payload().release();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Failures are sent to the caller.
    private void dispatchEnvelope(Envelope envelope, Message message) throws IOException {
        long callId = envelope.callId();
        Priority priority = message.priority();
        switch (envelope.kind()) {
            case ONE_WAY -> dispatcher.dispatchMessage(this, envelope, message.payload());
            case REQUEST ->
                dispatcher
                        .dispatchRequest(this, envelope, message.payload())
                        .thenAccept(response ->
                                sendMessage(Kind.RESPONSE, callId, "", response.header(), response.payload(), priority))
                        .exceptionally(failure -> sendError(callId, ZaffreException.from(failure)));
            case RESPONSE, ERROR -> {
                PendingCall<?> call = pendingCalls.get(callId);
                if (call != null) {
                    call.complete(envelope, message.payload());
                }
            }
            case KEEP_ALIVE -> {}
            case HANDSHAKE -> throw new IOException("Received a handshake message after authentication");
        }
    }

    private @Nullable Void sendError(long callId, ZaffreException failure) {
        if (failure.getCode() == ErrorCode.INTERNAL_ERROR) {
            LOGGER.error("A request from {} failed", this, failure);
        }
        RemoteError error = new RemoteError(
                failure.getCode(), failure.getMessage(), failure.getSqlState().getCode());
        sendMessage(Kind.ERROR, callId, "", error, Unpooled.EMPTY_BUFFER, Priority.CONTROL);
        return null;
    }

    private void sendMessage(
            Kind kind, long callId, String typeName, Object header, ByteBuf payload, Priority priority) {
        Message message;
        try {
            message = new Message(priority, Envelope.encode(kind, callId, typeName, header), payload);
            checkLength("header", message.header().length, Message.MAX_HEADER_BYTE_COUNT);
            checkLength("payload", payload.readableBytes(), Payloads.MAX_BYTE_COUNT);
        } catch (RuntimeException e) {
            payload.release();
            throw e;
        }
        tryMarkUsed();
        if (!(link instanceof LocalLink)) {
            dispatcher.countSent(message);
        }
        link.sendMessage(message);
    }

    private static void checkLength(String part, int length, int limit) {
        if (length > limit) {
            throw new ZaffreException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "A message " + part + " of " + length + " bytes exceeds the limit of " + limit + " bytes");
        }
    }

    private void runCloseListener(Runnable listener) {
        try {
            if (closeListeners.remove(listener)) {
                listener.run();
            }
        } catch (RuntimeException e) {
            LOGGER.error("A close listener of the connection to {} failed", this, e);
        }
    }
}
