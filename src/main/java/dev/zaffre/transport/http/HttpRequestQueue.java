package dev.zaffre.transport.http;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Passes a connection's requests on one at a time, so that responses to pipelined requests stay in order. The socket is
 * read meanwhile, which detects a client that disconnects while it waits.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Promises and the pipeline report failures.
final class HttpRequestQueue extends ChannelDuplexHandler {
    private static final int MAX_QUEUED_REQUESTS = 16;

    private final Queue<FullHttpRequest> requests = new ArrayDeque<>();
    private final ConnectionLimiter.Usage usage;
    private boolean isResponsePending;
    private int dispatchedBodySize;

    HttpRequestQueue(ConnectionLimiter.Usage usage) {
        this.usage = usage;
    }

    boolean owesResponse() {
        return isResponsePending || !requests.isEmpty();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object request) {
        requests.add((FullHttpRequest) request);
        dispatchRequest(context);
    }

    @Override
    public void write(ChannelHandlerContext context, Object part, ChannelPromise promise) {
        int size = part instanceof HttpContent content ? content.content().readableBytes() : 0;
        usage.addBytes(size);
        context.write(part, promise.unvoid().addListener(_ -> usage.addBytes(-size)));
        if (part instanceof LastHttpContent) {
            usage.addBytes(-dispatchedBodySize);
            isResponsePending = false;
            if (!requests.isEmpty()) {
                context.executor().execute(() -> dispatchRequest(context));
            }
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        context.fireChannelWritabilityChanged();
        if (!requests.isEmpty()) {
            context.executor().execute(() -> dispatchRequest(context));
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        requests.forEach(FullHttpRequest::release);
        requests.clear();
    }

    private void dispatchRequest(ChannelHandlerContext context) {
        if (!isResponsePending && !requests.isEmpty() && context.channel().isWritable()) {
            isResponsePending = true;
            dispatchedBodySize = requests.element().content().readableBytes();
            context.fireChannelRead(requests.remove());
        }
        context.channel().config().setAutoRead(requests.size() < MAX_QUEUED_REQUESTS);
    }
}
