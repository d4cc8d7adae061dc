package dev.zaffre.broadcast;

import dev.zaffre.columnar.Hashing;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.FinalFailure;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.transport.Transport;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/** The coordinator's access to the workers that build and hold images. */
record BuildCluster(Transport transport, PlanRunner runner, Supplier<List<LiveWorker>> liveWorkers) {
    private static final int MAX_BUILDER_COUNT = 3;

    BuildCluster withRunner(PlanRunner otherRunner) {
        return new BuildCluster(transport, otherRunner, liveWorkers);
    }

    /** Returns the first {@code maxCount} live workers in an order that is the same on every coordinator. */
    List<LiveWorker> rankWorkers(String key, int maxCount) {
        return liveWorkers.get().stream()
                .sorted(Comparator.comparingLong((LiveWorker worker) ->
                                Hashing.combine(key.hashCode(), worker.id().hashCode()))
                        .reversed())
                .limit(maxCount)
                .toList();
    }

    /** Returns the same worker for {@code key} on every coordinator, by rendezvous hashing. */
    LiveWorker chooseBuilder(String key, Collection<LiveWorker> failedBuilders) {
        // A build also fails when it loses another worker, so a failed builder is avoided and not excluded.
        return rankWorkers(key, MAX_BUILDER_COUNT).stream()
                .min(Comparator.comparing(failedBuilders::contains))
                .orElseThrow(
                        () -> new ZaffreException(ErrorCode.WORKER_LOST, "No live worker can build a broadcast image"));
    }

    /** Returns whether to try another builder after {@code failure} of the last of {@code failedBuilders}. */
    static boolean shouldRetry(Throwable failure, Collection<LiveWorker> failedBuilders) {
        ZaffreException cause = ZaffreException.from(failure);
        return dependsOnBuilder(cause)
                && !(cause instanceof AcquisitionFailure)
                && failedBuilders.size() < MAX_BUILDER_COUNT;
    }

    static boolean dependsOnBuilder(ZaffreException failure) {
        return failure instanceof BuilderFailure
                || (failure.getCode() == ErrorCode.WORKER_LOST && !(failure instanceof FinalFailure))
                || failure.getCode() == ErrorCode.DISK_FULL;
    }
}
