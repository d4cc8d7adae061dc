package dev.zaffre.broadcast;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.broadcast.cache.RouteServer;
import dev.zaffre.broadcast.cache.SectionProtocol;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Futures;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.join.image.SectionId;
import dev.zaffre.join.image.SectionId.IndexSummary;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.ImageSpec.QueryImage;
import dev.zaffre.plan.ImageSpec.TableImage;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's side of broadcast joins: it turns image specifications into descriptors, and has the missing
 * sections built. Its state is only a cache of what the workers hold, so coordinators need not agree. Thread-safe; it
 * never blocks.
 */
public final class ImageDirectory {
    private static final int MAX_SHARED_IMAGE_COUNT = 4096;

    private final BuildCluster cluster;
    private final Duration leaseTimeout;

    private final ImagePreparer preparer;

    /** By image id, in order of last use. */
    @GuardedBy("this")
    private final LinkedHashMap<String, SharedImage> sharedImages = new LinkedHashMap<>(16, 0.75f, true);

    /** Creates a directory, registers its handlers, and exports the broadcast metrics, which stay at zero here. */
    public ImageDirectory(
            Transport transport,
            Configuration configuration,
            Metrics metrics,
            PlanRunner runner,
            Supplier<List<LiveWorker>> liveWorkers) {
        cluster = new BuildCluster(transport, runner, liveWorkers);
        leaseTimeout = configuration.get(BroadcastSettings.LEASE_TIMEOUT);
        BroadcastMetrics.register(metrics);
        preparer = new ImagePreparer(cluster, this::getSharedImage);

        transport.registerSyncHandler(
                ImagePrefetcher.LIST_ACTIVE_SECTIONS,
                (_, _) -> new ImagePrefetcher.ActiveSections(preparer.listActiveSections()));
        transport.registerSyncHandler(
                ImagePrefetcher.LIST_RECURRING_SECTIONS,
                (_, _) -> new ImagePrefetcher.ActiveSections(preparer.listRecurringSections()));
        new RouteServer(
                        () -> liveWorkers.get().stream()
                                .map(LiveWorker::address)
                                .toList(),
                        configuration.get(BroadcastSettings.FAN_OUT))
                .registerHandlers(transport);
        transport.registerSyncHandler(SectionProtocol.REPORT_FAILED_SOURCE, (_, report) -> {
            getSharedImage(report.section().imageId()).invalidateLocation(report.section(), report.source());
            return Empty.INSTANCE;
        });
    }

    /**
     * Returns the lease of {@code specs}; it is already complete if they are known table images. Cancelling the future
     * cancels the builds of subqueries, while those of tables continue for other queries.
     */
    public CompletableFuture<ImageLease> acquire(List<ImageSpec> specs) {
        return acquire(specs, (_, _) -> cluster.runner());
    }

    /**
     * A subquery starts once the earlier {@code specs} that it reads are built. {@code subqueryRunners} gives its runner, by its image id
     * and the descriptors of those.
     */
    public CompletableFuture<ImageLease> acquire(
            List<ImageSpec> specs, BiFunction<Integer, Map<Integer, ImageDescriptor>, PlanRunner> subqueryRunners) {
        CompletableFuture<ImageLease> lease = new CompletableFuture<>();
        CompletableFuture<Void> closed = new CompletableFuture<>();
        Map<Integer, ImageDescriptor> descriptors = new ConcurrentHashMap<>();
        Map<Integer, CompletableFuture<Void>> resolutions = new HashMap<>();
        for (ImageSpec spec : specs) {
            Set<Integer> inputIds = new HashSet<>(
                    spec instanceof QueryImage subquery ? subquery.plan().collectReadImageIds() : Set.of());
            inputIds.retainAll(resolutions.keySet());
            IntFunction<PlanRunner> runners = imageId ->
                    subqueryRunners.apply(imageId, Map.copyOf(Maps.filterKeys(descriptors, inputIds::contains)));
            resolutions.put(
                    spec.id(),
                    CompletableFuture.allOf(
                                    inputIds.stream().map(resolutions::get).toArray(CompletableFuture[]::new))
                            .thenCompose(_ -> resolve(spec, runners, closed))
                            .thenAccept(descriptor -> descriptors.put(spec.id(), descriptor))
                            .whenComplete((_, failure) -> {
                                if (failure != null) {
                                    ZaffreException cause = ZaffreException.from(failure);
                                    lease.completeExceptionally(
                                            BuildCluster.dependsOnBuilder(cause)
                                                    ? new AcquisitionFailure(cause)
                                                    : cause);
                                }
                            }));
        }
        var _ = Futures.whenAllEnd(resolutions.values())
                .thenRun(() -> lease.complete(new ImageLease(descriptors, () -> closed.complete(null))));
        var _ = lease.whenComplete((_, failure) -> {
            if (failure != null) {
                closed.complete(null);
            }
        });
        return lease;
    }

    /**
     * Builds and distributes the images that this coordinator's queries will need of the unpublished {@code versions}. {@code
     * runner} must be able to scan them. The result also completes normally if an image cannot be built.
     */
    public CompletableFuture<Void> prepareVersions(List<TableSchema> versions, PlanRunner runner) {
        return CompletableFuture.runAsync(
                () -> versions.forEach(table -> preparer.prepareVersion(table, runner)), BlockingTasks::start);
    }

    /** Returns true if an image has shown that no two rows have equal non-NULL {@code columnNames}. */
    public boolean isUniqueKey(String tableName, String tableVersion, List<String> columnNames) {
        IndexSummary index = findIndex(tableName, tableVersion, columnNames);
        return index != null && index.uniqueKeys();
    }

    /** Returns what is known of the index of a table by {@code columnNames}; absent until a query has used it. */
    public @Nullable IndexSummary findIndex(String tableName, String tableVersion, List<String> columnNames) {
        String imageId = SectionId.createImageId(tableName, tableVersion, columnNames);
        SharedImage image;
        synchronized (this) {
            image = sharedImages.get(imageId);
        }
        return image == null ? null : image.getIndex();
    }

    private CompletableFuture<ImageDescriptor> resolve(
            ImageSpec spec, IntFunction<PlanRunner> subqueryRunners, CompletableFuture<Void> closed) {
        return switch (spec) {
            case QueryImage subquery ->
                new SubqueryImage(cluster.withRunner(subqueryRunners.apply(spec.id())), subquery, leaseTimeout, closed)
                        .build();
            case TableImage table -> {
                List<String> keyNames = table.listKeyNames();
                String imageId = SectionId.createImageId(table.tableName(), table.tableVersion(), keyNames);
                preparer.recordUse(table, keyNames, imageId);
                yield getSharedImage(imageId).resolve(new SharedImage.Request(table, cluster.runner(), false));
            }
        };
    }

    private synchronized SharedImage getSharedImage(String imageId) {
        SharedImage image = sharedImages.computeIfAbsent(imageId, _ -> new SharedImage(cluster, imageId));
        if (sharedImages.size() > MAX_SHARED_IMAGE_COUNT) {
            sharedImages.pollFirstEntry();
        }
        return image;
    }
}
