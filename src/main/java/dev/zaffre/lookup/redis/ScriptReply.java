package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import io.lettuce.core.protocol.AsyncCommand;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The reply of {@code read-hashes.lua}, which reads hashes of one server with one command each, and stops at a byte limit. It skips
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

    ScriptReply(List<ByteBuffer> fieldNames, ReplyBudget budget) {
        this.fieldNames = fieldNames;
        this.budget = budget;
    }

    /**
     * Returns the command that fills this reply. For a node of a cluster, {@code declaresKeys} is false: declared keys must share a
     * slot, and an ASK redirection for one key would make the target report the keys that it has not imported as absent.
     */
    AsyncCommand<byte[], byte[], Boolean> createCommand(List<byte[]> keys, long maxByteCount, boolean declaresKeys) {
        List<byte[]> arguments = new ArrayList<>(List.of(SCRIPT, encodeNumber(declaresKeys ? keys.size() : 0)));
        arguments.addAll(declaresKeys ? keys : List.of());
        arguments.add(encodeNumber(maxByteCount));
        arguments.add(encodeNumber(fieldNames.size()));
        fieldNames.forEach(name -> arguments.add(codec.decodeValue(name.duplicate())));
        arguments.addAll(declaresKeys ? List.of() : keys);
        return new AsyncCommand<>(new Command<>(CommandType.EVAL_RO, this, new EncodedArguments(arguments)));
    }

    /** The whole reply is one string, which costs both ends less than an element for each value. */
    @Override
    public void set(ByteBuffer message) {
        MessagePackReader reader = new MessagePackReader(ByteBuffer.wrap(codec.decodeValue(message)));
        reader.skipArrayHeader();
        String runId = US_ASCII.decode(requireNonNull(reader.readString())).toString();
        while (reader.hasMore()) {
            long code = reader.isInteger() ? reader.readInteger() : HashReply.NO_TTL;
            if (code == SKIPPED) {
                skippedRows.set(rows.size());
                rows.add(HashReply.createUnprocessed());
            } else {
                rows.add(readRow(reader, runId, code));
            }
        }
    }

    HashReply getRow(int index) {
        return index < rows.size() ? rows.get(index) : HashReply.createUnprocessed();
    }

    boolean isSkipped(int index) {
        return skippedRows.get(index);
    }

    /** {@code code} is {@link #ABSENT} or the time to live. */
    private HashReply readRow(MessagePackReader reader, String runId, long code) {
        HashReply row = new HashReply(CommandType.HMGET, fieldNames, budget);
        row.setOrigin(runId, code != ABSENT, code == ABSENT ? HashReply.NO_TTL : code);
        if (code != ABSENT) {
            reader.skipArrayHeader();
            for (int index = 0; index < fieldNames.size(); index++) {
                row.set(reader.readString());
            }
        }
        return row;
    }

    private static byte[] encodeNumber(long value) {
        return Long.toString(value).getBytes(US_ASCII);
    }

    private static byte[] loadScript() {
        try {
            return Resources.toByteArray(Resources.getResource(ScriptReply.class, "read-hashes.lua"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
