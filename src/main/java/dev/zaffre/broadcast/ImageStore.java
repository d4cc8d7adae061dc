package dev.zaffre.broadcast;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Lists;
import dev.zaffre.broadcast.cache.SectionCache;
import dev.zaffre.broadcast.cache.SectionDownloader;
import dev.zaffre.broadcast.cache.SectionServer;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.ScratchDirectories;
import dev.zaffre.common.Timers;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.join.ImageHandle;
import dev.zaffre.join.ImageRowsOperatorFactory;
import dev.zaffre.join.JoinDefinition;
import dev.zaffre.join.JoinIndex;
import dev.zaffre.join.JoinOperatorFactory;
import dev.zaffre.join.SelectionCache;
import dev.zaffre.join.SelectionCache.BuildFilter;
import dev.zaffre.join.filter.RuntimeFilter;
import dev.zaffre.join.image.LazyKeyFilter;
import dev.zaffre.join.image.SectionId;
import dev.zaffre.join.image.Throttle;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanNode.BroadcastJoin;
import dev.zaffre.plan.PlanNode.BuildImage;
import dev.zaffre.plan.PlanNode.ImageRows;
import dev.zaffre.transport.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The worker's side of broadcast joins: it builds, caches, relays and opens images. Creating a factory starts the load
 * of its image without blocking, and closing the factory releases the image. Thread-safe.
 */
public final class ImageStore implements AutoCloseable {
    private static final Duration EVICTION_INTERVAL = Duration.ofMillis(200);
    private static final Duration SAVE_INTERVAL = Duration.ofMillis(500);
    private static final Duration RECURRENCE_INTERVAL = Duration.ofSeconds(5);
    /** The selections of build filters get this fraction of the cache. */
    private static final int SELECTION_CACHE_DIVISOR = 8;

    private final BroadcastMetrics metrics;
    private final long maxSize;
    private final ExecutorService buildExecutor;
    private final ScheduledExecutorService backgroundExecutor;
    private final ScheduledExecutorService archiveExecutor;
    private final Throttle throttle;
    private final SectionCache sections;
    private final SelectionCache selections;
    private final InlineImages inlineImages;
    private final ImageBuilder builder;
    private final ImagePrefetcher prefetcher;

    /**
     * Creates a store and registers its handlers with {@code transport}.
     *
     * @param directory for the store's files; the shared images that an earlier process saved there are kept
     * @param cacheLimit the memory for shared images that no query uses
     */
    public ImageStore(
            Transport transport, Path directory, Configuration configuration, Metrics nodeMetrics, long cacheLimit) {
        ScratchDirectories.prepareDirectory(directory, "section-*");
        metrics = BroadcastMetrics.register(nodeMetrics);
        maxSize = configuration.get(BroadcastSettings.MAX_SIZE);
        // Two threads at least, so that a small image need not wait for one large section.
        int buildThreadCount = Math.max(2, configuration.get(NodeSettings.CPU_COUNT));
        buildExecutor = Executors.newFixedThreadPool(buildThreadCount, createThreadFactory("broadcast-build-"));
        backgroundExecutor = Executors.newSingleThreadScheduledExecutor(createThreadFactory("broadcast-cache-"));
        archiveExecutor = Executors.newSingleThreadScheduledExecutor(createThreadFactory("broadcast-archive-"));
        throttle = new Throttle(configuration.get(NodeSettings.CPU_COUNT));
        ImageFormat format = new ImageFormat(directory, metrics.loads());
        long selectionLimit = cacheLimit / SELECTION_CACHE_DIVISOR;
        SectionCache.Limits limits = new SectionCache.Limits(
                cacheLimit - selectionLimit,
                configuration.get(BroadcastSettings.DISK_LIMIT),
                configuration.get(BroadcastSettings.RETENTION),
                configuration.get(BroadcastSettings.LEASE_TIMEOUT));
        sections = new SectionCache(
                directory, limits, new SectionDownloader(transport, metrics.receivedBytes()), format, throttle);

        nodeMetrics.registerGauge(
                "zaffre_broadcast_mapped_bytes",
                "Mapped files of shared images. Those in use may exceed worker.cache_limit; the kernel can reclaim their pages.",
                sections::getMappedBytes);
        nodeMetrics.registerGauge(
                "zaffre_broadcast_disk_bytes",
                "Disk space of all images, with the copies that outlive a restart.",
                sections::getDiskBytes);
        selections = new SelectionCache(selectionLimit, backgroundExecutor);
        inlineImages = new InlineImages(metrics);
        builder = new ImageBuilder(sections, format, throttle, transport.getAddress(), metrics, buildExecutor);
        new SectionServer(transport, sections, metrics.sentBytes()).registerHandlers();
        Timers.scheduleRepeatedly(
                backgroundExecutor,
                EVICTION_INTERVAL,
                () -> sections.evictIdleSections(directory.toFile().getUsableSpace()));
        Timers.scheduleRepeatedly(
                archiveExecutor,
                SAVE_INTERVAL,
                () -> throttle.runWork(() -> !archiveExecutor.isShutdown(), sections::saveSections));
        prefetcher = new ImagePrefetcher(transport, sections);
        prefetcher.registerHandlers();
    }

    /**
     * Loads the images that the worker was using before a restart, and those that the queries of {@code coordinators} are
     * using. The result completes normally within a bounded time. From then on, the store follows their recurring images.
     */
    public CompletableFuture<?> loadActiveImages(List<NodeAddress> coordinators) {
        // A coordinator that does not respond must not delay the evictions.
        Timers.scheduleRepeatedly(
                backgroundExecutor,
                RECURRENCE_INTERVAL,
                () -> BlockingTasks.start(() -> {
                    var _ = prefetcher.loadRecurringSections(coordinators);
                }));
        return prefetcher.loadActiveImages(coordinators);
    }

    /**
     * Lets the images in use take up to {@code maxByteCount} of another cache, because a join reads a section without a resident copy
     * ten times more slowly; journal/image-memory.md. {@code listener} periodically gets the bytes that they have taken.
     */
    public void borrowMemory(long maxByteCount, LongConsumer listener) {
        sections.setMaxBorrowedBytes(maxByteCount);
        Timers.scheduleRepeatedly(
                backgroundExecutor, EVICTION_INTERVAL, () -> listener.accept(sections.getBorrowedBytes()));
    }

    /** Returns the factory of a join, whose operators throw WORKER_LOST if no worker can send the image. */
    public OperatorFactory createJoinFactory(BroadcastJoin node, ImageDescriptor descriptor, FragmentContext fragment) {
        if (node.joinType() == JoinType.RUNTIME_FILTER) {
            return openRuntimeFilter(node, descriptor, fragment);
        }
        JoinDefinition join = new JoinDefinition(node, descriptor.keys());
        ImageHandle handle = openImage(descriptor, node.imageTypes(), join.findImageColumns(), fragment);
        return new JoinOperatorFactory(
                join,
                handle,
                acquireFilter(node.buildFilter(), node, descriptor),
                node.buildFilter() == null ? new LazyKeyFilter(fragment.memory()) : null);
    }

    public RuntimeFilter openRuntimeFilter(BroadcastJoin node, ImageDescriptor descriptor, FragmentContext fragment) {
        ImageHandle handle = openImage(descriptor, node.imageTypes(), RuntimeFilter.findImageColumns(node), fragment);
        return new RuntimeFilter(node, handle, fragment.memory());
    }

    /**
     * Opens the image of a join for a scan that absorbs it; see {@link ImageDescriptor#hasSharedUniqueKey}. {@code
     * imageFilter} is the part of the build filter that the scan leaves to the index.
     */
    public JoinIndex openJoinIndex(
            BroadcastJoin node,
            @Nullable Expression imageFilter,
            ImageDescriptor descriptor,
            FragmentContext fragment) {
        JoinDefinition join = new JoinDefinition(node, descriptor.keys());
        return new JoinIndex(
                openImage(descriptor, node.imageTypes(), join.findImageColumns(), fragment),
                join,
                Lists.transform(descriptor.columns(), SectionDescriptor::id),
                acquireFilter(imageFilter, node, descriptor));
    }

    private @Nullable BuildFilter acquireFilter(
            @Nullable Expression filter, BroadcastJoin node, ImageDescriptor descriptor) {
        if (filter == null) {
            return null;
        }
        List<SectionId.ContentKey> keys = descriptor.listSections().stream()
                .map(section -> section.id().getContentKey())
                .toList();
        return selections.acquire(
                filter, node.imageTypes(), keys, descriptor.index().id().shared());
    }

    public OperatorFactory createImageRowsFactory(
            ImageRows node, ImageDescriptor descriptor, FragmentContext fragment) {
        BitSet columnIndexes = ImageRowsOperatorFactory.findImageColumns(node);
        return new ImageRowsOperatorFactory(node, openImage(descriptor, node.imageTypes(), columnIndexes, fragment));
    }

    public static OperatorFactory createCompressionFactory(PlanNode.CompressStrings node) {
        return context -> new CompressStringsOperator(node, context);
    }

    /** Returns the factory of a build, whose operator finishes before its input if this worker has the sections. */
    public OperatorFactory createBuildFactory(BuildImage node) {
        return context -> new BuildImageOperator(node, builder, maxSize, context);
    }

    /** Returns the memory of the dictionaries and filter selections of shared images, without their mapped files. */
    public long getAllocatedBytes() {
        return sections.getAllocatedBytes() + selections.getAllocatedBytes();
    }

    @Override
    public void close() {
        buildExecutor.shutdown();
        backgroundExecutor.shutdown();
        archiveExecutor.close();
        sections.saveSections();
        sections.close();
        selections.clear();
    }

    @VisibleForTesting
    ImagePrefetcher getPrefetcher() {
        return prefetcher;
    }

    ImageHandle openImage(
            ImageDescriptor descriptor, List<Type> types, BitSet columnIndexes, FragmentContext fragment) {
        throttle.recordQuery();
        if (descriptor.isInline()) {
            return inlineImages.acquire(descriptor, types, fragment.memory().getPool());
        }
        return new CachedImage(sections, descriptor, columnIndexes, fragment.queryMemory());
    }

    private static ThreadFactory createThreadFactory(String namePrefix) {
        return Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
    }
}
