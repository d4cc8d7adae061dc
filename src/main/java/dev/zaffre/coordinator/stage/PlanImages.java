package dev.zaffre.coordinator.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.broadcast.ImageLease;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.coordinator.attempt.PlanMonitor;
import dev.zaffre.coordinator.attempt.QueryScope;
import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.scheduling.AttemptPlacement;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.ImageSpec.TableImage;
import java.util.ArrayList;
import java.util.HashMap;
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
    private final Runnable outageCheck;

    /** The snapshots and runtime filters of the enclosing plans, which hold their leases. */
    private final Map<Integer, ImageDescriptor> inheritedImages;

    private final List<ImageLease> leases = new ArrayList<>();
    private @Nullable AttemptPlacement lastPlacement;

    PlanImages(
            List<ImageSpec> specs,
            Map<Integer, ImageDescriptor> inheritedImages,
            ExecutionServices services,
            QueryScope scope,
            PlanMonitor monitor,
            Runnable outageCheck) {
        this.outageCheck = outageCheck;
        this.specs = specs;
        this.inheritedImages = inheritedImages;
        this.services = services;
        this.scope = scope;
        this.monitor = monitor;
    }

    /** Returns a future that completes when every image is built and leased. */
    CompletableFuture<?> acquireImages() {
        if (!leases.isEmpty() || specs.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        List<TableImage> tables = listVerifiedTables();
        return acquireLease(List.copyOf(tables))
                .thenRun(() -> verifyUniqueKeys(tables))
                .thenCompose(_ -> acquireLease(
                        specs.stream().filter(spec -> !tables.contains(spec)).toList()))
                .whenComplete((_, failure) -> {
                    // A failure may stem from the loss of an image of an earlier lease.
                    if (failure != null) {
                        releaseLease();
                    }
                });
    }

    static boolean isSnapshot(ImageSpec spec) {
        return spec instanceof ImageSpec.QueryImage image && image.isSnapshot();
    }

    /** Returns the images of tables if the plan assumes a unique key. They come first, so that no subquery runs before the check. */
    private List<TableImage> listVerifiedTables() {
        return specs.stream().anyMatch(spec -> spec instanceof TableImage table && table.requiresUniqueKeys())
                ? ImmutableList.copyOf(Iterables.filter(specs, TableImage.class))
                : List.of();
    }

    private void verifyUniqueKeys(List<TableImage> tables) {
        for (TableImage table : tables) {
            ImageDescriptor image =
                    requireNonNull(leases.getLast().getDescriptors().get(table.id()));
            if (table.requiresUniqueKeys() && !image.index().id().index().uniqueKeys()) {
                throw new DuplicateKeyFailure(table);
            }
        }
    }

    /** Returns the acquired images by their ids. */
    Map<Integer, ImageDescriptor> getDescriptors() {
        Map<Integer, ImageDescriptor> descriptors = new HashMap<>(inheritedImages);
        leases.forEach(lease -> descriptors.putAll(lease.getDescriptors()));
        return Map.copyOf(descriptors);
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
        if (leases.isEmpty()
                || placement == null
                || specs.stream().noneMatch(ImageSpec.QueryImage.class::isInstance)
                || placement.workers().stream().noneMatch(WorkerSession::isLost)
                || !hasResponsiveSources(placement)) {
            releaseLease();
        }
    }

    private boolean hasResponsiveSources(AttemptPlacement placement) {
        Set<NodeAddress> addresses = placement.view().getMembers().stream()
                .filter(WorkerSession::isResponsive)
                .map(WorkerSession::getAddress)
                .collect(Collectors.toSet());
        return getDescriptors().values().stream()
                .flatMap(image -> Stream.concat(image.columns().stream(), Stream.of(image.index())))
                .allMatch(section -> section.content() != null || addresses.contains(section.source()));
    }

    void releaseLease() {
        leases.forEach(ImageLease::close);
        leases.clear();
    }

    private CompletableFuture<?> acquireLease(List<ImageSpec> stageSpecs) {
        if (stageSpecs.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        Map<Integer, ImageDescriptor> earlierImages = getDescriptors();
        long startNanos = services.clock().getNanos();
        CompletableFuture<ImageLease> acquisition = services.images()
                .acquire(
                        stageSpecs,
                        (imageId, inputImages) -> new BuildRunner(
                                services,
                                scope.getOwner(),
                                monitor.getSubqueryMonitor(imageId),
                                ImmutableMap.<Integer, ImageDescriptor>builder()
                                        .putAll(earlierImages)
                                        .putAll(inputImages)
                                        .buildOrThrow(),
                                _ -> scope.getRetries(),
                                scope::addBuild));
        return scope.await(acquisition, outageCheck).whenComplete((lease, failure) -> {
            if (failure == null) {
                leases.add(lease);
                monitor.addImageWait(services.clock().getNanos() - startNanos);
            } else {
                acquisition.cancel(false);
                var _ = acquisition.thenAccept(ImageLease::close);
            }
        });
    }
}
