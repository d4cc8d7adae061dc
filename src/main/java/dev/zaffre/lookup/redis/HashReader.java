package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisException;
import io.lettuce.core.api.StatefulConnection;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.GenericMapOutput;
import io.lettuce.core.output.ValueListOutput;
import io.lettuce.core.protocol.AsyncCommand;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads some fields of many hashes in one pipeline. HMGET answers the same for a missing hash as for one without these
 * fields, so a second pipeline reads such keys with HGETALL. Each row comes from one command, and so is consistent.
 */
final class HashReader {
    private static final int PROTOCOL_VERSION = 3;

    private final StatefulConnection<byte[], byte[]> connection;
    private final List<byte[]> fieldNames;
    private final boolean checksRole;

    /** With {@code checksRole}, a pipeline fails unless the server is still a primary after its last read. */
    HashReader(StatefulConnection<byte[], byte[]> connection, List<String> fieldNames, boolean checksRole) {
        this.checksRole = checksRole;
        this.connection = connection;
        this.fieldNames = fieldNames.stream().map(name -> name.getBytes(UTF_8)).toList();
    }

    /** Returns the values for each key, with null for a missing field; or null in their place if the hash is missing. */
    CompletableFuture<List<@Nullable List<byte @Nullable []>>> readHashes(List<byte[]> keys) {
        CompletableFuture<List<List<byte @Nullable []>>> firstReplies = fieldNames.isEmpty()
                ? CompletableFuture.completedFuture(
                        keys.stream().map(_ -> List.<byte @Nullable []>of()).toList())
                : sendPipeline(CommandType.HMGET, keys, fieldNames);
        return firstReplies.thenCompose(replies -> resolveEmptyReplies(keys, replies));
    }

    private CompletableFuture<List<@Nullable List<byte @Nullable []>>> resolveEmptyReplies(
            List<byte[]> keys, List<List<byte @Nullable []>> replies) {
        int[] emptyIndexes = IntStream.range(0, keys.size())
                .filter(index -> replies.get(index).stream().allMatch(Objects::isNull))
                .toArray();
        List<byte[]> emptyKeys = Arrays.stream(emptyIndexes).mapToObj(keys::get).toList();
        return sendPipeline(CommandType.HGETALL, emptyKeys, List.of()).thenApply(hashes -> {
            List<@Nullable List<byte @Nullable []>> rows = new ArrayList<>(replies);
            for (int index = 0; index < emptyIndexes.length; index++) {
                rows.set(emptyIndexes[index], hashes.get(index).isEmpty() ? null : selectFields(hashes.get(index)));
            }
            return rows;
        });
    }

    /** {@code hash} alternates between names and values. */
    private List<byte @Nullable []> selectFields(List<byte @Nullable []> hash) {
        List<byte @Nullable []> values = new ArrayList<>();
        for (byte[] fieldName : fieldNames) {
            int index = 0;
            while (index < hash.size() && !Arrays.equals(hash.get(index), fieldName)) {
                index += 2;
            }
            values.add(index < hash.size() ? hash.get(index + 1) : null);
        }
        return values;
    }

    /** Sends one command for each key, with a single flush. */
    private CompletableFuture<List<List<byte @Nullable []>>> sendPipeline(
            CommandType type, List<byte[]> keys, List<byte[]> arguments) {
        if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<AsyncCommand<byte[], byte[], List<byte[]>>> commands = new ArrayList<>(keys.size());
        for (byte[] key : keys) {
            CommandArgs<byte[], byte[]> commandArguments =
                    new CommandArgs<>(ByteArrayCodec.INSTANCE).addKey(key).addValues(arguments);
            commands.add(new AsyncCommand<>(
                    new Command<>(type, new ValueListOutput<>(ByteArrayCodec.INSTANCE), commandArguments)));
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

    private static List<byte @Nullable []> getReply(CompletableFuture<List<byte[]>> command, byte[] key) {
        if (command.state() == CompletableFuture.State.FAILED
                && command.exceptionNow() instanceof RedisCommandExecutionException error
                && String.valueOf(error.getMessage()).startsWith("WRONGTYPE")) {
            throw new ZaffreException(
                    ErrorCode.INVALID_VALUE, "Redis key " + HashDecoder.quoteBytes(key) + " is not a hash");
        }
        return Collections.<byte @Nullable []>unmodifiableList(command.join());
    }
}
