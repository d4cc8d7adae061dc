package dev.zaffre.coordinator;

import com.google.common.base.Suppliers;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.coordinator.cluster.Membership;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.query.PreparedQuery;
import dev.zaffre.coordinator.query.QueryEngine;
import dev.zaffre.lookup.BarrierPrefetcher;
import dev.zaffre.lookup.PeerTopology;
import dev.zaffre.lookup.change.Submission;
import dev.zaffre.transport.Connection;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** Puts a {@link BarrierPrefetcher} before the planner. */
final class LookupPrefetch {
    private static final Duration ROOT_REFRESH_INTERVAL = Duration.ofSeconds(1);

    private LookupPrefetch() {}

    /** Returns an engine that prefetches the barriers of interactive applications. */
    static QueryEngine prefetchBarriers(QueryEngine engine, Membership membership) {
        BarrierPrefetcher prefetcher = new BarrierPrefetcher(
                Suppliers.memoizeWithExpiration(() -> listConnections(membership), ROOT_REFRESH_INTERVAL));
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
