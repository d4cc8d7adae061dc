package dev.zaffre.transport.http;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.transport.Listener;
import dev.zaffre.transport.TransportSettings;
import dev.zaffre.transport.tls.TlsIdentity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's HTTP/1.1 server, with event loops of its own. It serves GET and HEAD of {@code /metrics} and {@code /health/*}. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class HttpServer implements AutoCloseable {
    public static final int MAX_REQUEST_BYTE_COUNT = 4 << 20;
    public static final int MAX_HEADER_BYTE_COUNT = 8 << 10;

    private static final int MAX_REQUEST_LINE_BYTE_COUNT = 4 << 10;
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpServer.class);
    private static final String METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    record Health(boolean ready) {}

    private final Metrics metrics;
    private final BooleanSupplier isReady;
    private final HttpHandler handler;
    private final @Nullable SecondaryProtocol secondaryProtocol;
    private final @Nullable SslContext sslContext;
    private final Duration requestTimeout;
    private final Duration idleTimeout;
    private final ConnectionLimiter limiter;
    private final Listener listener;
    private final String url;

    /** Starts a server with one thread, for metrics and health alone. */
    public HttpServer(NodeOptions options, Metrics metrics, BooleanSupplier isReady) {
        this(
                options,
                metrics,
                isReady,
                1,
                (request, channel) -> channel.writeAndFlush(HttpResponses.createNotFound(request.uri())));
    }

    /** Starts a server that passes all other requests to {@code handler}. */
    public HttpServer(
            NodeOptions options, Metrics metrics, BooleanSupplier isReady, int threadCount, HttpHandler handler) {
        this(
                options,
                metrics,
                isReady,
                threadCount,
                handler,
                new ConnectionLimiter(options.configuration(), metrics),
                null);
    }

    /** Starts a server that also accepts the connections of {@code secondaryProtocol}. */
    public HttpServer(
            NodeOptions options,
            Metrics metrics,
            BooleanSupplier isReady,
            int threadCount,
            HttpHandler handler,
            ConnectionLimiter limiter,
            @Nullable SecondaryProtocol secondaryProtocol) {
        this.secondaryProtocol = secondaryProtocol;
        this.metrics = metrics;
        this.isReady = isReady;
        this.handler = handler;
        sslContext =
                TlsIdentity.load(options).map(TlsIdentity::createServerContext).orElse(null);
        requestTimeout = options.configuration().get(TransportSettings.HTTP_REQUEST_TIMEOUT);
        idleTimeout = options.configuration().get(TransportSettings.HTTP_IDLE_TIMEOUT);
        this.limiter = limiter;
        InetSocketAddress bindAddress = new InetSocketAddress(options.bindHost(), options.httpPort());
        listener = new Listener("http", bindAddress, threadCount, this::initializeChannel);
        url = (sslContext == null ? "http://" : "https://") + options.advertisedHost() + ":" + listener.getPort();
        listener.startAccepting();
    }

    public String getUrl() {
        return url;
    }

    @Override
    public void close() {
        listener.close();
    }

    private void initializeChannel(Channel channel) {
        if (sslContext != null) {
            // A client without TLS gets as far as an error that it can read.
            channel.pipeline().addLast(new OptionalSslHandler(sslContext));
        }
        HttpDecoderConfig limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTE_COUNT)
                .setMaxHeaderSize(MAX_HEADER_BYTE_COUNT);
        ConnectionLimiter.Usage usage = limiter.addConnection(channel);
        HttpRequestQueue queue = new HttpRequestQueue(usage);
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(limits),
                        new HttpServerKeepAliveHandler(),
                        new RequestAggregator(limiter, usage, queue))
                .addLast(new HttpTimeouts(requestTimeout, idleTimeout), queue, new Router());
        if (secondaryProtocol != null) {
            channel.pipeline().addFirst(new ProtocolSelector(secondaryProtocol, sslContext, usage));
        }
    }

    private void routeRequest(FullHttpRequest request, Channel channel) {
        // The codec omits the body of a response to HEAD.
        boolean isRead =
                request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD);
        String path = isRead ? new QueryStringDecoder(request.uri()).rawPath() : "";
        switch (path) {
            case "/metrics" ->
                channel.writeAndFlush(HttpResponses.createResponse(
                        HttpResponseStatus.OK, METRICS_CONTENT_TYPE, metrics.formatText()));
            case "/health/live" ->
                channel.writeAndFlush(
                        HttpResponses.createJson(HttpResponseStatus.OK, new Health(isReady.getAsBoolean())));
            case "/health", "/health/ready" -> {
                Health health = new Health(isReady.getAsBoolean());
                channel.writeAndFlush(HttpResponses.createJson(
                        health.ready() ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE, health));
            }
            default -> handler.handleRequest(request, channel);
        }
    }

    private @Nullable String findProtocolError(FullHttpRequest request, ChannelPipeline pipeline) {
        if (sslContext != null && pipeline.get(SslHandler.class) == null) {
            return "This port requires TLS: use " + url;
        }
        return request.decoderResult().isFailure()
                ? "Malformed HTTP request: " + request.decoderResult().cause().getMessage()
                : null;
    }

    private final class Router extends SimpleChannelInboundHandler<FullHttpRequest> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
            if (request.decoderResult().cause() instanceof RequestAggregator.BodyRefusal refusal) {
                context.writeAndFlush(refusal.createResponse());
                return;
            }
            String message = findProtocolError(request, context.pipeline());
            if (message != null) {
                context.writeAndFlush(
                                HttpResponses.createError(new ZaffreException(ErrorCode.INVALID_REQUEST, message)))
                        .addListener(ChannelFutureListener.CLOSE);
                return;
            }
            try {
                routeRequest(request, context.channel());
            } catch (RuntimeException e) {
                if (ZaffreException.from(e).getCode() == ErrorCode.INTERNAL_ERROR) {
                    LOGGER.error("{} {} failed", request.method(), request.uri(), e);
                }
                context.writeAndFlush(HttpResponses.createError(e));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOGGER.debug(
                    "Closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
            context.close();
        }
    }
}
