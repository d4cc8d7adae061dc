package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.redis.RedisConnector.Session;
import dev.zaffre.lookup.source.LookupResult;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisException;
import io.lettuce.core.api.StatefulConnection;
import io.lettuce.core.cluster.api.StatefulRedisClusterConnection;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.GenericMapOutput;
import io.lettuce.core.protocol.AsyncCommand;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads some fields of many hashes in pipelines. HMGET answers the same for a missing hash as for one without these
 * fields, so the field names of such a hash are listed. Each row comes from one command, and so is consistent. A server cannot
 * limit a reply, and evicts keys to buffer it, so HSTRLEN or HLEN first gives its size. A user who may not measure replies is
 * refused, because an evicted row would count as absent.
 */
final class HashReader implements AutoCloseable {
    private static final int PROTOCOL_VERSION = 3;
    /** Each is a command on the heap, and {@code lookup.max_in_flight_requests} multiplies this. */
    private static final int MAX_MEASURED_FIELD_COUNT = 1024;

    /** The size assumed for the framing of a value, or for a whole value that is not a string. */
    private static final long FIELD_BYTE_COUNT = 64;
    /** The size assumed for each name in a reply to HKEYS. */
    private static final long NAME_BYTE_COUNT = 256;

    /** After one type of command has been sent for this long, remaining keys are left to another request, which has its own timeout. */
    private static final Duration MAX_READ_DURATION = Duration.ofSeconds(1);

    /** A key with the expected size of its reply. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record SizedKey(byte[] key, long byteCount) {}

    /** A wait for the server of {@code limiter}, or unless {@code isSent}, possibly for its free bytes. */
    private record PendingReply(ReplyLimiter limiter, CompletableFuture<?> reply, long startNanos, boolean isSent) {
        /** Replies to much later pipelines are no progress: this one has been redirected to another server. */
        long findSilenceStartNanos() {
            return isSent && limiter.getLastSendNanos() - startNanos > RedisConnector.SILENCE_TIMEOUT.toNanos()
                    ? startNanos
                    : Math.max(startNanos, limiter.getLastReplyNanos());
        }
    }

    private final Set<PendingReply> pendingReplies = ConcurrentHashMap.newKeySet();
    private final Session session;
    private final StatefulConnection<byte[], byte[]> connection;
    private final Function<byte[], ReplyLimiter> replyLimiterOfKey;
    private final List<byte[]> fieldNames;
    private final List<ByteBuffer> fieldNameBuffers;
    private final List<byte[]> stringFieldNames;
    private final boolean checksRole;
    private final ReplyBudget budget;
    private final Runnable replyListener;
    private volatile boolean isClosed;
    private volatile long lastWaitEndNanos = System.nanoTime();

    /**
     * With {@code checksRole}, a pipeline fails unless the server is still a primary after its last read. {@code replyListener} runs
     * whenever a part of a reply has arrived.
     */
    HashReader(
            Session session,
            List<String> fieldNames,
            List<String> stringFieldNames,
            boolean checksRole,
            Runnable replyListener) {
        this.replyListener = replyListener;
        this.checksRole = checksRole;
        this.session = session;
        connection = session.connection();
        replyLimiterOfKey = session.replyLimiterOfKey();
        this.fieldNames = fieldNames.stream().map(name -> name.getBytes(UTF_8)).toList();
        fieldNameBuffers = this.fieldNames.stream().map(ByteBuffer::wrap).toList();
        this.stringFieldNames =
                stringFieldNames.stream().map(name -> name.getBytes(UTF_8)).toList();
        budget = new ReplyBudget();
    }

    /** Returns the replies for a prefix of {@code keys}. It requests the values of at most {@code maxRowCount} of them. */
    CompletableFuture<List<HashReply>> readHashes(List<byte[]> keys, int maxRowCount) {
        if (fieldNames.isEmpty()) {
            // HLEN alone would count the expired fields that the server has not deleted yet.
            return checkExistence(keys, keys.size());
        }
        int rowCount = Math.clamp(MAX_MEASURED_FIELD_COUNT / Math.max(1, stringFieldNames.size()), 1, maxRowCount);
        List<byte[]> readKeys = keys.subList(0, Math.min(keys.size(), rowCount));
        return measureRows(readKeys)
                .thenCompose(sizedKeys -> readPrefix(CommandType.HMGET, sizedKeys))
                .thenCompose(replies -> resolveEmptyReplies(keys, replies));
    }

    /** Runs the script for {@code keys} on their one {@code server}, once {@code byteCount} fits its limiter. */
    CompletableFuture<ScriptReply> runScript(
            Supplier<CompletableFuture<? extends StatefulConnection<byte[], byte[]>>> server,
            List<byte[]> keys,
            long byteCount) {
        ReplyLimiter limiter = replyLimiterOfKey.apply(keys.getFirst());
        ScriptReply reply = new ScriptReply(fieldNameBuffers, budget);
        CompletableFuture<ScriptReply> result = limiter.runPipeline(byteCount, () -> {
            // A synchronous completion would recurse once for each closed reader in the limiter's queue.
            if (isClosed) {
                return CompletableFuture.supplyAsync(() -> reply, BlockingTasks::start);
            }
            AsyncCommand<byte[], byte[], Boolean> command =
                    reply.createCommand(keys, byteCount, !(connection instanceof StatefulRedisClusterConnection));
            return dispatchCommands(server, Map.of(limiter, List.of(command)), List.of(command))
                    .thenCompose(_ -> command)
                    .thenApply(_ -> reply)
                    .whenComplete((_, failure) -> reportReply(failure));
        });
        trackReply(limiter, result, /* isSent= */ false);
        return result;
    }

    /** Returns the heap of the replies to the budget. Replies that arrive later keep no values, and queued pipelines are not sent. */
    @Override
    public void close() {
        isClosed = true;
        budget.close();
    }

    /** Returns since when one of the awaited servers has answered no reader, or if none is awaited, when the last wait ended. */
    long findSilenceStartNanos() {
        return pendingReplies.stream()
                .mapToLong(PendingReply::findSilenceStartNanos)
                .min()
                .orElseGet(() -> lastWaitEndNanos);
    }

    /** Until {@code reply} ends, {@link #findSilenceStartNanos} counts the server of {@code limiter} as awaited. */
    void trackReply(ReplyLimiter limiter, CompletableFuture<?> reply, boolean isSent) {
        PendingReply pending = new PendingReply(limiter, reply, System.nanoTime(), isSent);
        pendingReplies.add(pending);
        var _ = reply.whenComplete((_, _) -> {
            lastWaitEndNanos = System.nanoTime();
            pendingReplies.remove(pending);
        });
    }

    private CompletableFuture<List<SizedKey>> measureRows(List<byte[]> keys) {
        List<byte[]> repeatedKeys = keys.stream()
                .flatMap(key -> Collections.nCopies(stringFieldNames.size(), key).stream())
                .toList();
        int fieldCount = stringFieldNames.size();
        return sendPipeline(
                        CommandType.HSTRLEN, repeatedKeys, index -> List.of(stringFieldNames.get(index % fieldCount)))
                .thenApply(lengths -> IntStream.range(0, keys.size())
                        .mapToObj(index -> {
                            long byteCount = lengths.subList(index * fieldCount, (index + 1) * fieldCount).stream()
                                    .mapToLong(HashReply::getLength)
                                    .sum();
                            // Its transfer would delay the replies to all other queries.
                            checkRowSize(keys.get(index), byteCount);
                            return new SizedKey(keys.get(index), FIELD_BYTE_COUNT * fieldNames.size() + byteCount);
                        })
                        .toList());
    }

    /** If most {@code replies} are empty, the keys beyond them are tested too, so that absent keys need no further request. */
    private CompletableFuture<List<HashReply>> resolveEmptyReplies(List<byte[]> keys, List<HashReply> replies) {
        boolean isSparse =
                2 * replies.stream().filter(HashReply::hasRequestedField).count() < replies.size();
        int keyCount = isSparse ? keys.size() : replies.size();
        int[] emptyIndexes = IntStream.range(0, keyCount)
                .filter(index -> index >= replies.size() || replies.get(index).getStatus() == LookupResult.ABSENT)
                .toArray();
        List<byte[]> emptyKeys = Arrays.stream(emptyIndexes).mapToObj(keys::get).toList();
        int readKeyCount = emptyIndexes.length - (keyCount - replies.size());
        return checkExistence(emptyKeys, readKeyCount)
                .thenApply(hashes -> replaceReplies(replies, keyCount, emptyIndexes, hashes));
    }

    /**
     * No value was found for the first {@code readKeyCount} of {@code keys}. If none of those exists, the other hashes probably
     * have the requested fields, so their names are not listed.
     */
    private CompletableFuture<List<HashReply>> checkExistence(List<byte[]> keys, int readKeyCount) {
        return sendPipeline(CommandType.HLEN, keys, _ -> List.of()).thenCompose(lengths -> {
            int[] indexes = IntStream.range(0, keys.size())
                    .filter(index -> lengths.get(index).getLength() > 0)
                    .toArray();
            boolean listsNames = indexes.length > 0 && indexes[0] < readKeyCount;
            List<SizedKey> sizedKeys = Arrays.stream(indexes)
                    .mapToObj(index -> new SizedKey(
                            keys.get(index),
                            NAME_BYTE_COUNT * lengths.get(index).getLength()))
                    .toList();
            return readPrefix(CommandType.HKEYS, listsNames ? sizedKeys : List.of())
                    .thenApply(names -> replaceReplies(lengths, keys.size(), indexes, names));
        });
    }

    /** Returns {@code rowCount} replies, with {@code replacements} at {@code indexes}. Any further index is UNPROCESSED. */
    static List<HashReply> replaceReplies(
            List<HashReply> replies, int rowCount, int[] indexes, List<HashReply> replacements) {
        HashReply[] rows = replies.toArray(new HashReply[rowCount]);
        for (int index = 0; index < indexes.length; index++) {
            rows[indexes[index]] =
                    index < replacements.size() ? replacements.get(index) : HashReply.createUnprocessed();
        }
        return Arrays.asList(rows);
    }

    private CompletableFuture<List<HashReply>> readPrefix(CommandType type, List<SizedKey> keys) {
        return readPrefix(type, keys, ReplyBudget.REQUEST_BYTE_COUNT, System.nanoTime());
    }

    /** Returns the replies for the first of {@code keys}. It sends no further pipeline once they have {@code byteCount} in total. */
    private CompletableFuture<List<HashReply>> readPrefix(
            CommandType type, List<SizedKey> keys, long byteCount, long startNanos) {
        if (keys.isEmpty() || byteCount <= 0) {
            return CompletableFuture.completedFuture(List.of());
        }
        ReplyLimiter limiter = replyLimiterOfKey.apply(keys.getFirst().key());
        List<SizedKey> sentKeys = new ArrayList<>();
        long expectedByteCount = 0;
        for (SizedKey key : keys) {
            boolean exceedsLimit = expectedByteCount + key.byteCount() > limiter.getMaxByteCount();
            if (expectedByteCount >= byteCount || (exceedsLimit && !sentKeys.isEmpty())) {
                break;
            }
            sentKeys.add(key);
            expectedByteCount += key.byteCount();
        }
        return sendLimitedPipelines(type, sentKeys).thenCompose(replies -> {
            if (isClosed || System.nanoTime() - startNanos > MAX_READ_DURATION.toNanos()) {
                return CompletableFuture.completedFuture(replies);
            }
            long transferredByteCount = replies.stream()
                    .mapToLong(HashReply::getTransferredByteCount)
                    .sum();
            return readPrefix(
                            type,
                            keys.subList(replies.size(), keys.size()),
                            byteCount - transferredByteCount,
                            startNanos)
                    .thenApply(remainder ->
                            Stream.concat(replies.stream(), remainder.stream()).toList());
        });
    }

    /** Sends one pipeline to each server of {@code keys}, which holds bytes of that server's limiter only until its own replies. */
    private CompletableFuture<List<HashReply>> sendLimitedPipelines(CommandType type, List<SizedKey> keys) {
        List<byte[]> arguments = type == CommandType.HMGET ? fieldNames : List.of();
        HashReply[] rows = new HashReply[keys.size()];
        List<CompletableFuture<?>> pipelines = new ArrayList<>();
        session.groupKeys(Lists.transform(keys, SizedKey::key)).forEach((limiter, indexes) -> {
            List<byte[]> serverKeys =
                    indexes.stream().map(index -> keys.get(index).key()).toList();
            long byteCount = indexes.stream()
                    .mapToLong(index -> keys.get(index).byteCount())
                    .sum();
            // A synchronous completion would recurse once for each closed reader in the limiter's queue.
            pipelines.add(limiter.runPipeline(
                            byteCount,
                            () -> isClosed
                                    ? CompletableFuture.supplyAsync(
                                            () -> Collections.nCopies(indexes.size(), HashReply.createUnprocessed()),
                                            BlockingTasks::start)
                                    : sendPipeline(type, serverKeys, _ -> arguments))
                    .thenAccept(replies -> {
                        for (int index = 0; index < indexes.size(); index++) {
                            rows[indexes.get(index)] = replies.get(index);
                        }
                    }));
            trackReply(limiter, pipelines.getLast(), /* isSent= */ false);
        });
        return Futures.whenAllEnd(pipelines).thenApply(_ -> Arrays.asList(rows));
    }

    /** Sends one command for each key, with a single flush. */
    private CompletableFuture<List<HashReply>> sendPipeline(
            CommandType type, List<byte[]> keys, IntFunction<List<byte[]>> argumentsOfIndex) {
        if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<AsyncCommand<byte[], byte[], Boolean>> commands = new ArrayList<>(keys.size());
        Map<ReplyLimiter, List<AsyncCommand<byte[], byte[], Boolean>>> commandsByLimiter = new HashMap<>();
        for (int index = 0; index < keys.size(); index++) {
            CommandArgs<byte[], byte[]> commandArguments = new CommandArgs<>(ByteArrayCodec.INSTANCE)
                    .addKey(keys.get(index))
                    .addValues(argumentsOfIndex.apply(index));
            commands.add(new AsyncCommand<>(
                    new Command<>(type, new HashReply(type, fieldNameBuffers, budget), commandArguments)));
            commandsByLimiter
                    .computeIfAbsent(replyLimiterOfKey.apply(keys.get(index)), _ -> new ArrayList<>())
                    .add(commands.getLast());
        }
        return dispatchCommands(() -> CompletableFuture.completedFuture(connection), commandsByLimiter, commands)
                .thenCompose(_ -> Futures.whenAllEnd(commands)
                        .handle((_, _) -> IntStream.range(0, keys.size())
                                .mapToObj(index -> getReply(commands.get(index), keys.get(index)))
                                .toList()))
                .whenComplete((_, failure) -> reportReply(failure));
    }

    /** The future completes after the role check, if any, and may do so before {@code commands}. */
    private CompletableFuture<?> dispatchCommands(
            Supplier<CompletableFuture<? extends StatefulConnection<byte[], byte[]>>> target,
            Map<ReplyLimiter, List<AsyncCommand<byte[], byte[], Boolean>>> commandsByLimiter,
            List<AsyncCommand<byte[], byte[], Boolean>> commands) {
        long sendNanos = System.nanoTime();
        commandsByLimiter.forEach((limiter, serverCommands) -> {
            var _ = serverCommands.getLast().whenComplete((_, _) -> limiter.recordReply(sendNanos));
            Runnable progressListener = () -> {
                limiter.recordReply(sendNanos);
                replyListener.run();
            };
            serverCommands.forEach(
                    command -> ((MonitoredOutput) command.getOutput()).setProgressListener(progressListener));
            // A redirected command may end after the last one.
            trackReply(limiter, Futures.whenAllEnd(serverCommands), /* isSent= */ true);
        });
        List<AsyncCommand<byte[], byte[], ?>> pipeline = new ArrayList<>(commands);
        CompletableFuture<?> roleCheck =
                checksRole ? appendRoleCheck(pipeline) : CompletableFuture.completedFuture(null);
        // A cluster's client blocks here while it connects to a node, which on its own event loop is a deadlock.
        return CompletableFuture.completedFuture(target)
                .thenComposeAsync(
                        connector -> connector.get().thenAccept(open -> open.dispatch(pipeline)), BlockingTasks::start)
                .thenCompose(_ -> roleCheck);
    }

    private void reportReply(@Nullable Throwable failure) {
        if (failure == null || isErrorReply(failure, "NOPERM")) {
            replyListener.run();
        }
    }

    /** A demoted primary keeps its connections and its old rows. Unlike ROLE and INFO, HELLO needs no permission. */
    private static CompletableFuture<?> appendRoleCheck(List<AsyncCommand<byte[], byte[], ?>> pipeline) {
        AsyncCommand<byte[], byte[], Map<byte[], Object>> hello = new AsyncCommand<>(new Command<>(
                CommandType.HELLO,
                new GenericMapOutput<>(ByteArrayCodec.INSTANCE),
                new CommandArgs<>(ByteArrayCodec.INSTANCE).add(PROTOCOL_VERSION)));
        pipeline.add(hello);
        // The client flattens the list of modules into this map, so a name may be a number.
        return hello.thenAccept(properties -> ((Map<?, ?>) properties).forEach((name, value) -> {
            if (name instanceof byte[] text
                    && new String(text, UTF_8).equals("role")
                    && !new String((byte[]) value, UTF_8).equals("master")) {
                throw new RedisException(
                        "the server is a replica, whose rows may be outdated; expected the primary, or \"allow_replica\": true");
            }
        }));
    }

    static boolean isErrorReply(Throwable failure, String prefix) {
        return Throwables.getRootCause(failure) instanceof RedisCommandExecutionException error
                && String.valueOf(error.getMessage()).startsWith(prefix);
    }

    private static HashReply getReply(AsyncCommand<byte[], byte[], Boolean> command, byte[] key) {
        if (command.state() == CompletableFuture.State.FAILED && isErrorReply(command.exceptionNow(), "WRONGTYPE")) {
            throw new ZaffreException(
                    ErrorCode.INVALID_VALUE, "Redis key " + HashDecoder.quoteBytes(key) + " is not a hash");
        }
        var _ = command.join();
        HashReply reply = (HashReply) command.getOutput();
        checkRowSize(key, reply.getByteCount());
        return reply;
    }

    private static void checkRowSize(byte[] key, long byteCount) {
        if (byteCount > ReplyBudget.TOTAL_BYTE_COUNT) {
            throw new ZaffreException(
                    ErrorCode.INVALID_VALUE,
                    "The requested fields of Redis key %s have %s; the limit for this worker's heap is %s"
                            .formatted(
                                    HashDecoder.quoteBytes(key),
                                    Units.formatSize(byteCount),
                                    Units.formatSize(ReplyBudget.TOTAL_BYTE_COUNT)));
        }
    }
}
