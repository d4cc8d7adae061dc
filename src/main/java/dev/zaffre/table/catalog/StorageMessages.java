package dev.zaffre.table.catalog;

import dev.zaffre.common.NodeAddress;
import dev.zaffre.table.replica.GarbageCollector;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.MessageType;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.codec.Ignorable;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The messages between the storage of coordinators and of workers. */
public final class StorageMessages {
    /** From a worker: what it holds. The response says what it should copy and delete. */
    public static final RequestType<Report, Instructions> REPORT =
            new RequestType<>("storage.report", Report.class, Instructions.class);
    /** From a worker, before it builds its first report, which lists every file. */
    public static final RequestType<Empty, Empty> OPEN_REPORTS =
            new RequestType<>("storage.open_reports", Empty.class, Empty.class);

    /** To a worker: report again soon. */
    public static final MessageType<Empty> RECONCILE = new MessageType<>("storage.reconcile", Empty.class);
    /** To a worker: store these files durably, and report them. */
    public static final RequestType<FileCopies, Empty> COPY_FILES =
            new RequestType<>("storage.copy_files", FileCopies.class, Empty.class);

    /** To any node, before a cluster is founded. */
    public static final RequestType<Empty, NodeDescription> DESCRIBE_NODE =
            new RequestType<>("storage.describe_node", Empty.class, NodeDescription.class);
    /** To a drained worker: count the queries of every coordinator that may use you. */
    public static final RequestType<Empty, QueryCount> COUNT_QUERIES =
            new RequestType<>("storage.count_queries", Empty.class, QueryCount.class);
    /** To a drained worker: no query may use you, so exit. */
    public static final MessageType<Empty> STOP = new MessageType<>("storage.stop", Empty.class);

    private StorageMessages() {}

    /**
     * The state of a worker.
     *
     * @param clusterId absent until the worker has joined a cluster that has had a change
     * @param addedFileIds the files that it holds and did not at its previous report on this connection
     * @param damagedFileIds files that occupy its disk but that it does not serve
     * @param availableBytes the space for further copies
     * @param repairRate its {@code storage.repair_rate}
     */
    public record Report(
            NodeAddress address,
            String rack,
            @Nullable Long clusterId,
            Set<String> addedBlobIds,
            Set<String> removedBlobIds,
            FileIds addedFileIds,
            FileIds removedFileIds,
            Set<Long> damagedFileIds,
            boolean hasDiskFailed,
            long availableBytes,
            @Ignorable long repairRate) {}

    /** File ids in 8 bytes each, because a starting coordinator receives those of all copies at once. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    public record FileIds(byte[] bytes) {
        public static FileIds of(Collection<Long> ids) {
            ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES * ids.size());
            ids.forEach(buffer::putLong);
            return new FileIds(buffer.array());
        }

        long[] toArray() {
            long[] ids = new long[bytes.length / Long.BYTES];
            ByteBuffer.wrap(bytes).asLongBuffer().get(ids);
            return ids;
        }
    }

    /**
     * One coordinator's view.
     *
     * @param isReady whether the coordinator has loaded a committed catalog
     * @param queryCount the unfinished queries that may use the worker; at least 1 unless the worker is drained
     * @param garbage absent if the coordinator has no lease
     */
    public record Instructions(
            boolean isReady,
            int queryCount,
            List<FileCopy> missingFiles,
            Set<String> missingBlobIds,
            @Nullable Garbage garbage) {}

    /** The files of a worker that a coordinator does not need; see {@link GarbageCollector#deleteGarbage}. */
    public record Garbage(
            GarbageCollector.Horizon horizon,
            Set<Long> unreferencedFileIds,
            Set<Long> surplusFileIds,
            Set<String> unreferencedBlobIds) {}

    /** The response to {@link #DESCRIBE_NODE}. A node has a {@code legacyCatalog} until it is migrated. */
    public record NodeDescription(
            String nodeId,
            @Nullable Long clusterId,
            @Nullable LegacyCatalog legacyCatalog) {}

    /** The response to {@link #COUNT_QUERIES}. */
    public record QueryCount(int queryCount) {}

    /** A file, and the nodes that have it. */
    public record FileCopy(long fileId, List<NodeAddress> sources) {}

    /** The files that a table change assigns to one worker. */
    public record FileCopies(List<FileCopy> copies) {}
}
