package dev.zaffre.protocol.postgres;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ScratchDirectories;
import dev.zaffre.coordinator.access.Authenticator;
import dev.zaffre.coordinator.history.SystemTables;
import dev.zaffre.coordinator.query.QueryRegistry;
import dev.zaffre.coordinator.write.WriteEngine;
import dev.zaffre.sql.parser.Parser;
import dev.zaffre.table.transaction.WriteTransaction;
import dev.zaffre.transport.TransportSettings;
import dev.zaffre.transport.http.SecondaryProtocol;
import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the PostgreSQL protocol, which docs/postgres.md describes, on the HTTP port. Close it after the HTTP server and
 * the registry, and before the spool.
 */
public final class PostgresApi implements SecondaryProtocol, AutoCloseable {
    /** A session has a thread only while it processes a message, and not while that waits for a query or for the client. */
    private final ExecutorService executor = Executors.newCachedThreadPool(Thread.ofPlatform()
            .name("postgres-session-", 0)
            .stackSize(Parser.STACK_BYTES)
            .daemon()
            .factory());

    private final ChannelGroup sessionChannels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final CancelKeys cancelKeys = new CancelKeys();
    private final SystemTables systemTables;
    private final Authenticator authenticator;
    private final QueryRegistry registry;
    private final WriteEngine catalog;
    private final Path uploadDirectory;
    private final SendLimiter sendLimiter;
    private final Duration handshakeTimeout;
    private final Duration idleTimeout;

    public PostgresApi(
            SystemTables systemTables,
            Authenticator authenticator,
            QueryRegistry registry,
            WriteEngine catalog,
            Path nodeDirectory,
            Configuration configuration) {
        uploadDirectory = ScratchDirectories.prepareDirectory(
                nodeDirectory.toAbsolutePath().resolve("uploads"), "*.parquet");
        this.systemTables = systemTables;
        this.authenticator = authenticator;
        this.registry = registry;
        this.catalog = catalog;
        sendLimiter = new SendLimiter(configuration.get(TransportSettings.HTTP_BUFFER_LIMIT) / 3);
        handshakeTimeout = configuration.get(TransportSettings.HTTP_REQUEST_TIMEOUT);
        idleTimeout = configuration.get(TransportSettings.HTTP_IDLE_TIMEOUT);
    }

    /** A client begins with a small big-endian length. */
    @Override
    public boolean matchesFirstByte(byte firstByte) {
        return firstByte == 0;
    }

    @Override
    public void initializeChannel(Channel channel, @Nullable SslContext sslContext, LongConsumer bufferListener) {
        MessageWriter writer = new MessageWriter(channel);
        MessageDecoder decoder = new MessageDecoder(bufferListener);
        HandshakeHandler handshake = new HandshakeHandler(
                authenticator, sslContext, cancelKeys, writer, handshakeTimeout, (user, startup) -> {
                    Cancellation cancellation = new Cancellation();
                    long cancelKey = cancelKeys.registerSession(channel, user, cancellation);
                    int pid = (int) (cancelKey >>> Integer.SIZE);
                    SessionParameters parameters =
                            new SessionParameters(user, startup.parameters(), InstantSource.system(), pid);
                    Runnable endSession = systemTables.registerSession(
                            pid, user, startup.parameters().getOrDefault("application_name", ""));
                    var _ = channel.closeFuture().addListener(_ -> endSession.run());
                    Steps steps = new Steps();
                    WriteTransaction transaction = catalog.createTransaction();
                    transaction.setHeapAccount(registry.openTransactionHeap(user));
                    Session session = new Session(
                            new SessionObjects(registry.openClientHeap(
                                    user, "prepared statements and cursors", /* isInteractive= */ false)),
                            new QueryRunner(
                                    registry,
                                    catalog,
                                    user,
                                    transaction,
                                    uploadDirectory,
                                    parameters,
                                    cancellation,
                                    cancelKeys,
                                    steps,
                                    sendLimiter),
                            parameters,
                            cancellation,
                            steps,
                            writer);
                    decoder.allowLargeMessages();
                    channel.pipeline()
                            .addLast(
                                    new IdleStateHandler(0, 0, idleTimeout.toNanos(), TimeUnit.NANOSECONDS),
                                    new SessionHandler(
                                            session,
                                            registry.openClientHeap(
                                                    user, "PostgreSQL messages", /* isInteractive= */ true),
                                            executor,
                                            bufferListener,
                                            writer::recordProgress));
                    sessionChannels.add(channel);
                    writer.writeAuthenticationSuccess(cancelKey);
                    session.reportReady();
                });
        channel.pipeline().addLast(decoder, handshake);
    }

    /** Closes each session when its responses are sent and its work has ended, and returns a future that completes when all are closed. */
    public CompletableFuture<?> drainConnections() {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        var _ = sessionChannels.newCloseFuture().addListener(_ -> completion.complete(null));
        sessionChannels.forEach(
                channel -> channel.pipeline().fireUserEventTriggered(new SessionHandler.ShutdownEvent()));
        return completion;
    }

    @Override
    public void close() {
        executor.close();
    }
}
