package dev.zaffre.transport;

import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.Timers;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.transport.tls.TlsConnector;
import dev.zaffre.transport.tls.TlsIdentity;
import dev.zaffre.transport.tls.TlsSettings;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * The internal RPC endpoint of a node. Construct it, which binds the port, register the handlers, then call {@link
 * #start} to accept connections. See {@link Connection} for ordering and payload ownership.
 */
public final class Transport implements HandlerRegistry, AutoCloseable {
    public static final int MAX_HEADER_BYTE_COUNT = Message.MAX_HEADER_BYTE_COUNT;

    /** Covers three lost SYN packets, which the kernel repeats after 1, 3 and 7 s. */
    private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

    /**
     * The kernel probes a connection after this much silence. Neighbor tables, NAT gateways and overlay networks forget a route after as
     * little as 30 s without a packet, and the next query on it would wait until it is set up again.
     */
    private static final int KEEP_ALIVE_IDLE_SECONDS = 15;

    private static final String CLOSE_REASON = "the transport is closed";
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(64 << 10, 192 << 10);

    private final NodeOptions options;
    private final Peer self;
    private final int sendBufferSize;
    private final Dispatcher dispatcher;
    private final BatchFlusher batches;
    private final ConnectionRegistry connections = new ConnectionRegistry();
    private final Listener listener;
    private final NodeAddress address;
    private final @Nullable TlsConnector tlsConnector;
    private volatile @Nullable SslContext serverContext;
    private volatile boolean isClosed;
    private volatile int clusterVersion = VersionOffer.UNKNOWN;

    public Transport(NodeOptions options, Metrics metrics) {
        InetSocketAddress bindAddress = new InetSocketAddress(options.bindHost(), options.rpcPort());
        boolean hasSecret = options.secret() != null && !options.secret().isEmpty();
        if (!hasSecret && options.isExposed()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "A secret is required to bind " + options.bindHost() + ", which is not a loopback address");
        }
        this.options = options;
        self = new Peer(options.nodeId(), Handshake.createIncarnation());
        sendBufferSize = Math.clamp(options.configuration().get(TransportSettings.SEND_BUFFER), 0, 1 << 30);
        tlsConnector = options.configuration()
                .get(TlsSettings.CA_FILE)
                .map(TlsConnector::new)
                .orElse(null);
        dispatcher = new Dispatcher(metrics);
        batches = new BatchFlusher(options.configuration().get(TransportSettings.BATCH_DELAY));
        metrics.registerGauge("zaffre_transport_connections", "Open internal connections.", connections::countOpen);
        metrics.registerGauge(
                "zaffre_cluster_version",
                "The version of the cluster, or 0 until this node knows it.",
                () -> clusterVersion);
        metrics.registerGauge(
                "zaffre_release_version",
                "The newest cluster version that this node's release supports.",
                ClusterVersions.SUPPORTED::newest);
        int threadCount = options.configuration().get(TransportSettings.THREADS);
        listener = new Listener("rpc", bindAddress, threadCount, this::acceptSocket);
        address = new NodeAddress(options.advertisedHost(), listener.getPort());
        Timers.scheduleRepeatedly(getScheduler(), ConnectionRegistry.SWEEP_INTERVAL, this::sweepConnections);
    }

    /** Starts accepting connections, so that no message arrives before its handler. Connecting works without it. */
    public void start() {
        serverContext =
                TlsIdentity.load(options).map(TlsIdentity::createServerContext).orElse(null);
        listener.startAccepting();
    }

    /** Returns the address that other nodes connect to. */
    public NodeAddress getAddress() {
        return address;
    }

    /** Returns the identity that other nodes see. */
    public Peer getSelf() {
        return self;
    }

    /** Returns the last argument of {@link #setClusterVersion}, or 0. */
    public int getClusterVersion() {
        return clusterVersion;
    }

    /** Disconnects the peers whose releases are too early for {@code version}, and refuses all that do not support it. */
    public void setClusterVersion(int version) {
        if (version != clusterVersion) {
            clusterVersion = version;
            listConnections().stream()
                    .filter(connection -> !connection.isLocal() && connection.getProtocolVersion() < version)
                    .forEach(connection -> connection.close("its release does not support cluster version " + version));
        }
    }

    /** Returns the open connections whose peers are known. */
    public List<Connection> listConnections() {
        return connections.listEstablished();
    }

    /** Returns the event loops, for timers and short tasks that do not block. */
    public ScheduledExecutorService getScheduler() {
        return listener.getEventLoops();
    }

    @Override
    public <H> void registerHandler(MessageType<H> type, MessageHandler<H> handler) {
        dispatcher.registerHandler(type, handler);
    }

    @Override
    public <H, R> void registerHandler(RequestType<H, R> type, RequestHandler<H, R> handler) {
        dispatcher.registerHandler(type, handler);
    }

    /**
     * Returns the open connection to {@code remoteAddress}, or starts a new one, without blocking. Messages queue while
     * it connects; if that fails, it closes.
     */
    public Connection connect(NodeAddress remoteAddress) {
        Connection connection = connections.getOrConnect(
                remoteAddress, target -> target.equals(address) ? connectLocally() : connectSocket(target));
        if (isClosed) {
            connection.close(CLOSE_REASON);
        }
        return connection;
    }

    /** Sends the {@link Priority#BATCHED} messages of all connections without further delay. */
    public void flushBatches() {
        batches.flushLinks();
    }

    /** Makes {@link #connect} open a new connection in place of {@code connection}, which stays open for its users. */
    public void retireConnection(Connection connection) {
        connections.retireOutbound(connection);
    }

    public boolean isClosed() {
        return isClosed;
    }

    @Override
    public void close() {
        isClosed = true;
        connections.closeAll(CLOSE_REASON);
        listener.close();
    }

    void sweepConnections() {
        connections.sweepConnections();
    }

    private Connection connectLocally() {
        EventLoop eventLoop = listener.getEventLoops().next();
        CompletableFuture<Connection> acceptingEnd = new CompletableFuture<>();
        Connection initiatingEnd = new Connection("local", eventLoop, new LocalLink(acceptingEnd::join), dispatcher);
        acceptingEnd.complete(new Connection("local", eventLoop, new LocalLink(() -> initiatingEnd), dispatcher));
        initiatingEnd.setPeer(self, ClusterVersions.SUPPORTED.newest());
        acceptingEnd.join().setPeer(self, ClusterVersions.SUPPORTED.newest());
        // It costs no socket, so it is held for good.
        initiatingEnd.addCloseListener(() -> {});
        return initiatingEnd;
    }

    private Connection connectSocket(NodeAddress remoteAddress) {
        EventLoop eventLoop = listener.getEventLoops().next();
        SocketLink link = new SocketLink(eventLoop, batches);
        Connection connection = new Connection(remoteAddress.toString(), eventLoop, link, dispatcher);
        Bootstrap bootstrap = new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.ALLOCATOR, Payloads.ALLOCATOR)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), KEEP_ALIVE_IDLE_SECONDS)
                .handler(Listener.createInitializer(channel -> {
                    if (tlsConnector != null) {
                        addTls(channel, tlsConnector.createHandler(remoteAddress));
                    }
                    initializeSocket(channel, connection, link, true);
                }));
        if (!isClosed) {
            // Name resolution blocks, so it runs on neither the caller's thread nor an event loop.
            BlockingTasks.start(() -> bootstrap
                    .connect(new InetSocketAddress(remoteAddress.host(), remoteAddress.port()))
                    .addListener(result -> {
                        if (!result.isSuccess()) {
                            connection.close("cannot connect: " + result.cause().getMessage());
                        }
                    }));
        }
        return connection;
    }

    private void acceptSocket(Channel channel) {
        SocketLink link = new SocketLink(channel.eventLoop(), batches);
        Connection connection =
                new Connection(String.valueOf(channel.remoteAddress()), channel.eventLoop(), link, dispatcher);
        connections.addInbound(connection);
        channel.closeFuture().addListener(_ -> connections.removeInbound(connection));
        SslContext context = serverContext;
        if (context != null) {
            addTls(channel, context.newHandler(channel.alloc()));
        }
        initializeSocket(channel, connection, link, false);
    }

    private static void addTls(Channel channel, SslHandler handler) {
        // The timeout of SocketHandler covers this handshake too.
        handler.setHandshakeTimeoutMillis(0);
        channel.pipeline().addLast(handler);
    }

    private void initializeSocket(Channel channel, Connection connection, SocketLink link, boolean isInitiator) {
        channel.config()
                .setWriteBufferWaterMark(WATER_MARK)
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(1 << 10, 16 << 10, 256 << 10));
        if (sendBufferSize > 0) {
            channel.config().setOption(ChannelOption.SO_SNDBUF, sendBufferSize);
        }
        VersionOffer offer = new VersionOffer(ClusterVersions.SUPPORTED, clusterVersion);
        new SocketHandler(connection, link, new Handshake(self, offer, options.secret(), isInitiator))
                .addToPipeline(channel);
    }
}
