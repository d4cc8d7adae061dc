package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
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
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads some fields of many hashes in pipelines. HMGET answers the same for a missing hash as for one without these
 * fields, so the field names of such a hash are listed. Each row comes from one command, and so is consistent. A server cannot
 * limit a reply, and evicts keys to buffer it, so HSTRLEN or HLEN first gives its size.
 */
final class HashReader implements AutoCloseable {
    private static final int PROTOCOL_VERSION = 3;
    /** Each is a command on the heap, and {@code lookup.max_in_flight_requests} multiplies this. */
    private static final int MAX_MEASURED_FIELD_COUNT = 1024;

    /** The size assumed for the framing of a value, or for a whole value that is not a string. */
    private static final long FIELD_BYTE_COUNT = 64;
    /** The size assumed for each name in a reply to HKEYS. */
    private static final long NAME_BYTE_COUNT = 256;
    /** The size assumed for a reply that the user may not measure. */
    private static final long UNMEASURED_BYTE_COUNT = 128 << 10;

    /** After this, remaining keys are left to another request, because a connection that completes none counts as silent. */
    private static final Duration MAX_READ_DURATION = RedisConnector.SILENCE_TIMEOUT.dividedBy(4);

    /** A key with the expected size of its reply. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record SizedKey(byte[] key, long byteCount) {}

    private final StatefulConnection<byte[], byte[]> connection;
    private final ReplyLimiter replyLimiter;
    private final List<byte[]> fieldNames;
    private final List<ByteBuffer> fieldNameBuffers;
    private final List<byte[]> stringFieldNames;
    private final boolean checksRole;
    private final ReplyBudget budget;
    private final long startNanos = System.nanoTime();

    /** With {@code checksRole}, a pipeline fails unless the server is still a primary after its last read. */
    HashReader(Session session, List<String> fieldNames, List<String> stringFieldNames, boolean checksRole) {
        this.checksRole = checksRole;
        connection = session.connection();
        replyLimiter = session.replyLimiter();
        this.fieldNames = fieldNames.stream().map(name -> name.getBytes(UTF_8)).toList();
        fieldNameBuffers = this.fieldNames.stream().map(ByteBuffer::wrap).toList();
        this.stringFieldNames =
                stringFieldNames.stream().map(name -> name.getBytes(UTF_8)).toList();
        budget = new ReplyBudget();
    }

    /** Returns the replies for a prefix of {@code keys}. It requests the values of at most {@code maxRowCount} of them. */
    CompletableFuture<List<HashReply>> readHashes(List<byte[]> keys, int maxRowCount) {
        if (fieldNames.isEmpty()) {
            return fallBackIfRefused(sendPipeline(CommandType.HLEN, keys, _ -> List.of()), () -> readWholeHashes(keys));
        }
        int rowCount = Math.clamp(MAX_MEASURED_FIELD_COUNT / Math.max(1, stringFieldNames.size()), 1, maxRowCount);
        List<byte[]> readKeys = keys.subList(0, Math.min(keys.size(), rowCount));
        return fallBackIfRefused(measureRows(readKeys), () -> CompletableFuture.completedFuture(assumeSizes(readKeys)))
                .thenCompose(sizedKeys -> readPrefix(CommandType.HMGET, sizedKeys, ReplyBudget.REQUEST_BYTE_COUNT))
                .thenCompose(replies -> resolveEmptyReplies(keys, replies));
    }

    /** Returns the heap of the replies to the budget. Replies that arrive later keep no values. */
    @Override
    public void close() {
        budget.close();
    }

    private CompletableFuture<List<SizedKey>> measureRows(List<byte[]> keys) {
        List<byte[]> repeatedKeys = keys.stream()
                .flatMap(key -> Collections.nCopies(stringFieldNames.size(), key).stream())
                .toList();
        int fieldCount = stringFieldNames.size();
        return sendPipeline(
                        CommandType.HSTRLEN, repeatedKeys, index -> List.of(stringFieldNames.get(index % fieldCount)))
                .thenApply(lengths -> IntStream.range(0, keys.size())
                        .mapToObj(index -> new SizedKey(
                                keys.get(index),
                                FIELD_BYTE_COUNT * fieldNames.size()
                                        + lengths.subList(index * fieldCount, (index + 1) * fieldCount).stream()
                                                .mapToLong(HashReply::getLength)
                                                .sum()))
                        .toList());
    }

    private static List<SizedKey> assumeSizes(List<byte[]> keys) {
        return keys.stream()
                .map(key -> new SizedKey(key, UNMEASURED_BYTE_COUNT))
                .toList();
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
        return fallBackIfRefused(checkExistence(emptyKeys, readKeyCount), () -> readWholeHashes(emptyKeys))
                .thenApply(hashes -> replaceReplies(replies, keyCount, emptyIndexes, hashes));
    }

    /**
     * HMGET has found no value for the first {@code readKeyCount} of {@code keys}. If none of those exists, the other hashes probably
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
            return readPrefix(CommandType.HKEYS, listsNames ? sizedKeys : List.of(), ReplyBudget.REQUEST_BYTE_COUNT)
                    .thenApply(names -> replaceReplies(lengths, keys.size(), indexes, names));
        });
    }

    /** Returns {@code rowCount} replies, with {@code replacements} at {@code indexes}. Any further index is UNPROCESSED. */
    private static List<HashReply> replaceReplies(
            List<HashReply> replies, int rowCount, int[] indexes, List<HashReply> replacements) {
        HashReply[] rows = replies.toArray(new HashReply[rowCount]);
        for (int index = 0; index < indexes.length; index++) {
            rows[indexes[index]] =
                    index < replacements.size() ? replacements.get(index) : HashReply.createUnprocessed();
        }
        return Arrays.asList(rows);
    }

    /** HGETALL, which also transfers the values, serves a user whose ACL does not permit HLEN or HKEYS. */
    private CompletableFuture<List<HashReply>> readWholeHashes(List<byte[]> keys) {
        return readPrefix(CommandType.HGETALL, assumeSizes(keys), ReplyBudget.REQUEST_BYTE_COUNT);
    }

    /** A server may also have disabled a command with {@code rename-command}. */
    private static <T> CompletableFuture<T> fallBackIfRefused(
            CompletableFuture<T> result, Supplier<CompletableFuture<T>> fallback) {
        return result.exceptionallyCompose(
                failure -> isErrorReply(failure, "NOPERM") || isErrorReply(failure, "ERR unknown command")
                        ? fallback.get()
                        : CompletableFuture.failedFuture(failure));
    }

    /** Returns the replies for the first of {@code keys}, at most up to the one that reaches {@code byteCount} in total. */
    private CompletableFuture<List<HashReply>> readPrefix(CommandType type, List<SizedKey> keys, long byteCount) {
        if (keys.isEmpty() || byteCount <= 0) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<byte[]> sentKeys = new ArrayList<>();
        long expectedByteCount = 0;
        for (SizedKey key : keys) {
            boolean exceedsLimit = expectedByteCount + key.byteCount() > replyLimiter.getMaxByteCount();
            if (expectedByteCount >= byteCount || (exceedsLimit && !sentKeys.isEmpty())) {
                break;
            }
            sentKeys.add(key.key());
            expectedByteCount += key.byteCount();
        }
        List<byte[]> arguments = type == CommandType.HMGET ? fieldNames : List.of();
        return replyLimiter
                .runPipeline(expectedByteCount, () -> sendPipeline(type, sentKeys, _ -> arguments))
                .thenCompose(replies -> {
                    if (System.nanoTime() - startNanos > MAX_READ_DURATION.toNanos()) {
                        return CompletableFuture.completedFuture(replies);
                    }
                    long transferredByteCount = replies.stream()
                            .mapToLong(HashReply::getTransferredByteCount)
                            .sum();
                    return readPrefix(type, keys.subList(replies.size(), keys.size()), byteCount - transferredByteCount)
                            .thenApply(remainder -> Stream.concat(replies.stream(), remainder.stream())
                                    .toList());
                });
    }

    /** Sends one command for each key, with a single flush. */
    private CompletableFuture<List<HashReply>> sendPipeline(
            CommandType type, List<byte[]> keys, IntFunction<List<byte[]>> argumentsOfIndex) {
        if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<AsyncCommand<byte[], byte[], Boolean>> commands = new ArrayList<>(keys.size());
        for (int index = 0; index < keys.size(); index++) {
            CommandArgs<byte[], byte[]> commandArguments = new CommandArgs<>(ByteArrayCodec.INSTANCE)
                    .addKey(keys.get(index))
                    .addValues(argumentsOfIndex.apply(index));
            commands.add(new AsyncCommand<>(
                    new Command<>(type, new HashReply(type, fieldNameBuffers, budget), commandArguments)));
        }
        List<AsyncCommand<byte[], byte[], ?>> pipeline = new ArrayList<>(commands);
        CompletableFuture<?> roleCheck =
                checksRole ? appendRoleCheck(pipeline) : CompletableFuture.completedFuture(null);
        // A cluster's client blocks here while it connects to a node, which on its own event loop is a deadlock.
        return CompletableFuture.runAsync(() -> connection.dispatch(pipeline), BlockingTasks::start)
                .thenCompose(_ -> roleCheck)
                .thenCompose(_ -> Futures.whenAllEnd(commands)
                        .handle((_, _) -> IntStream.range(0, keys.size())
                                .mapToObj(index -> getReply(commands.get(index), keys.get(index)))
                                .toList()));
    }

    /** A demoted primary keeps its connections and its old rows. Unlike ROLE and INFO, HELLO needs no permission. */
    private static CompletableFuture<?> appendRoleCheck(List<AsyncCommand<byte[], byte[], ?>> pipeline) {
        AsyncCommand<byte[], byte[], Map<byte[], Object>> hello = new AsyncCommand<>(new Command<>(
                CommandType.HELLO,
                new GenericMapOutput<>(ByteArrayCodec.INSTANCE),
                new CommandArgs<>(ByteArrayCodec.INSTANCE).add(PROTOCOL_VERSION)));
        pipeline.add(hello);
        return hello.thenAccept(properties -> properties.forEach((name, value) -> {
            if (new String(name, UTF_8).equals("role") && !new String((byte[]) value, UTF_8).equals("master")) {
                throw new RedisException(
                        "the server is a replica, whose rows may be outdated; expected the primary, or \"allow_replica\": true");
            }
        }));
    }

    private static boolean isErrorReply(Throwable failure, String prefix) {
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
        if (reply.getByteCount() > ReplyBudget.TOTAL_BYTE_COUNT) {
            throw new ZaffreException(
                    ErrorCode.INVALID_VALUE,
                    "The requested fields of Redis key %s have %s; the limit for this worker's heap is %s"
                            .formatted(
                                    HashDecoder.quoteBytes(key),
                                    Units.formatSize(reply.getByteCount()),
                                    Units.formatSize(ReplyBudget.TOTAL_BYTE_COUNT)));
        }
        return reply;
    }
}
