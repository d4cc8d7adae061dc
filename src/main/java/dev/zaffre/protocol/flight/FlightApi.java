package dev.zaffre.protocol.flight;

import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.Authenticator;
import dev.zaffre.coordinator.query.QueryCatalog;
import dev.zaffre.coordinator.query.QueryRegistry;
import dev.zaffre.transport.Listener;
import dev.zaffre.transport.TransportSettings;
import dev.zaffre.transport.http.ConnectionLimiter;
import dev.zaffre.transport.http.HttpServer;
import dev.zaffre.transport.tls.TlsIdentity;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import jdk.net.ExtendedSocketOptions;
import org.apache.arrow.flight.FlightGrpcUtils;
import org.apache.arrow.flight.FlightServer;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.auth.ServerAuthHandler;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;

/** The Arrow Flight SQL server, which docs/flight-sql.md describes. Close it after the registry and before the spool. */
public final class FlightApi implements AutoCloseable {
    /** HTTP/2 writes at most the high mark at once; with Netty's 64KB, the cost of each write dominates. */
    private static final WriteBufferWaterMark WRITE_WATER_MARK = new WriteBufferWaterMark(256 << 10, 512 << 10);

    /** A client queues further calls. */
    private static final int MAX_CALLS_PER_CONNECTION = 1024;

    /** Only pings show a waiting client that this host has lost power. By default, gRPC allows one in 5 minutes. */
    private static final int MIN_PING_INTERVAL_MILLIS = 100;

    /** A client's kernel answers TCP probes, whereas gRPC pings would disconnect a process that is only paused. */
    private static final int TCP_PROBE_INTERVAL_SECONDS = 15;

    private static final int TCP_PROBE_COUNT = 7;

    /** They warn, with a stack trace, of every cancelled or refused stream. A logger keeps its level only while it is referenced. */
    private static final Logger GRPC_STREAM_LOGGER = Logger.getLogger("io.grpc.netty.NettyServerHandler");

    private static final Logger GRPC_MESSAGE_LOGGER = Logger.getLogger("io.grpc.netty.NettyServerStream");

    /** A call has a thread only in its callbacks, and not while it waits for the planner or for its query. */
    private final ExecutorService callExecutor = BlockingTasks.createExecutor("flight-call");

    private final EventLoopGroup acceptorLoop = Listener.createEventLoops("flight-acceptor", 1);
    private final EventLoopGroup connectionLoops;
    private final ResultSender sender;
    private final FlightServer server;
    private final String url;

    /** Starts the server on {@code port}; 0 picks a free one. */
    public FlightApi(
            NodeOptions options,
            int port,
            ConnectionLimiter limiter,
            Authenticator authenticator,
            QueryRegistry registry,
            QueryCatalog catalog) {
        GRPC_STREAM_LOGGER.setLevel(Level.SEVERE);
        GRPC_MESSAGE_LOGGER.setLevel(Level.SEVERE);
        connectionLoops =
                Listener.createEventLoops("flight", 2 * options.configuration().get(NodeSettings.CPU_COUNT));
        // It is never closed, because the sockets release their buffers asynchronously.
        BufferAllocator allocator = new RootAllocator();
        sender = new ResultSender(registry, allocator, options.configuration());
        StatementProducer producer = new StatementProducer(registry, catalog, sender, allocator);
        // It replaces the service of the same name that Arrow's builder adds first.
        ServerServiceDefinition service = DownloadCalls.exposeCalls(ParameterUpload.replaceUploadMethods(
                producer,
                DescriptorCalls.replaceMethods(
                        producer,
                        FlightGrpcUtils.createFlightService(allocator, producer, ServerAuthHandler.NO_OP, callExecutor)
                                .bindService())));
        SslContext sslContext = TlsIdentity.load(options)
                .map(identity -> identity.createServerContext(GrpcSslContexts::configure))
                .orElse(null);
        FlightServer.Builder builder = FlightServer.builder(
                        allocator, Location.forGrpcInsecure(options.bindHost(), port), producer)
                .middleware(CallAuthenticator.KEY, new CallAuthenticator(authenticator))
                .executor(callExecutor)
                .maxInboundMessageSize(HttpServer.MAX_REQUEST_BYTE_COUNT)
                .transportHint("grpc.builderConsumer", (Consumer<NettyServerBuilder>) grpc -> configureConnections(
                        grpc.addService(service).sslContext(sslContext),
                        new ClientConnections(limiter),
                        registry,
                        options.configuration()));
        try {
            server = builder.build().start();
        } catch (IOException e) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "Cannot bind the flight port %s:%d: %s".formatted(options.bindHost(), port, e.getCause()),
                    e);
        }
        callExecutor.execute(StatementProducer::initializeMessageClasses);
        url = (sslContext == null ? "grpc://" : "grpc+tls://") + options.advertisedHost() + ":" + server.getPort();
    }

    public String getUrl() {
        return url;
    }

    /** Refuses new calls, and returns a future that completes when the clients have received all responses. */
    public CompletableFuture<?> drainConnections() {
        server.shutdown();
        return CompletableFuture.runAsync(this::awaitTermination, BlockingTasks::start);
    }

    @Override
    public void close() {
        // Closing the server first would reset the streams of slow clients, which read that as their own cancellation.
        connectionLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
        try {
            server.close();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        var _ = acceptorLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        callExecutor.close();
        sender.close();
    }

    private void awaitTermination() {
        try {
            server.awaitTermination();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void configureConnections(
            NettyServerBuilder grpc,
            ClientConnections connections,
            QueryRegistry registry,
            Configuration configuration) {
        long idleNanos = configuration.get(TransportSettings.HTTP_IDLE_TIMEOUT).toNanos();
        int maxCallCount =
                Math.max(configuration.get(TransportSettings.HTTP_MAX_CONNECTIONS), 2 * MAX_CALLS_PER_CONNECTION);
        grpc.channelFactory(connections::createServerChannel)
                .addStreamTracerFactory(new CallLimiter(connections, registry, maxCallCount))
                .permitKeepAliveTime(MIN_PING_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
                .permitKeepAliveWithoutCalls(true)
                .withChildOption(ChannelOption.SO_KEEPALIVE, true)
                .withChildOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), TCP_PROBE_INTERVAL_SECONDS)
                .withChildOption(
                        NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), TCP_PROBE_INTERVAL_SECONDS)
                .withChildOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), TCP_PROBE_COUNT)
                .bossEventLoopGroup(acceptorLoop)
                .workerEventLoopGroup(connectionLoops)
                .maxConnectionIdle(idleNanos, TimeUnit.NANOSECONDS)
                .maxInboundMetadataSize(HttpServer.MAX_HEADER_BYTE_COUNT)
                .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
                .withChildOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITE_WATER_MARK);
    }
}
