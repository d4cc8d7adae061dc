package dev.zaffre.transport;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A bound server socket with its event loops. Connections wait in the backlog until {@link #startAccepting}. */
public final class Listener implements AutoCloseable {
    private final EventLoopGroup eventLoops;
    private final Channel serverChannel;

    /** {@code protocol} names the threads, and the port in error messages. */
    public Listener(String protocol, InetSocketAddress address, int threadCount, Consumer<Channel> initializer) {
        eventLoops = createEventLoops("zaffre-" + protocol, threadCount);
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.ALLOCATOR, Payloads.ALLOCATOR)
                .childHandler(createInitializer(initializer))
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "Cannot bind the %s port %s:%d: %s"
                            .formatted(protocol, address.getHostString(), address.getPort(), binding.cause()),
                    binding.cause());
        }
        serverChannel = binding.channel();
    }

    /** Starts event loops on daemon threads whose names begin with {@code name}. */
    public static EventLoopGroup createEventLoops(String name, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }

    public static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setOption(ChannelOption.TCP_NODELAY, true);
                channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
                initializer.accept(channel);
            }
        };
    }

    public void startAccepting() {
        serverChannel.config().setAutoRead(true);
    }

    public int getPort() {
        return ((InetSocketAddress) serverChannel.localAddress()).getPort();
    }

    EventLoopGroup getEventLoops() {
        return eventLoops;
    }

    /** Closes every socket of the event loops and waits for their threads. */
    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
}
