package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.Resources;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.protocol.AsyncCommand;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reply of {@code read-hashes.lua}, which reads hashes of one server with one HMGET each, and stops at a byte limit. It skips
 * a key that gives an error, such as one of another node, or that exceeds the limit alone.
 */
final class ScriptReply extends MonitoredOutput {
    private static final byte[] SCRIPT = loadScript();
    private static final long SKIPPED = -3;
    private static final long ABSENT = -2;

    private final List<ByteBuffer> fieldNames;
    private final ReplyBudget budget;
    private final List<HashReply> rows = new ArrayList<>();
    private final BitSet skippedRows = new BitSet();
    private String runId = "";

    ScriptReply(List<ByteBuffer> fieldNames, ReplyBudget budget) {
        this.fieldNames = fieldNames;
        this.budget = budget;
    }

    /**
     * Returns the command that fills this reply. For a node of a cluster, {@code declaresKeys} is false: declared keys must share a
     * slot, and an ASK redirection for one key would make the target report the keys that it has not imported as absent.
     */
    AsyncCommand<byte[], byte[], Boolean> createCommand(List<byte[]> keys, long maxByteCount, boolean declaresKeys) {
        CommandArgs<byte[], byte[]> arguments = new CommandArgs<>(ByteArrayCodec.INSTANCE)
                .add(SCRIPT)
                .add(declaresKeys ? keys.size() : 0)
                .addValues(declaresKeys ? keys : List.of())
                .add(maxByteCount)
                .add(fieldNames.size());
        fieldNames.forEach(name -> arguments.add(codec.decodeValue(name.duplicate())));
        arguments.addValues(declaresKeys ? List.of() : keys);
        return new AsyncCommand<>(new Command<>(CommandType.EVAL_RO, this, arguments));
    }

    /** {@code code} starts a row. */
    @Override
    public void set(long code) {
        HashReply row =
                code == SKIPPED ? HashReply.createUnprocessed() : new HashReply(CommandType.HMGET, fieldNames, budget);
        if (code == SKIPPED) {
            skippedRows.set(rows.size());
        } else {
            row.setOrigin(runId, code != ABSENT, code == ABSENT ? HashReply.NO_TTL : code);
        }
        rows.add(row);
    }

    @Override
    public void set(@Nullable ByteBuffer element) {
        if (!rows.isEmpty()) {
            rows.getLast().set(element);
        } else if (element != null) {
            runId = US_ASCII.decode(element).toString();
        }
    }

    HashReply getRow(int index) {
        return index < rows.size() ? rows.get(index) : HashReply.createUnprocessed();
    }

    boolean isSkipped(int index) {
        return skippedRows.get(index);
    }

    private static byte[] loadScript() {
        try {
            return Resources.toByteArray(Resources.getResource(ScriptReply.class, "read-hashes.lua"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
