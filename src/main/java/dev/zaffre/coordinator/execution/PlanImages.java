package dev.zaffre.coordinator.execution;

import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.broadcast.ImageLease;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.scheduling.AttemptPlacement;
import dev.zaffre.plan.ImageSpec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The lease on the images of one plan, which its attempts share until it is released. Not thread-safe. */
final class PlanImages {
    private final List<ImageSpec> specs;
    private final ExecutionServices services;
    private final QueryScope scope;
    private final PlanMonitor monitor;
    private @Nullable ImageLease lease;
    private @Nullable AttemptPlacement lastPlacement;

    PlanImages(List<ImageSpec> specs, ExecutionServices services, QueryScope scope, PlanMonitor monitor) {
        this.specs = specs;
        this.services = services;
        this.scope = scope;
        this.monitor = monitor;
    }

    /** Returns the descriptors by image id. It waits for the builds of those that are missing. */
    Map<Integer, ImageDescriptor> acquireDescriptors() {
        if (lease == null) {
            lease = awaitLease();
        }
        return lease.getDescriptors();
    }

    void recordAttempt(AttemptPlacement placement) {
        lastPlacement = placement;
    }

    /**
     * Releases the lease after a failed attempt, unless it has subqueries, and the attempt has lost a worker that is the
     * source of no image. A subquery that runs again costs time, and may give its rows in another order.
     */
    void releaseLeaseUnlessIntact() {
        AttemptPlacement placement = lastPlacement;
        lastPlacement = null;
        if (lease == null
                || placement == null
                || specs.stream().noneMatch(ImageSpec.QueryImage.class::isInstance)
                || placement.workers().stream().noneMatch(WorkerSession::isLost)
                || !hasResponsiveSources(lease, placement)) {
            releaseLease();
        }
    }

    private static boolean hasResponsiveSources(ImageLease images, AttemptPlacement placement) {
        Set<NodeAddress> addresses = placement.view().getMembers().stream()
                .filter(WorkerSession::isResponsive)
                .map(WorkerSession::getAddress)
                .collect(Collectors.toSet());
        return images.getDescriptors().values().stream()
                .flatMap(image -> Stream.concat(image.columns().stream(), Stream.of(image.index())))
                .allMatch(section -> section.content() != null || addresses.contains(section.source()));
    }

    void releaseLease() {
        if (lease != null) {
            lease.close();
            lease = null;
        }
    }

    private ImageLease awaitLease() {
        long startNanos = System.nanoTime();
        CompletableFuture<ImageLease> acquisition = services.images()
                .acquire(
                        specs,
                        imageId -> new BuildRunner(services, scope.getOwner(), monitor.getSubqueryMonitor(imageId)));
        try {
            ImageLease acquired = scope.await(acquisition);
            monitor.addImageWait(System.nanoTime() - startNanos);
            return acquired;
        } catch (ZaffreException failure) {
            acquisition.cancel(false);
            var _ = acquisition.thenAccept(ImageLease::close);
            throw failure;
        }
    }
}
