package dev.zaffre.transport;

import dev.zaffre.transport.tls.TlsConnector;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.io.StreamCorruptedException;
import java.net.SocketException;
import java.security.GeneralSecurityException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ties a socket to its {@link Connection}: authenticates the peer, then passes messages and the close on. */
final class SocketHandler extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(SocketHandler.class);
    /** A starting coordinator may have to authenticate 1,000 workers at once. */
    private static final int HANDSHAKE_TIMEOUT_SECONDS = 30;

    private final FrameDecoder decoder = new FrameDecoder();
    private final Connection connection;
    private final SocketLink link;
    /** Null once the peer is authenticated. */
    private @Nullable Handshake handshake;

    SocketHandler(Connection connection, SocketLink link, Handshake handshake) {
        this.connection = connection;
        this.link = link;
        this.handshake = handshake;
    }

    void addToPipeline(Channel channel) {
        channel.pipeline().addLast(decoder, this);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The timer does nothing after the handshake.
    public void channelActive(ChannelHandlerContext context) {
        if (handshake != null) {
            handshake.sendHello(context.channel());
        }
        Runnable checkTimeout = () -> {
            if (handshake != null) {
                closeSocket(context, "no handshake within " + HANDSHAKE_TIMEOUT_SECONDS + " s");
            }
        };
        context.executor().schedule(checkTimeout, HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object decoded)
            throws IOException, GeneralSecurityException {
        Message message = (Message) decoded;
        if (handshake == null) {
            connection.receiveMessage(message);
            return;
        }
        Peer peer = handshake.receiveMessage(context.channel(), Envelope.decode(message.header()));
        if (peer != null) {
            connection.setPeer(peer, handshake.getProtocolVersion());
            handshake = null;
            decoder.allowLargeMessages();
            link.attachChannel(context.channel());
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (context.channel().isWritable()) {
            link.scheduleFlush();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        connection.close(
                handshake == null
                        ? "closed by the peer"
                        : "closed by the peer during authentication; check that both nodes have the same secret, and that both or neither use TLS");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        String reason = cause instanceof StreamCorruptedException && handshake != null
                ? "the peer does not speak Zaffre's internal protocol; check that the address has a node's RPC port"
                : describeFailure(cause);
        if (connection.isOpen() && !(cause instanceof SocketException)) {
            LOGGER.warn("Closing the connection to {}: {}", connection, reason);
        }
        closeSocket(context, reason);
    }

    private static String describeFailure(Throwable failure) {
        return switch (failure.getCause()) {
            case NotSslRecordException _ -> "the peer does not use TLS, but this end does";
            case SSLException cause ->
                "TLS failed: " + TlsConnector.describeFailure(cause)
                        + "; check that the certificate is current, is signed by the CA and names the host";
            case null, default -> failure.toString();
        };
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failure to close leaves nothing to do.
    private void closeSocket(ChannelHandlerContext context, String reason) {
        connection.close(reason);
        context.close();
    }
}
