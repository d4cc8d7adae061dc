package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.lettuce.core.RedisException;
import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.api.push.PushMessage;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import io.lettuce.core.pubsub.StatefulRedisPubSubConnection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A connection on which one server broadcasts its changed keys. Its barriers may overlap, and are evaluated in their order. */
final class TrackedServer {
    /** A server's clock may advance this much more than the local one within an epoch. Times to live count on it. */
    static final long MAX_CLOCK_STEP_NANOS = TimeUnit.SECONDS.toNanos(1);

    /**
     * The statistics of the commands whose effect a server does not broadcast. SWAPDB sends no invalidation, a slot may move
     * away and back, a server omits the keys that the user may not read, and a reset could hide any of these.
     */
    private static final List<String> UNTRACKED_COMMANDS =
            List.of("swapdb", "cluster|setslot", "acl|setuser", "acl|load", "config|resetstat");

    private static final Pattern CALL_COUNT = Pattern.compile("calls=(\\d+)");
    /** Captures the configuration epoch and the slots in the server's own line of CLUSTER NODES. */
    private static final Pattern OWN_SLOTS = Pattern.compile("myself\\S* \\S+ \\d+ \\d+ (.*)");

    /** The reply to INFO, when it arrived, and that to the command after it. */
    private record BarrierReplies(String info, long arrivalNanos, String nodes) {}

    private final StatefulRedisPubSubConnection<byte[], byte[]> connection;
    private final RedisConfiguration configuration;

    @GuardedBy("this")
    private CompletableFuture<?> lastBarrier = CompletableFuture.completedFuture(null);

    // The futures of consecutive barriers order the accesses to these fields.
    private volatile String runId = "";
    private List<String> untrackedState = List.of();
    private long infoCallCount;
    private long minClockOffsetNanos;

    TrackedServer(StatefulRedisPubSubConnection<byte[], byte[]> connection, RedisConfiguration configuration) {
        this.connection = connection;
        this.configuration = configuration;
    }

    String getRunId() {
        return runId;
    }

    /**
     * Starts the broadcast of the keys with {@code prefixes}, none of which starts with another. The future fails if the user
     * cannot also run scripts, without which no read knows its times to live.
     */
    CompletableFuture<?> startTracking(List<byte[]> prefixes, Consumer<byte[]> keyListener, Runnable gapListener) {
        connection.addListener((PushMessage message) -> handlePush(message, keyListener, gapListener));
        CommandArgs<byte[], byte[]> arguments = createArguments("TRACKING", "ON", "BCAST");
        prefixes.forEach(prefix -> arguments.add("PREFIX").add(prefix));
        return sendCommand(CommandType.CLIENT, arguments)
                .thenCompose(_ -> connection.async().evalReadOnly("return 1", ScriptOutputType.INTEGER, new byte[0][]))
                // A subscriber has an output buffer limit by default, so a paused worker cannot fill the server's
                // memory.
                .thenCompose(_ -> connection
                        .async()
                        .subscribe("__redis__:invalidate".getBytes(UTF_8))
                        .exceptionally(_ -> null))
                .thenCompose(_ -> runBarrier(() -> {}));
    }

    /**
     * The future completes after the listeners have received every change that the server confirmed before this call.
     * {@code gapListener} has run by then if rows may also have changed without an invalidation. After a failure, every later barrier fails.
     *
     * <p>A server broadcasts at the end of an iteration of its event loop, and with I/O threads it confirms writes earlier.
     * The reply to one command may thus precede such a broadcast. The reply to a command that is sent after it cannot.
     */
    synchronized CompletableFuture<?> runBarrier(Runnable gapListener) {
        long sendNanos = System.nanoTime();
        CompletableFuture<BarrierReplies> replies = sendCommand(
                        CommandType.INFO, createArguments("server", "replication", "commandstats"))
                .thenCompose(info -> {
                    long arrivalNanos = System.nanoTime();
                    return (configuration.cluster()
                                    ? sendCommand(CommandType.CLUSTER, createArguments("NODES"))
                                    : sendCommand(CommandType.PING, createArguments()))
                            .thenApply(nodes -> new BarrierReplies(info, arrivalNanos, nodes));
                });
        lastBarrier = lastBarrier.thenAcceptBoth(replies, (_, received) -> {
            Map<String, String> properties = parseInfo(received.info());
            boolean hasClockStep = recordClock(properties, sendNanos, received.arrivalNanos());
            if (recordState(properties, received.nodes()) || hasClockStep) {
                gapListener.run();
            }
        });
        return lastBarrier;
    }

    private boolean recordState(Map<String, String> properties, String nodes) {
        if (!requireProperty(properties, "role").equals("master")
                && (configuration.cluster() || !configuration.allowReplica())) {
            throw new RedisException("the server is a replica");
        }
        List<String> state = new ArrayList<>();
        UNTRACKED_COMMANDS.forEach(command -> state.add(properties.getOrDefault("cmdstat_" + command, "")));
        Matcher slots = OWN_SLOTS.matcher(nodes);
        state.add(slots.find() ? slots.group(1) : "");
        Matcher calls = CALL_COUNT.matcher(properties.getOrDefault("cmdstat_info", ""));
        long callCount = calls.find() ? Long.parseLong(calls.group(1)) : 0;
        // Each barrier adds a call, unless the server keeps no statistics or has reset them.
        boolean isChanged = !state.equals(untrackedState) || callCount <= infoCallCount;
        runId = requireProperty(properties, "run_id");
        untrackedState = state;
        infoCallCount = callCount;
        return isChanged;
    }

    /** Returns whether the server's clock has certainly advanced by more than {@link #MAX_CLOCK_STEP_NANOS}. */
    private boolean recordClock(Map<String, String> properties, long sendNanos, long arrivalNanos) {
        long serverNanos =
                TimeUnit.MICROSECONDS.toNanos(Long.parseLong(requireProperty(properties, "server_time_usec")));
        boolean hasStep = runId.isEmpty() || serverNanos - arrivalNanos - minClockOffsetNanos > MAX_CLOCK_STEP_NANOS;
        minClockOffsetNanos =
                hasStep ? serverNanos - sendNanos : Math.min(minClockOffsetNanos, serverNanos - sendNanos);
        return hasStep;
    }

    private CompletableFuture<String> sendCommand(CommandType type, CommandArgs<byte[], byte[]> arguments) {
        return connection
                .async()
                .dispatch(type, new StatusOutput<>(ByteArrayCodec.INSTANCE), arguments)
                .toCompletableFuture();
    }

    /** A flush has null in place of the keys. */
    private static void handlePush(PushMessage message, Consumer<byte[]> keyListener, Runnable gapListener) {
        if (!message.getType().equals("invalidate")) {
            return;
        }
        if (!(message.getContent().getLast() instanceof List<?> keys)) {
            gapListener.run();
            return;
        }
        for (Object key : keys) {
            if (key instanceof ByteBuffer bytes) {
                keyListener.accept(ByteArrayCodec.INSTANCE.decodeKey(bytes));
            } else {
                gapListener.run();
            }
        }
    }

    private static CommandArgs<byte[], byte[]> createArguments(String... words) {
        CommandArgs<byte[], byte[]> arguments = new CommandArgs<>(ByteArrayCodec.INSTANCE);
        List.of(words).forEach(arguments::add);
        return arguments;
    }

    private static Map<String, String> parseInfo(String info) {
        Map<String, String> properties = new HashMap<>();
        info.lines()
                .map(Splitter.on(':').limit(2)::splitToList)
                .forEach(parts -> properties.put(parts.getFirst(), parts.getLast()));
        return properties;
    }

    private static String requireProperty(Map<String, String> properties, String name) {
        String value = properties.get(name);
        if (value == null) {
            throw new RedisException("the reply to INFO lacks " + name);
        }
        return value;
    }
}
