package dev.zaffre.storage.replica;

import dev.zaffre.columnar.Column;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.MessageType;
import dev.zaffre.transport.RequestType;
import java.util.List;
import java.util.Set;

/** The messages between the storage of coordinators and of workers. */
public final class StorageMessages {
    /** From a worker: what it holds. The response says what it should copy and delete. */
    public static final RequestType<Report, Instructions> REPORT =
            new RequestType<>("storage.report", Report.class, Instructions.class);
    /** To a worker: report again soon. */
    public static final MessageType<Empty> RECONCILE = new MessageType<>("storage.reconcile", Empty.class);
    /** To a worker: store these files durably, and report them. */
    public static final RequestType<FileCopies, Empty> COPY_FILES =
            new RequestType<>("storage.copy_files", FileCopies.class, Empty.class);

    /** To a worker: return the statistics of splits that you hold. */
    public static final RequestType<SampleRequest, Sample> SAMPLE_SPLITS =
            new RequestType<>("storage.sample_splits", SampleRequest.class, Sample.class);

    /** To a worker: store the generation and your manifest stripes of the sender's next catalog durably. */
    public static final RequestType<Preparation, Empty> PREPARE_CATALOG =
            new RequestType<>("storage.prepare_catalog", Preparation.class, Empty.class);
    /** To a worker: store the sender's catalog durably, and report it to every coordinator. */
    public static final RequestType<Empty, Empty> PULL_CATALOG =
            new RequestType<>("storage.pull_catalog", Empty.class, Empty.class);
    /** To a drained worker: store the sender's catalog, and count the queries of every coordinator that may use you. */
    public static final RequestType<Empty, QueryCount> COUNT_QUERIES =
            new RequestType<>("storage.count_queries", Empty.class, QueryCount.class);
    /** To a drained worker: no query may use you, so exit. */
    public static final MessageType<Empty> STOP = new MessageType<>("storage.stop", Empty.class);

    private StorageMessages() {}

    /**
     * The state of a worker.
     *
     * @param reservedGeneration the highest generation of a {@link Preparation} that it has stored
     * @param damagedFileIds files that occupy its disk but that it does not serve
     */
    public record Report(
            NodeAddress address,
            String rack,
            long clusterId,
            long generation,
            long reservedGeneration,
            Set<Long> heldFileIds,
            Set<Long> damagedFileIds) {}

    /**
     * One coordinator's view, which applies only to a worker with the same {@code generation}.
     *
     * @param isReady whether the coordinator has finished recovering its catalog
     * @param queryCount the unfinished queries that see a catalog in which the worker is not drained
     * @param unneededFileIds a worker deletes a file when the writer and every other connected coordinator list it
     */
    public record Instructions(
            long generation,
            boolean isReady,
            boolean isWriter,
            int queryCount,
            List<FileCopy> missingFiles,
            Set<Long> unneededFileIds) {}

    /** The response to {@link #COUNT_QUERIES}. */
    public record QueryCount(int queryCount) {}

    /** A file, and the nodes that have it. */
    public record FileCopy(long fileId, List<NodeAddress> sources) {}

    /** The files that a table change assigns to one worker. */
    public record FileCopies(List<FileCopy> copies) {}

    /** The request of {@link #SAMPLE_SPLITS}. */
    public record SampleRequest(List<Manifest.SplitKey> keys, List<Column> columns) {}

    /** The response to {@link #SAMPLE_SPLITS}. */
    public record Sample(List<Manifest.SampledSplit> splits) {}

    /** The request of {@link #PREPARE_CATALOG}. */
    public record Preparation(long previousGeneration, long generation, List<String> stripeIds) {}
}
