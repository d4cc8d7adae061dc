package dev.zaffre.lookup.change;

import dev.zaffre.columnar.Column;
import dev.zaffre.lookup.source.StreamPosition;
import dev.zaffre.transport.MessageType;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.codec.Ignorable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The sets that a worker has applied most recently, for the workers that follow it. A position counts sets. Not thread-safe. */
public final class RelayLog {
    /** The response has every change that the store confirmed at least {@link GetChanges#ageNanos} before the request, or else before its submission. */
    public static final RequestType<GetChanges, Suffix> GET_CHANGES =
            new RequestType<>("lookup.relay_changes", GetChanges.class, Suffix.class);

    /** To each follower, for an attempt that involves most workers. */
    public static final MessageType<Push> PUSH_CHANGES = new MessageType<>("lookup.push_changes", Push.class);

    private static final long MAX_BYTE_COUNT = 4 << 20;
    private static final int SET_OVERHEAD_BYTES = 80;

    /** The caller would like the changed rows with {@code columns}, and no sets if they exceed a positive {@code maxByteCount}. */
    public record GetChanges(
            FeedId id,
            @Nullable StreamPosition start,
            List<Column> columns,
            long ageNanos,
            @Nullable Submission submission,
            @Ignorable int maxByteCount) {}

    /** {@code latencyNanos} is the average duration of the barriers of the worker that responds. */
    public record Suffix(
            StreamPosition end,
            String serverSetId,
            boolean isGap,
            List<ChangeSet> sets,
            long latencyNanos,
            boolean areSetsOmitted) {}

    /** Every change that the store confirmed before one of {@code submissions} precedes the end of {@code suffix}. */
    public record Push(FeedId id, StreamPosition start, Suffix suffix, List<Submission> submissions) {}

    private final Deque<ChangeSet> sets = new ArrayDeque<>();
    private final String epoch = UUID.randomUUID().toString();
    private long setCount;
    private long byteCount;
    private boolean hasReaders;

    RelayLog() {}

    void appendSet(ChangeSet set) {
        if (hasReaders) {
            sets.add(set);
            setCount++;
            byteCount += SET_OVERHEAD_BYTES + set.getByteCount();
            while (byteCount > MAX_BYTE_COUNT) {
                byteCount -= SET_OVERHEAD_BYTES + sets.remove().getByteCount();
            }
        }
    }

    /** See {@link GetChanges} for {@code start} and {@code maxByteCount}. */
    Suffix readSuffix(@Nullable StreamPosition start, int maxByteCount, String serverSetId, long latencyNanos) {
        hasReaders = true;
        StreamPosition end = new StreamPosition(epoch, setCount);
        if (start == null || !start.epoch().equals(epoch) || setCount - start.changeCount() > sets.size()) {
            return new Suffix(
                    end, serverSetId, /* isGap= */ true, List.of(), latencyNanos, /* areSetsOmitted= */ false);
        }
        List<ChangeSet> suffix =
                sets.reversed().stream().limit(setCount - start.changeCount()).toList();
        boolean isOmitted = maxByteCount > 0
                && suffix.stream()
                                .mapToLong(set -> SET_OVERHEAD_BYTES + set.getByteCount())
                                .sum()
                        > maxByteCount;
        return new Suffix(
                end,
                serverSetId,
                /* isGap= */ false,
                isOmitted ? List.of() : suffix.reversed(),
                latencyNanos,
                isOmitted);
    }
}
