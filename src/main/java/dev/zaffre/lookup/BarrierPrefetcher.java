package dev.zaffre.lookup;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.zaffre.lookup.change.FeedId;
import dev.zaffre.lookup.change.Submission;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.MessageType;
import java.util.List;
import java.util.function.Supplier;

/**
 * Lets a coordinator start the barrier of a repeated statement before it is planned, so that the store's round trip overlaps
 * planning, admission and dispatch. A message that is lost or needless costs time only. Thread-safe.
 */
public final class BarrierPrefetcher {
    /** Coordinator to the nodes that the workers follow. */
    static final MessageType<Prefetch> PREFETCH_BARRIER = new MessageType<>("lookup.prefetch_barrier", Prefetch.class);

    record Prefetch(FeedId id, Submission submission) {}

    private static final int MAX_APPLICATION_COUNT = 10_000;

    private final Supplier<List<Connection>> connections;

    private final Cache<Integer, List<FeedId>> feedsByApplication =
            CacheBuilder.newBuilder().maximumSize(MAX_APPLICATION_COUNT).build();

    /** {@code connections} lead to the nodes that the workers follow. */
    public BarrierPrefetcher(Supplier<List<Connection>> connections) {
        this.connections = connections;
    }

    /** Starts a barrier for each lookup table that the last plan of {@code application} has joined. */
    public void prefetchBarriers(int application, Submission submission) {
        List<FeedId> feedIds = feedsByApplication.getIfPresent(application);
        if (feedIds != null) {
            for (Connection connection : connections.get()) {
                feedIds.forEach(id -> connection.send(PREFETCH_BARRIER, new Prefetch(id, submission)));
            }
        }
    }

    public void recordPlan(int application, QueryPlan plan) {
        List<FeedId> feedIds = plan.fragments().stream()
                .flatMap(fragment -> fragment.listSteps().stream())
                .filter(PlanNode.LookupJoin.class::isInstance)
                .map(step -> LookupService.createProjection((PlanNode.LookupJoin) step))
                .map(projection -> new FeedId(projection.tableName(), projection.keyType()))
                .distinct()
                .toList();
        if (feedIds.isEmpty()) {
            feedsByApplication.invalidate(application);
        } else {
            feedsByApplication.put(application, feedIds);
        }
    }
}
