package dev.zaffre.lookup.change;

import dev.zaffre.columnar.Column;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.lookup.source.StreamPosition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the {@link RelayLog} of another worker. Overlapping requests have the same start, so a parent that is late would repeat its whole
 * backlog in each response. Their responses are therefore limited, and one further request fetches what they omit.
 */
final class PeerCursor extends ChangeCursor {
    private static final int MAX_OVERLAPPING_BYTE_COUNT = 16 << 10;
    private static final long ANY_AGE_NANOS = TimeUnit.DAYS.toNanos(365);

    /** A parent whose own barriers have stalled for this long answers no request for its position. */
    private static final long MAX_POSITION_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The changes before {@code position} happened before the time {@code arrivalNanos}. */
    private record Checkpoint(StreamPosition position, String serverSetId, long arrivalNanos) {}

    private final FeedServices services;
    private final FeedId id;
    private final NodeAddress address;
    private @Nullable Checkpoint checkpoint;
    private long parentLatencyNanos;
    private int inFlightCount;
    private CompletableFuture<Void> catchUpResponse = CompletableFuture.completedFuture(null);

    PeerCursor(FeedServices services, FeedId id, NodeAddress address, Consumer<ChangeSet> sink) {
        super(services.executor(), sink);
        this.services = services;
        this.id = id;
        this.address = address;
    }

    long getParentLatencyNanos() {
        return parentLatencyNanos;
    }

    /** Requests the parent's position without its changes, for {@link #skipCoveredChanges}. */
    CompletableFuture<Void> fetchCheckpoint() {
        RelayLog.GetChanges request = new RelayLog.GetChanges(id, null, List.of(), MAX_POSITION_AGE_NANOS, null, 0);
        return services.connections()
                .apply(address)
                .call(RelayLog.GET_CHANGES, request, services.timeout())
                .thenAcceptAsync(
                        suffix -> {
                            // A slow store's barriers would never reach a checkpoint that each poll replaces.
                            if (checkpoint == null || !hasSameEpoch(checkpoint.position(), suffix.end())) {
                                checkpoint = new Checkpoint(suffix.end(), suffix.serverSetId(), clock.getNanos());
                            }
                        },
                        services.executor());
    }

    /** Moves to the checkpoint if a barrier of {@code barrierNanos} has covered it, and returns whether the position changed. */
    boolean skipCoveredChanges(long barrierNanos) {
        Checkpoint covered = checkpoint;
        if (covered == null || barrierNanos - covered.arrivalNanos() <= 0) {
            return false;
        }
        checkpoint = null;
        if (hasReached(covered.position())) {
            return false;
        }
        skipChanges(covered.position(), covered.serverSetId());
        return true;
    }

    /** Returns whether the parent has restarted since the position, as far as the checkpoint shows. */
    boolean hasOutdatedEpoch() {
        return checkpoint != null && !hasSameEpoch(getPosition(), checkpoint.position());
    }

    boolean isSenderOf(RelayLog.Push push) {
        return hasSameEpoch(getPosition(), push.start());
    }

    /** Passes the new sets of {@code push} to the sink, unless some before them are missing. Returns whether none is. */
    boolean acceptPush(RelayLog.Push push) {
        RelayLog.Suffix suffix = push.suffix();
        if (hasReached(push.start()) && !suffix.isGap() && !suffix.areSetsOmitted()) {
            var _ = acceptSets(push.start(), List.of(), suffix);
        }
        return hasReached(suffix.end());
    }

    @Override
    CompletableFuture<Void> sendRequest(
            @Nullable StreamPosition start, List<Column> columns, long barrierNanos, @Nullable Submission submission) {
        int maxByteCount = inFlightCount == 0 ? 0 : MAX_OVERLAPPING_BYTE_COUNT;
        return callParent(
                new RelayLog.GetChanges(id, start, columns, clock.getNanos() - barrierNanos, submission, maxByteCount));
    }

    private CompletableFuture<Void> callParent(RelayLog.GetChanges request) {
        CompletableFuture<RelayLog.Suffix> response =
                services.connections().apply(address).call(RelayLog.GET_CHANGES, request, services.timeout());
        inFlightCount++;
        return response.whenCompleteAsync((_, _) -> inFlightCount--, services.executor())
                .thenCompose(suffix -> acceptSuffix(request, suffix));
    }

    /** Fetches all sets that the parent has, which needs no barrier, unless that is in progress. */
    private CompletableFuture<Void> catchUp(RelayLog.GetChanges request, RelayLog.Suffix suffix) {
        if (!catchUpResponse.isDone()) {
            return catchUpResponse.thenComposeAsync(_ -> acceptSuffix(request, suffix), services.executor());
        }
        catchUpResponse =
                callParent(new RelayLog.GetChanges(id, getPosition(), request.columns(), ANY_AGE_NANOS, null, 0));
        // After a restart of the parent, the position is in another epoch, and may precede the barrier.
        return catchUpResponse.thenComposeAsync(
                _ -> hasReached(suffix.end())
                        ? acceptSuffix(request, suffix)
                        : fetchChanges(request.columns(), clock.getNanos(), null),
                services.executor());
    }

    private CompletableFuture<Void> acceptSuffix(RelayLog.GetChanges request, RelayLog.Suffix suffix) {
        if (suffix.areSetsOmitted() && !hasReached(suffix.end())) {
            return catchUp(request, suffix);
        }
        parentLatencyNanos = suffix.latencyNanos();
        return acceptSets(request.start(), request.columns(), suffix);
    }

    private CompletableFuture<Void> acceptSets(
            @Nullable StreamPosition start, List<Column> columns, RelayLog.Suffix suffix) {
        List<ChangeSet> sets = suffix.sets();
        ChangeReader reader =
                skippedCount -> CompletableFuture.completedFuture(sets.subList(skippedCount, sets.size()));
        if (checkpoint != null && !hasSameEpoch(checkpoint.position(), suffix.end())) {
            checkpoint = null;
        }
        return acceptResponse(start, columns, suffix.end(), suffix.serverSetId(), suffix.isGap() ? null : reader);
    }

    private static boolean hasSameEpoch(@Nullable StreamPosition first, StreamPosition second) {
        return first != null && first.epoch().equals(second.epoch());
    }
}
