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

    private final FeedServices services;
    private final FeedId id;
    private final NodeAddress address;
    private long parentLatencyNanos;
    private int inFlightCount;
    private CompletableFuture<Void> catchUpResponse = CompletableFuture.completedFuture(null);

    PeerCursor(FeedServices services, FeedId id, NodeAddress address, Consumer<ChangeSet> sink) {
        super(sink);
        this.services = services;
        this.id = id;
        this.address = address;
    }

    long getParentLatencyNanos() {
        return parentLatencyNanos;
    }

    @Override
    CompletableFuture<Void> sendRequest(
            @Nullable StreamPosition start, List<Column> columns, long barrierNanos, @Nullable Submission submission) {
        int maxByteCount = inFlightCount == 0 ? 0 : MAX_OVERLAPPING_BYTE_COUNT;
        return callParent(new RelayLog.GetChanges(
                id, start, columns, System.nanoTime() - barrierNanos, submission, maxByteCount));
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
                        : fetchChanges(request.columns(), System.nanoTime(), null),
                services.executor());
    }

    private CompletableFuture<Void> acceptSuffix(RelayLog.GetChanges request, RelayLog.Suffix suffix) {
        if (suffix.areSetsOmitted() && !hasReached(suffix.end())) {
            return catchUp(request, suffix);
        }
        parentLatencyNanos = suffix.latencyNanos();
        List<ChangeSet> sets = suffix.sets();
        ChangeReader reader =
                skippedCount -> CompletableFuture.completedFuture(sets.subList(skippedCount, sets.size()));
        return acceptResponse(
                request.start(), request.columns(), suffix.end(), suffix.serverSetId(), suffix.isGap() ? null : reader);
    }
}
