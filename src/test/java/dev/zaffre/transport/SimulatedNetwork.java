package dev.zaffre.transport;

import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.SimulatedClock;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Real connections between nodes that exist only as handlers, on a simulated clock. Not thread-safe. */
public final class SimulatedNetwork {
    private static final Duration LATENCY = Duration.ofMillis(1);

    private final SimulatedClock clock;

    public SimulatedNetwork(SimulatedClock clock) {
        this.clock = clock;
    }

    public Node addNode(String nodeId, long incarnation) {
        return new Node(new Peer(nodeId, incarnation));
    }

    /** One process. */
    public final class Node implements HandlerRegistry {
        private final Peer peer;
        private final Dispatcher dispatcher = new Dispatcher(new Metrics());
        private final List<Connection> connections = new ArrayList<>();
        private final EventLoop eventLoop = createProxy(EventLoop.class, this::scheduleTask);
        private long pauseEndNanos;
        private long sentMessageCount;
        private boolean isDead;

        private Node(Peer peer) {
            this.peer = peer;
        }

        @Override
        public <H> void registerHandler(MessageType<H> type, MessageHandler<H> handler) {
            dispatcher.registerHandler(type, handler);
        }

        @Override
        public <H, R> void registerHandler(RequestType<H, R> type, RequestHandler<H, R> handler) {
            dispatcher.registerHandler(type, handler);
        }

        public Connection connect(Node other) {
            Connection[] ends = new Connection[2];
            ends[0] = createEnd(other, () -> ends[1]);
            ends[1] = other.createEnd(this, () -> ends[0]);
            if (other.isDead) {
                ends[1].close("refused");
            }
            return ends[0];
        }

        /** Runs {@code task} after {@code delay} and any pause, unless the node has died. */
        public void runAfter(Duration delay, Runnable task) {
            clock.schedule(delay, () -> {
                if (clock.getNanos() < pauseEndNanos) {
                    runAfter(Duration.ofNanos(pauseEndNanos - clock.getNanos()), task);
                } else if (!isDead) {
                    task.run();
                }
            });
        }

        public void pause(Duration duration) {
            pauseEndNanos = clock.getNanos() + duration.toNanos();
        }

        public void kill() {
            isDead = true;
            List.copyOf(connections).forEach(connection -> connection.close("the process has ended"));
        }

        public long getSentMessageCount() {
            return sentMessageCount;
        }

        private Connection createEnd(Node other, Supplier<Connection> otherEnd) {
            Link link = new Link() {
                @Override
                public void sendMessage(Message message) {
                    if (!isDead) {
                        sentMessageCount++;
                        other.runAfter(LATENCY, () -> otherEnd.get().receiveMessage(message));
                    }
                }

                @Override
                public void close() {
                    other.runAfter(LATENCY, () -> otherEnd.get().close("closed by the peer"));
                }
            };
            Connection connection = new Connection(other.peer.nodeId(), eventLoop, link, dispatcher);
            connection.setPeer(other.peer, ClusterVersions.SUPPORTED.newest());
            connections.add(connection);
            return connection;
        }

        /** Implements the two methods that connections call. A first delay is ignored, because it stems from the real time. */
        private Object scheduleTask(String methodName, Object[] arguments) {
            boolean isRepeated = switch (methodName) {
                case "schedule" -> false;
                case "scheduleWithFixedDelay" -> true;
                default -> throw new UnsupportedOperationException(methodName);
            };
            Duration delay = Duration.ofNanos(
                    ((TimeUnit) arguments[arguments.length - 1]).toNanos((long) arguments[arguments.length - 2]));
            AtomicBoolean isCancelled = new AtomicBoolean();
            runAfter(delay, new Runnable() {
                @Override
                public void run() {
                    if (!isCancelled.get()) {
                        (arguments[0] instanceof Callable<?> task ? new FutureTask<>(task) : (Runnable) arguments[0])
                                .run();
                        if (isRepeated) {
                            runAfter(delay, this);
                        }
                    }
                }
            });
            return createProxy(ScheduledFuture.class, (_, _) -> !isCancelled.getAndSet(true));
        }
    }

    private static <T> T createProxy(Class<T> type, BiFunction<String, Object[], Object> handler) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> handler.apply(method.getName(), arguments)));
    }

    /** Makes the established {@code connection} appear to lead to a release that supports no later cluster version. */
    public static void setProtocolVersion(Connection connection, int version) {
        connection.setPeer(connection.getPeer(), version);
    }
}
