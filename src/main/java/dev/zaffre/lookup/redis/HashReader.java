package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Reads some fields of many hashes in one pipeline. HMGET answers the same for a missing hash as for one without these
 * fields, so a second pipeline lists the field names of such keys. Each row comes from one command, and so is consistent.
 */
final class HashReader implements AutoCloseable {
    private static final int PROTOCOL_VERSION = 3;

    private final StatefulConnection<byte[], byte[]> connection;
    private final List<byte[]> fieldNames;
    private final List<ByteBuffer> fieldNameBuffers;
    private final boolean checksRole;
    private final ReplyBudget budget;

    /** With {@code checksRole}, a pipeline fails unless the server is still a primary after its last read. */
    HashReader(StatefulConnection<byte[], byte[]> connection, List<String> fieldNames, boolean checksRole) {
        this.checksRole = checksRole;
        this.connection = connection;
        this.fieldNames = fieldNames.stream().map(name -> name.getBytes(UTF_8)).toList();
        fieldNameBuffers = this.fieldNames.stream().map(ByteBuffer::wrap).toList();
        budget = new ReplyBudget();
    }

    /** Returns the replies for a prefix of {@code keys}. It requests the values of at most {@code maxRowCount} of them. */
    CompletableFuture<List<HashReply>> readHashes(List<byte[]> keys, int maxRowCount) {
        return fieldNames.isEmpty()
                ? checkExistence(CommandType.HLEN, keys)
                : sendPipeline(CommandType.HMGET, keys.subList(0, Math.min(keys.size(), maxRowCount)), fieldNames)
                        .thenCompose(replies -> resolveEmptyReplies(keys, replies));
    }

    /** Returns the heap of the replies to the budget. Replies that arrive later keep no values. */
    @Override
    public void close() {
        budget.close();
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
        return checkExistence(CommandType.HKEYS, emptyKeys).thenApply(hashes -> {
            List<HashReply> rows = Arrays.asList(replies.toArray(new HashReply[keyCount]));
            for (int index = 0; index < emptyIndexes.length; index++) {
                rows.set(emptyIndexes[index], hashes.get(index));
            }
            return rows;
        });
    }

    /** HGETALL, which also transfers the values, serves a user whose ACL does not permit {@code type}. */
    private CompletableFuture<List<HashReply>> checkExistence(CommandType type, List<byte[]> keys) {
        return sendPipeline(type, keys, List.of())
                .exceptionallyCompose(failure -> isErrorReply(failure, "NOPERM")
                        ? sendPipeline(CommandType.HGETALL, keys, List.of())
                        : CompletableFuture.failedFuture(failure));
    }

    /** Sends one command for each key, with a single flush. */
    private CompletableFuture<List<HashReply>> sendPipeline(
            CommandType type, List<byte[]> keys, List<byte[]> arguments) {
        if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<AsyncCommand<byte[], byte[], Boolean>> commands = new ArrayList<>(keys.size());
        for (byte[] key : keys) {
            CommandArgs<byte[], byte[]> commandArguments =
                    new CommandArgs<>(ByteArrayCodec.INSTANCE).addKey(key).addValues(arguments);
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
