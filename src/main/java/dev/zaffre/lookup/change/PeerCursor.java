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

    PeerCursor(FeedServices services, FeedId id, NodeAddress address, Consumer<ChangeSet> sink) {
        super(sink);
        this.services = services;
        this.id = id;
        this.address = address;
    }

    @Override
    CompletableFuture<Void> sendRequest(@Nullable StreamPosition start, List<Column> columns) {
        return services.connections()
                .apply(address)
                .call(RelayLog.GET_CHANGES, new RelayLog.GetChanges(id, start, columns), services.timeout())
                .thenComposeAsync(
                        suffix -> acceptResponse(
                                start,
                                columns,
                                suffix.end(),
                                suffix.serverSetId(),
                                suffix.isGap()
                                        ? null
                                        : skippedCount -> CompletableFuture.completedFuture(suffix.sets()
                                                .subList(
                                                        skippedCount,
                                                        suffix.sets().size()))),
                        services.executor());
    }
}
