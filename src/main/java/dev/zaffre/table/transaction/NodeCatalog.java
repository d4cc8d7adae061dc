package dev.zaffre.table.transaction;

import dev.zaffre.common.NodeOptions;
import dev.zaffre.consensus.CatalogService;
import dev.zaffre.storage.StorageSettings;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.storage.file.DiskMonitor;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.catalog.CatalogFile;
import dev.zaffre.table.catalog.CopyMarker;
import dev.zaffre.table.catalog.StorageMessages;
import dev.zaffre.table.replica.BlobStore;
import java.io.IOException;

/** The parts of the catalog that both coordinators and workers run. */
public record NodeCatalog(CatalogService service, BlobStore blobs, CatalogFile file) {
    /** Registers handlers, so the transport is not started yet. No write to {@code directory} may be in progress. */
    public static NodeCatalog start(
            NodeOptions options, BlockingHandlers handlers, StorageDirectory directory, boolean isCoordinator)
            throws IOException {
        directory.deleteTemporaryFiles();
        BlobStore blobs = new BlobStore(directory, handlers);
        if (isCoordinator) {
            new CopyMarker(directory).recordStart();
        }
        CatalogFile file = CatalogFile.openAtNodeStart(directory);
        CatalogService service = new CatalogService(options, handlers.transport(), file, isCoordinator);
        handlers.register(
                StorageMessages.DESCRIBE_NODE,
                (_, _) -> new StorageMessages.NodeDescription(
                        options.nodeId(),
                        service.getNode().findClusterId(),
                        service.getNode().findGroup() == null ? file.readLegacyCatalog() : null));
        return new NodeCatalog(service, blobs, file);
    }

    /**
     * Returns a monitor, not started yet, whose probes also start the restoration of a deleted or damaged catalog or manifest, and tell
     * the other nodes that the disk is full or has failed.
     */
    public DiskMonitor createDiskMonitor(NodeOptions options, StorageDirectory directory) throws IOException {
        DiskMonitor monitor = new DiskMonitor(directory, options.configuration().get(StorageSettings.DISK_TIMEOUT));
        monitor.setMetadataProbe(() -> {
            blobs.probeBlobs();
            if (file.detectDamage()) {
                service.getNode().restoreGroupFile();
            }
        });
        service.getNode().setUnusableDiskCondition(() -> monitor.hasFailed() || monitor.getAvailableBytes() == 0);
        return monitor;
    }
}
