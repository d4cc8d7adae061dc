package dev.zaffre.coordinator.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.broadcast.ImageLease;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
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
    private final CrashHistory crashes;
    private final Runnable outageCheck;

    /** The snapshots of the enclosing plans, which hold their leases. */
    private final Map<Integer, ImageDescriptor> inheritedImages;

    private final List<ImageLease> leases = new ArrayList<>();
    private @Nullable AttemptPlacement lastPlacement;

    PlanImages(
            List<ImageSpec> specs,
            Map<Integer, ImageDescriptor> inheritedImages,
            ExecutionServices services,
            QueryScope scope,
            PlanMonitor monitor,
            CrashHistory crashes,
            Runnable outageCheck) {
        this.crashes = crashes;
        this.outageCheck = outageCheck;
        this.specs = specs;
        this.inheritedImages = inheritedImages;
        this.services = services;
        this.scope = scope;
        this.monitor = monitor;
    }

    /** Returns the descriptors by image id. It waits for the builds of those that are missing. */
    Map<Integer, ImageDescriptor> acquireDescriptors() {
        if (leases.isEmpty()) {
            List<ImageSpec> verifiedSpecs = verifyUniqueKeys();
            specs.stream().filter(PlanImages::isSnapshot).forEachOrdered(spec -> leases.add(awaitLease(List.of(spec))));
            leases.add(awaitLease(specs.stream()
                    .filter(spec -> !isSnapshot(spec) && !verifiedSpecs.contains(spec))
                    .toList()));
        }
        return collectDescriptors();
    }

    static boolean isSnapshot(ImageSpec spec) {
        return spec instanceof ImageSpec.QueryImage image && image.isSnapshot();
    }

    /** Acquires and returns the images of tables if the plan assumes a unique key, so that no subquery runs before the check. */
    private List<ImageSpec> verifyUniqueKeys() {
        if (specs.stream().noneMatch(spec -> spec instanceof TableImage table && table.requiresUniqueKeys())) {
            return List.of();
        }
        List<TableImage> tables = ImmutableList.copyOf(Iterables.filter(specs, TableImage.class));
        leases.add(awaitLease(List.copyOf(tables)));
        for (TableImage table : tables) {
            ImageDescriptor image =
                    requireNonNull(leases.getLast().getDescriptors().get(table.id()));
            if (table.requiresUniqueKeys() && !image.index().id().index().uniqueKeys()) {
                releaseLease();
                throw new DuplicateKeyFailure(table);
            }
        }
        return List.copyOf(tables);
    }

    private Map<Integer, ImageDescriptor> collectDescriptors() {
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
        return collectDescriptors().values().stream()
                .flatMap(image -> Stream.concat(image.columns().stream(), Stream.of(image.index())))
                .allMatch(section -> section.content() != null || addresses.contains(section.source()));
    }

    void releaseLease() {
        leases.forEach(ImageLease::close);
        leases.clear();
    }

    /** A failure also releases the earlier leases, because it may stem from the loss of one of their images. */
    private ImageLease awaitLease(List<ImageSpec> stageSpecs) {
        Map<Integer, ImageDescriptor> snapshots = collectDescriptors();
        long startNanos = System.nanoTime();
        CompletableFuture<ImageLease> acquisition = services.images()
                .acquire(
                        stageSpecs,
                        imageId -> BuildRunner.createForSubquery(
                                services,
                                scope.getOwner(),
                                monitor.getSubqueryMonitor(imageId),
                                snapshots,
                                crashes.getSubqueryHistory(imageId)));
        try {
            ImageLease acquired = scope.await(acquisition, outageCheck);
            monitor.addImageWait(System.nanoTime() - startNanos);
            return acquired;
        } catch (ZaffreException failure) {
            releaseLease();
            acquisition.cancel(false);
            var _ = acquisition.thenAccept(ImageLease::close);
            throw failure;
        }
    }
}
