package dev.zaffre.transport.http;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.transport.TransportSettings;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import org.jspecify.annotations.Nullable;

/**
 * Collects and accounts request bodies. It discards a body that exceeds a limit, and passes on a request that has failed
 * with {@link BodyRefusal}, so that the error takes its position among the responses to pipelined requests.
 */
final class RequestAggregator extends HttpObjectAggregator {
    /** A body up to this size is received however full the buffers are. */
    private static final int MAX_SMALL_BODY_SIZE = 64 << 10;

    /** Why a body was discarded. */
    static final class BodyRefusal extends ZaffreException {
        private final boolean keepsConnection;

        private BodyRefusal(ErrorCode code, String message, HttpMessage request) {
            super(code, message);
            // A client that waits for 100 Continue never sends the body that the decoder now expects.
            keepsConnection = !HttpUtil.is100ContinueExpected(request);
        }

        FullHttpResponse createResponse() {
            FullHttpResponse response = HttpResponses.createError(this);
            if (getCode() == ErrorCode.INVALID_REQUEST) {
                response.setStatus(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE);
            }
            HttpUtil.setKeepAlive(response, keepsConnection);
            return response;
        }
    }

    private final ConnectionLimiter limiter;
    private final ConnectionLimiter.Usage usage;
    private final HttpRequestQueue queue;
    private long incompleteBytes;
    private boolean isLengthRefused;

    RequestAggregator(ConnectionLimiter limiter, ConnectionLimiter.Usage usage, HttpRequestQueue queue) {
        super(HttpServer.MAX_REQUEST_BYTE_COUNT);
        this.limiter = limiter;
        this.usage = usage;
        this.queue = queue;
    }

    /** Netty calls it first for each request. No interim response may precede or interrupt the response to an earlier one. */
    @Override
    protected @Nullable Object newContinueResponse(HttpMessage request, int maxLength, ChannelPipeline pipeline) {
        isLengthRefused =
                HttpUtil.getContentLength(request, 0L) > (limiter.acceptsLargeBody() ? maxLength : MAX_SMALL_BODY_SIZE);
        return isLengthRefused || queue.owesResponse() ? null : super.newContinueResponse(request, maxLength, pipeline);
    }

    @Override
    protected boolean isContentLengthInvalid(HttpMessage request, int maxLength) {
        return isLengthRefused;
    }

    @Override
    protected void aggregate(FullHttpMessage request, HttpContent content) throws Exception {
        super.aggregate(request, content);
        incompleteBytes += content.content().readableBytes();
        usage.addBytes(content.content().readableBytes());
    }

    /** From here on, {@link HttpRequestQueue} releases the body's bytes. */
    @Override
    protected void finishAggregation(FullHttpMessage request) throws Exception {
        super.finishAggregation(request);
        incompleteBytes = 0;
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage request) {
        boolean isBusy = isLengthRefused && HttpUtil.getContentLength(request, 0L) <= maxContentLength();
        usage.addBytes(-incompleteBytes);
        incompleteBytes = 0;
        BodyRefusal refusal = isBusy
                ? new BodyRefusal(
                        ErrorCode.BUSY,
                        "Other connections hold half of " + TransportSettings.HTTP_BUFFER_LIMIT.key()
                                + ", so no request body over " + MAX_SMALL_BODY_SIZE + " bytes is accepted",
                        request)
                : new BodyRefusal(
                        ErrorCode.INVALID_REQUEST,
                        "The request body exceeds the limit of " + maxContentLength() + " bytes",
                        request);
        FullHttpRequest failedRequest = new DefaultFullHttpRequest(request.protocolVersion(), HttpMethod.POST, "/");
        failedRequest.setDecoderResult(DecoderResult.failure(refusal));
        context.fireChannelRead(failedRequest);
    }
}
