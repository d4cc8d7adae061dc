package dev.zaffre.coordinator;

import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.query.PreparedQuery;
import dev.zaffre.coordinator.query.QueryEngine;
import dev.zaffre.lookup.BarrierPrefetcher;
import dev.zaffre.lookup.CachePreloader;
import dev.zaffre.lookup.LookupService;
import dev.zaffre.lookup.change.Submission;
import dev.zaffre.transport.Transport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/** Puts a {@link BarrierPrefetcher} before the planner, and relays the barriers of the workers. */
final class LookupPrefetch implements AutoCloseable {
    private static final int PRELOAD_PEER_COUNT = 3;

    private final BarrierPrefetcher prefetcher;
    private final LookupService relay;

    LookupPrefetch(NodeOptions options, Transport transport) {
        relay = LookupService.createRelay(transport, options.configuration());
        prefetcher = new BarrierPrefetcher(() -> listCoordinators(options, transport).stream()
                .map(transport::connect)
                .toList());
    }

    /** Tells {@code worker}, which has just joined, whose lookup caches it may copy. */
    static void preloadCaches(WorkerSession worker, Membership membership) {
        List<NodeAddress> peers = membership.listWorkers().stream()
                .filter(peer -> peer.isHealthy() && !peer.equals(worker))
                .map(WorkerSession::getAddress)
                .collect(Collectors.toCollection(ArrayList::new));
        if (!peers.isEmpty()) {
            Collections.shuffle(peers);
            worker.getConnection()
                    .send(
                            CachePreloader.PRELOAD_CACHES,
                            new CachePreloader.Peers(
                                    peers.stream().limit(PRELOAD_PEER_COUNT).toList()));
        }
    }

    BarrierPrefetcher getPrefetcher() {
        return prefetcher;
    }

    /** Returns an engine that prefetches the barriers of interactive applications. */
    QueryEngine prefetchBarriers(QueryEngine engine) {
        return (user, statement, owner, replanner) -> {
            prefetcher.prefetchBarriers(
                    owner.application(), new Submission(QueryOwner.CLOCK_ID, owner.submissionMicros()));
            PreparedQuery query = engine.prepare(user, statement, owner, replanner);
            if (owner.application() != 0 && query.getWorkload().interactive()) {
                prefetcher.recordPlan(owner.application(), query.getPlan());
            }
            return query;
        };
    }

    @Override
    public void close() {
        relay.close();
    }

    private static List<NodeAddress> listCoordinators(NodeOptions options, Transport transport) {
        return options.coordinators().isEmpty() ? List.of(transport.getAddress()) : options.coordinators();
    }
}
