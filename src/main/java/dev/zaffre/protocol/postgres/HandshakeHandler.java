package dev.zaffre.protocol.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.zaffre.common.SqlState;
import dev.zaffre.coordinator.access.Authenticator;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.protocol.postgres.FrontendMessage.CancelRequest;
import dev.zaffre.protocol.postgres.FrontendMessage.EncryptionRequest;
import dev.zaffre.protocol.postgres.FrontendMessage.Password;
import dev.zaffre.protocol.postgres.FrontendMessage.Startup;
import dev.zaffre.protocol.postgres.FrontendMessage.Terminate;
import dev.zaffre.protocol.postgres.MessageDecoder.Frame;
import dev.zaffre.storage.postgres.PostgresException;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Negotiates TLS and authenticates a client, and then leaves the pipeline. It also takes cancel requests. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HandshakeHandler extends SimpleChannelInboundHandler<Frame> {
    private static final String PROTOCOL_OPTION_PREFIX = "_pq_.";

    private final Authenticator authenticator;
    private final @Nullable SslContext sslContext;
    private final CancelKeys cancelKeys;
    private final MessageWriter writer;
    private final Duration timeout;
    private final BiConsumer<User, Startup> sessionStarter;
    private @Nullable Future<?> timer;
    private @Nullable Startup startup;
    private boolean isEncrypted;
    private boolean hasFailed;

    HandshakeHandler(
            Authenticator authenticator,
            @Nullable SslContext sslContext,
            CancelKeys cancelKeys,
            MessageWriter writer,
            Duration timeout,
            BiConsumer<User, Startup> sessionStarter) {
        this.authenticator = authenticator;
        this.sslContext = sslContext;
        this.cancelKeys = cancelKeys;
        this.writer = writer;
        this.timeout = timeout;
        this.sessionStarter = sessionStarter;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        timer = context.executor()
                .schedule(
                        () -> {
                            context.close();
                        },
                        timeout.toNanos(),
                        TimeUnit.NANOSECONDS);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        requireNonNull(timer).cancel(false);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame frame) {
        if (hasFailed) {
            return;
        }
        switch (frame.message()) {
            case EncryptionRequest request -> negotiateEncryption(context, request);
            case CancelRequest request -> {
                cancelKeys.cancelStatement(request.cancelKey());
                context.close();
            }
            case Startup message -> handleStartup(context, message);
            case Password password -> startSession(context, password.token());
            case Terminate _ -> context.close();
            default -> throw new PostgresException(SqlState.PROTOCOL_VIOLATION, "Expected a password message");
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!hasFailed) {
            hasFailed = true;
            writer.writeError("FATAL", ClientErrors.convertFailure(cause));
            context.close();
        }
    }

    private void negotiateEncryption(ChannelHandlerContext context, EncryptionRequest request) {
        if (sslContext == null || !request.isTls() || isEncrypted) {
            context.writeAndFlush(Unpooled.copiedBuffer("N", UTF_8));
            return;
        }
        context.writeAndFlush(Unpooled.copiedBuffer("S", UTF_8));
        context.pipeline().addFirst(sslContext.newHandler(context.alloc()));
        isEncrypted = true;
    }

    private void handleStartup(ChannelHandlerContext context, Startup message) {
        if (sslContext != null && !isEncrypted) {
            throw new PostgresException(
                    SqlState.INVALID_AUTHORIZATION, "This port requires TLS: use sslmode=verify-full");
        }
        startup = message;
        List<String> options = message.parameters().keySet().stream()
                .filter(name -> name.startsWith(PROTOCOL_OPTION_PREFIX))
                .toList();
        if (message.minorVersion() > 0 || !options.isEmpty()) {
            writer.writeProtocolVersion(options);
        }
        if (authenticator.requiresToken()) {
            writer.writePasswordRequest();
            writer.flush();
        } else {
            startSession(context, null);
        }
    }

    private void startSession(ChannelHandlerContext context, @Nullable String token) {
        sessionStarter.accept(
                authenticator.authenticateToken(token, context.channel().remoteAddress()), requireNonNull(startup));
        context.pipeline().remove(this);
    }
}
