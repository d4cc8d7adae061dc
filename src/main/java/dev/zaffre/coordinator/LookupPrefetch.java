package dev.zaffre.coordinator;

import com.google.common.base.Suppliers;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.query.PreparedQuery;
import dev.zaffre.coordinator.query.QueryEngine;
import dev.zaffre.lookup.BarrierPrefetcher;
import dev.zaffre.lookup.LookupService;
import dev.zaffre.lookup.LookupSettings;
import dev.zaffre.lookup.PeerTopology;
import dev.zaffre.lookup.change.Submission;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts a {@link BarrierPrefetcher} before the planner, and relays barriers if coordinators do that. */
final class LookupPrefetch implements AutoCloseable {
    private static final Duration ROOT_REFRESH_INTERVAL = Duration.ofSeconds(1);

    private final BarrierPrefetcher prefetcher;
    private final @Nullable LookupService relay;

    LookupPrefetch(Transport transport, Configuration configuration, Membership membership) {
        List<NodeAddress> relays = configuration.get(LookupSettings.RELAYS);
        relay = relays.isEmpty() ? null : LookupService.createRelay(transport, configuration);
        prefetcher = new BarrierPrefetcher(Suppliers.memoizeWithExpiration(
                () -> relays.isEmpty()
                        ? listConnections(membership)
                        : relays.stream().map(transport::connect).toList(),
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
        if (relay != null) {
            relay.close();
        }
    }

    private static List<Connection> listConnections(Membership membership) {
        return membership.listWorkers().stream()
                .filter(WorkerSession::isResponsive)
                .sorted(Comparator.comparingLong(worker -> PeerTopology.computeRank(worker.getId())))
                .limit(PeerTopology.getPrefetchingWorkerCount(
                        membership.listWorkers().size()))
                .map(WorkerSession::getConnection)
                .toList();
    }
}
