package dev.zaffre.lookup.redis;

import dev.zaffre.lookup.source.LookupResult;
import io.lettuce.core.protocol.CommandType;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The reply to HMGET, HLEN, HSTRLEN or HKEYS for one key. It keeps only the requested fields, within a budget. */
final class HashReply extends MonitoredOutput {
    static final long NO_TTL = -1;

    /** Covers a step of the server's clock that is too small to end an epoch. */
    private static final long TTL_MARGIN_NANOS = 2 * TrackedServer.MAX_CLOCK_STEP_NANOS;

    private final CommandType type;
    private final List<ByteBuffer> fieldNames;
    private final ReplyBudget budget;
    private final byte[] @Nullable [] values;
    private long elementCount;
    private long byteCount;
    private long transferredByteCount;

    private boolean hasRequestedField;
    private boolean isIncomplete;

    // Only a script sets these.
    private String runId = "";
    private boolean isExisting;
    private long ttlMillis;

    HashReply(CommandType type, List<ByteBuffer> fieldNames, ReplyBudget budget) {
        this.type = type;
        this.fieldNames = fieldNames;
        this.budget = budget;
        values = new byte[fieldNames.size()][];
    }

    /** Returns the reply for a key that is left to a later request. */
    static HashReply createUnprocessed() {
        HashReply reply = new HashReply(CommandType.HMGET, List.of(), new ReplyBudget());
        reply.isIncomplete = true;
        return reply;
    }

    /** {@code count} is the reply to HLEN or HSTRLEN, or the length of a name or value that {@link ReplyFilter} has discarded. */
    @Override
    public void set(long count) {
        if (type == CommandType.HLEN || type == CommandType.HSTRLEN) {
            elementCount = count;
            return;
        }
        transferredByteCount += count;
        if (type == CommandType.HMGET) {
            isIncomplete = true;
            hasRequestedField = true;
            byteCount += count;
        }
        elementCount++;
    }

    @Override
    public void set(@Nullable ByteBuffer element) {
        transferredByteCount += element == null ? 0 : element.remaining();
        if (type == CommandType.HMGET) {
            storeValue((int) elementCount, element);
        } else {
            // The field was written after HMGET had missed it.
            isIncomplete |= fieldNames.contains(element);
        }
        elementCount++;
    }

    /** Returns a status of {@link LookupResult}. To a plain HMGET, a hash without any requested field is ABSENT too. */
    int getStatus() {
        if (isIncomplete) {
            return LookupResult.UNPROCESSED;
        }
        boolean exists = type == CommandType.HMGET ? hasRequestedField || isExisting : elementCount > 0;
        return exists ? LookupResult.FOUND : LookupResult.ABSENT;
    }

    /** Records the server that has answered, whether the hash exists, and when it or a requested field expires. */
    void setOrigin(String serverRunId, boolean exists, long remainingMillis) {
        runId = serverRunId;
        isExisting = exists;
        ttlMillis = remainingMillis;
    }

    /** Returns the server that has answered a script, or an empty string. */
    String getRunId() {
        return runId;
    }

    /** Returns for how long after its request was sent the stream of its server reports every change of this row. */
    long getTrackedNanos() {
        return ttlMillis == NO_TTL
                ? LookupResult.UNLIMITED_NANOS
                : Math.clamp(
                        TimeUnit.MILLISECONDS.toNanos(ttlMillis) - TTL_MARGIN_NANOS, 0, LookupResult.UNLIMITED_NANOS);
    }

    boolean hasRequestedField() {
        return hasRequestedField;
    }

    byte @Nullable [] getValue(int index) {
        return isIncomplete ? null : values[index];
    }

    /** Returns the size of the requested values, including those that were not kept. */
    long getByteCount() {
        return byteCount;
    }

    /** Returns the size of all names and values in the reply. */
    long getTransferredByteCount() {
        return transferredByteCount;
    }

    /** Returns the reply to HLEN or HSTRLEN. */
    long getLength() {
        return elementCount;
    }

    private void storeValue(int index, @Nullable ByteBuffer value) {
        if (value == null) {
            return;
        }
        isIncomplete = isIncomplete || !budget.tryReserve(value.remaining(), !hasRequestedField);
        hasRequestedField = true;
        byteCount += value.remaining();
        if (!isIncomplete) {
            values[index] = codec.decodeValue(value);
        }
    }
}
