package dev.zaffre.lookup;

import dev.zaffre.common.NodeAddress;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.HandlerRegistry;
import dev.zaffre.transport.MessageType;
import dev.zaffre.transport.RequestType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the large caches of another worker to one that has just started, while queries still avoid it. Thread-safe. */
public final class CachePreloader {
    /** From a coordinator to a worker that has joined it. */
    public static final MessageType<Peers> PRELOAD_CACHES = new MessageType<>("lookup.preload_caches", Peers.class);

    static final RequestType<Empty, Projections> LIST_CACHES =
            new RequestType<>("lookup.list_caches", Empty.class, Projections.class);

    private static final Logger LOGGER = LoggerFactory.getLogger(CachePreloader.class);
    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(5);

    /** Workers that serve queries, in the order in which they are asked. */
    public record Peers(List<NodeAddress> addresses) {}

    record Projections(List<Projection> projections) {}

    private final CacheRegistry registry;
    private final CacheResources resources;
    /** Every coordinator names peers, and again whenever the worker joins it. */
    private final AtomicBoolean hasStarted = new AtomicBoolean();

    CachePreloader(CacheRegistry registry, CacheResources resources) {
        this.registry = registry;
        this.resources = resources;
    }

    void registerHandlers(HandlerRegistry transport) {
        transport.registerSyncHandler(LIST_CACHES, (_, _) -> new Projections(registry.listCopiedProjections()));
        transport.registerHandler(PRELOAD_CACHES, (_, peers, _) -> {
            if (resources.owners().getTopology().equals(PeerTopology.ALONE) && hasStarted.compareAndSet(false, true)) {
                askPeers(peers.addresses());
            }
        });
    }

    /** Copies the caches of the first of {@code addresses} that has any. */
    private void askPeers(List<NodeAddress> addresses) {
        if (addresses.isEmpty()) {
            return;
        }
        NodeAddress address = addresses.getFirst();
        var _ = CompletableFuture.completedFuture(address)
                .thenCompose(_ -> resources.owners().connect(address).call(LIST_CACHES, Empty.INSTANCE, LIST_TIMEOUT))
                .thenApplyAsync(response -> startCopies(address, response.projections()), resources.copyExecutor())
                .exceptionally(failure -> {
                    LOGGER.debug("Cannot preload the lookup caches of {}: {}", address, failure.getMessage());
                    return false;
                })
                .thenAccept(hasCopies -> askPeers(hasCopies ? List.of() : addresses.subList(1, addresses.size())));
    }

    private boolean startCopies(NodeAddress address, List<Projection> projections) {
        for (Projection projection : projections) {
            RowCache cache = registry.acquireExactCache(projection);
            cache.getCopier().startPreload(address);
            cache.release();
        }
        return !projections.isEmpty();
    }
}
