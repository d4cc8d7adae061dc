package dev.zaffre.coordinator;

import com.google.common.base.Suppliers;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.query.PreparedQuery;
import dev.zaffre.coordinator.query.QueryEngine;
import dev.zaffre.lookup.BarrierPrefetcher;
import dev.zaffre.lookup.LookupService;
import dev.zaffre.lookup.PeerTopology;
import dev.zaffre.lookup.change.Submission;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Puts a {@link BarrierPrefetcher} before the planner, and relays the barriers of a large cluster. */
final class LookupPrefetch implements AutoCloseable {
    private static final Duration ROOT_REFRESH_INTERVAL = Duration.ofSeconds(1);

    private final BarrierPrefetcher prefetcher;
    private final LookupService relay;

    LookupPrefetch(NodeOptions options, Transport transport, Membership membership) {
        relay = LookupService.createRelay(transport, options.configuration());
        prefetcher = new BarrierPrefetcher(Suppliers.memoizeWithExpiration(
                () -> PeerTopology.usesCoordinators(membership.listWorkers().size())
                        ? listCoordinators(options, transport).stream()
                                .map(transport::connect)
                                .toList()
                        : findRoot(membership).stream().toList(),
                ROOT_REFRESH_INTERVAL));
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

    private static Optional<Connection> findRoot(Membership membership) {
        return membership.listWorkers().stream()
                .filter(WorkerSession::isResponsive)
                .min(Comparator.comparingLong(worker -> PeerTopology.computeRank(worker.getId())))
                .map(WorkerSession::getConnection);
    }
}
