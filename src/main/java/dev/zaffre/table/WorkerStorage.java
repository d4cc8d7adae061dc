package dev.zaffre.table;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.StorageSettings;
import dev.zaffre.storage.StorageSettings.CacheMode;
import dev.zaffre.storage.external.ExternalFiles;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.storage.file.DiskMonitor;
import dev.zaffre.storage.file.FileStore;
import dev.zaffre.storage.file.FileTransfer;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.storage.scan.ColumnCache;
import dev.zaffre.storage.scan.DerivedStore;
import dev.zaffre.storage.scan.ScanResources;
import dev.zaffre.storage.scan.ScanSplit;
import dev.zaffre.storage.statistics.BoundsFilter;
import dev.zaffre.table.backup.BackupFiles;
import dev.zaffre.table.catalog.StorageMessages;
import dev.zaffre.table.catalog.StorageMessages.QueryCount;
import dev.zaffre.table.load.NodeStore;
import dev.zaffre.table.load.SourceHost;
import dev.zaffre.table.load.SourceScanner;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.table.placement.Reconciler;
import dev.zaffre.table.transaction.NodeCatalog;
import dev.zaffre.table.write.WriteOperators;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The tables on one worker: its copies of files, their repair, and scans through the column cache. */
public final class WorkerStorage implements AutoCloseable {
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("storage-", 0).daemon().factory());
    private final CompletableFuture<Empty> drained = new CompletableFuture<>();
    private final Path nodeDirectory;
    private final NodeCatalog catalog;
    private final DiskMonitor disk;
    private final Reconciler reconciler;
    private final ExternalFiles externalFiles;
    private final WriteOperators writeOperators;
    private final ScanResources scanResources;

    /** Registers handlers, so {@code transport} is not started yet. The cache may fill {@code cachePool}. */
    public WorkerStorage(NodeOptions options, Transport transport, MemoryPool cachePool, Metrics metrics) {
        Configuration configuration = options.configuration();
        nodeDirectory = options.directory();
        StorageDirectory directory = new StorageDirectory(nodeDirectory);
        try {
            catalog = NodeCatalog.start(options, new BlockingHandlers(transport, executor), directory, false);
            disk = catalog.createDiskMonitor(options, directory);
            reconciler = new Reconciler(
                    transport,
                    catalog.service(),
                    catalog.blobs(),
                    directory,
                    disk,
                    Set.copyOf(options.coordinators()).size(),
                    configuration.get(StorageSettings.RECOVERY_TIMEOUT),
                    configuration.get(StorageSettings.REPAIR_RATE));
        } catch (IOException e) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION, "Cannot use the directory " + options.directory() + ": " + e, e);
        }
        boolean isCacheOn = configuration.get(StorageSettings.COLUMN_CACHE) == CacheMode.ON;
        ColumnCache cache = new ColumnCache(cachePool, isCacheOn ? cachePool.getLimit() : 0);
        reconciler.getFiles().setDeletionListener(cache::evictFile);
        scanResources = new ScanResources(
                cache,
                new DerivedStore(nodeDirectory.resolve("derived"), reconciler.getFiles()::getSizesByFileId),
                metrics);
        externalFiles = new ExternalFiles(configuration, nodeDirectory, new BlockingHandlers(transport, executor));
        writeOperators = new WriteOperators(
                options.nodeId(), directory, reconciler.getFiles(), new NodeStore(transport, externalFiles));
        catalog.service().getNode().registerMetrics(metrics);
        registerHandlers(transport, directory);
        BackupFiles.registerHandlers(new BlockingHandlers(transport, executor), reconciler, configuration);
        reconciler.start(
                executor,
                configuration.get(StorageSettings.REPORT_INTERVAL),
                configuration.get(StorageSettings.VERIFICATION_TIMEOUT));
    }

    /**
     * Reports this worker's files to a coordinator, now and on every change until the connection closes. Call it for
     * each new connection. The future completes when the coordinator knows the files.
     */
    public CompletableFuture<?> connect(Connection coordinator) {
        catalog.service().addCoordinator(coordinator);
        return reconciler.addCoordinator(coordinator);
    }

    /**
     * Returns a future that completes when the worker has the current catalog and an intact copy of each of its files,
     * except those that no live worker holds.
     */
    public CompletableFuture<?> whenCaughtUp() {
        return reconciler.whenCaughtUp();
    }

    /** Returns a future that completes when the worker is drained and no query may use it. */
    public CompletableFuture<?> whenDrained() {
        return drained.copy();
    }

    /**
     * Returns a view that finds the copy of each of {@code splits} on access. If a copy is missing or damaged, a scan throws
     * DATA_UNAVAILABLE or DATA_CORRUPT after the coordinators have learned that this worker no longer holds the file.
     */
    public List<ScanSplit> resolveSplits(List<Split> splits) {
        reconciler.getScrubber().recordScan();
        return Lists.transform(splits, this::resolveSplit);
    }

    public boolean hasDiskFailed() {
        return disk.hasFailed();
    }

    public FileStore getFiles() {
        return reconciler.getFiles();
    }

    public WriteOperators getWriteOperators() {
        return writeOperators;
    }

    public ExternalFiles getExternalFiles() {
        return externalFiles;
    }

    public ScanResources getScanResources() {
        return scanResources;
    }

    /**
     * Returns those of {@code splits} that the filter of {@code scan} does not exclude by the statistics of this worker's copies.
     * Throws DATA_UNAVAILABLE if it needs those of a file that the worker does not hold.
     */
    public List<Split> pruneSplits(List<Split> splits, PlanNode.Scan scan) {
        BoundsFilter filter = new BoundsFilter(scan);
        if (!filter.canPrune()) {
            return splits;
        }
        Map<Long, BitSet> candidatesByFileId = new HashMap<>();
        return splits.stream()
                .filter(split -> candidatesByFileId
                        .computeIfAbsent(
                                split.fileId(),
                                id -> reconciler.getFiles().getFile(id).findCandidateSplits(filter))
                        .get(split.indexInFile()))
                .toList();
    }

    @Override
    public void close() {
        disk.close();
        catalog.service().close();
        executor.shutdownNow();
        // An interrupted round may still create the directory. One that waits for a stalled disk is left behind.
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(executor, Duration.ofSeconds(1));
        scanResources.close();
        externalFiles.close();
    }

    private ScanSplit resolveSplit(Split split) {
        return new ScanSplit(split.id(), reconciler.getFiles().getFile(split.fileId()), split.indexInFile());
    }

    private void registerHandlers(Transport transport, StorageDirectory directory) {
        FileTransfer.registerHandler(
                transport,
                directory,
                (name, offset) -> {
                    reconciler.getFiles().verifyTransferRange(name, offset);
                    catalog.blobs().verifyTransferRange(name, offset);
                },
                executor);
        transport.registerHandler(StorageMessages.RECONCILE, (_, _, _) -> reconciler.requestRound());
        transport.registerHandler(StorageMessages.STOP, (_, _, _) -> drained.complete(Empty.INSTANCE));
        BlockingHandlers handlers = new BlockingHandlers(transport, executor);
        handlers.register(StorageMessages.COUNT_QUERIES, (_, _) -> new QueryCount(reconciler.countQueries()));
        handlers.register(StorageMessages.COPY_FILES, (_, request) -> {
            reconciler.copyFiles(request.copies());
            return Empty.INSTANCE;
        });
        SourceScanner.registerHandlers(handlers, nodeDirectory);
        SourceHost.registerHandlers(transport, executor);
    }
}
