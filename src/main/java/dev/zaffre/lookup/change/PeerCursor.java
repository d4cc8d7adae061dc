package dev.zaffre.lookup.change;

import dev.zaffre.columnar.Column;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.lookup.source.StreamPosition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows the {@link RelayLog} of another worker. */
final class PeerCursor extends ChangeCursor {
    private final FeedServices services;
    private final FeedId id;
    private final NodeAddress address;
    private long parentLatencyNanos;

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
        RelayLog.GetChanges request =
                new RelayLog.GetChanges(id, start, columns, System.nanoTime() - barrierNanos, submission);
        return services.connections()
                .apply(address)
                .call(RelayLog.GET_CHANGES, request, services.timeout())
                .thenComposeAsync(suffix -> acceptSuffix(request, suffix), services.executor());
    }

    private CompletableFuture<Void> acceptSuffix(RelayLog.GetChanges request, RelayLog.Suffix suffix) {
        parentLatencyNanos = suffix.latencyNanos();
        List<ChangeSet> sets = suffix.sets();
        ChangeReader reader =
                skippedCount -> CompletableFuture.completedFuture(sets.subList(skippedCount, sets.size()));
        return acceptResponse(
                request.start(), request.columns(), suffix.end(), suffix.serverSetId(), suffix.isGap() ? null : reader);
    }
}
