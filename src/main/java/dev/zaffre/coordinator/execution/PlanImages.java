package dev.zaffre.coordinator.execution;

import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.broadcast.ImageLease;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.ImageSpec;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The lease on the images of one plan, which its attempts share until it is released. Not thread-safe. */
final class PlanImages {
    private final List<ImageSpec> specs;
    private final ExecutionServices services;
    private final QueryScope scope;
    private final PlanMonitor monitor;
    private @Nullable ImageLease lease;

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
