package dev.zaffre.lookup;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.zaffre.common.Workload;
import dev.zaffre.lookup.change.FeedId;
import dev.zaffre.lookup.change.Submission;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.MessageType;
import dev.zaffre.transport.codec.Ignorable;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Lets a coordinator start the barrier of a repeated statement before it is planned, so that the store's round trip overlaps
 * planning, admission and dispatch. It has the barrier of a wide attempt pushed to the workers beside its start. A message
 * that is lost or needless costs time only. Thread-safe.
 */
public final class BarrierPrefetcher {
    /** Coordinator to each coordinator. */
    static final MessageType<Prefetch> PREFETCH_BARRIER = new MessageType<>("lookup.prefetch_barrier", Prefetch.class);

    /** With {@code isPushed}, the receiver sends the barrier to the workers that follow it. */
    record Prefetch(
            FeedId id, Submission submission, @Ignorable boolean isPushed) {}

    private static final int MAX_APPLICATION_COUNT = 10_000;

    private final Supplier<List<Connection>> connections;

    private final Cache<Integer, List<FeedId>> feedsByApplication =
            CacheBuilder.newBuilder().maximumSize(MAX_APPLICATION_COUNT).build();

    /** {@code connections} lead to the coordinators. */
    public BarrierPrefetcher(Supplier<List<Connection>> connections) {
        this.connections = connections;
    }

    /**
     * Returns whether the barrier of an attempt on {@code workers}, of {@code workerCount} in its view, is pushed. That costs every
     * worker one message, and a request costs two.
     */
    public static boolean isBarrierPushed(BitSet workers, int workerCount) {
        return 2 * workers.cardinality() > workerCount;
    }

    /** Starts a barrier for each lookup table that the last plan of {@code application} has joined. */
    public void prefetchBarriers(int application, Submission submission) {
        List<FeedId> feedIds = feedsByApplication.getIfPresent(application);
        if (feedIds != null) {
            sendPrefetches(feedIds, submission, /* isPushed= */ false);
        }
    }

    /** Has the barriers of an attempt of {@code fragments} pushed. The caller has checked {@link #isBarrierPushed}. */
    public void pushBarriers(List<Fragment> fragments, Workload workload) {
        Submission submission = Submission.from(workload);
        List<FeedId> feedIds = listFeeds(fragments);
        if (submission != null && !feedIds.isEmpty()) {
            sendPrefetches(feedIds, submission, /* isPushed= */ true);
        }
    }

    public void recordPlan(int application, QueryPlan plan) {
        List<FeedId> feedIds = listFeeds(plan.fragments());
        if (feedIds.isEmpty()) {
            feedsByApplication.invalidate(application);
        } else {
            feedsByApplication.put(application, feedIds);
        }
    }

    private void sendPrefetches(List<FeedId> feedIds, Submission submission, boolean isPushed) {
        for (Connection connection : connections.get()) {
            feedIds.forEach(id -> connection.send(PREFETCH_BARRIER, new Prefetch(id, submission, isPushed)));
        }
    }

    private static List<FeedId> listFeeds(List<Fragment> fragments) {
        return fragments.stream()
                .flatMap(fragment -> fragment.listSteps().stream())
                .filter(PlanNode.LookupJoin.class::isInstance)
                .map(step -> LookupService.createProjection((PlanNode.LookupJoin) step))
                .map(projection -> new FeedId(projection.tableName(), projection.keyType()))
                .distinct()
                .toList();
    }
}
