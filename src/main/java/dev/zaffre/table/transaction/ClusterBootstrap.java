package dev.zaffre.table.transaction;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.consensus.CatalogClient;
import dev.zaffre.consensus.CatalogService;
import dev.zaffre.consensus.Member;
import dev.zaffre.consensus.VoterGroup;
import dev.zaffre.consensus.VoterSelector;
import dev.zaffre.storage.StorageSettings;
import dev.zaffre.table.catalog.Format3Catalog;
import dev.zaffre.table.catalog.LegacyCatalog;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.StorageMessages;
import dev.zaffre.table.catalog.StorageMessages.NodeDescription;
import dev.zaffre.table.migration.CatalogMigration;
import dev.zaffre.table.replica.BlobStore;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Transport;
import dev.zaffre.transport.TransportException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates the first group of voters: an empty one on request, if no reachable node has a cluster id, or one that continues the
 * catalog of an earlier stored format. The nodes keep that catalog until they have the group, so an interrupted migration starts
 * again or continues. Its methods block. Thread-safe.
 */
final class ClusterBootstrap {
    /** After this time, coordinators whose ports are closed do not delay the founding, nor a minority of workers the migration. */
    private static final Duration GRACE_PERIOD = Duration.ofSeconds(15);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** What the reachable nodes report. {@code workerIds} have no cluster id, and {@code peerFailures} are those of coordinators. */
    private record Survey(
            boolean isFirstCoordinator,
            List<NodeDescription> nodes,
            List<String> workerIds,
            List<Throwable> peerFailures) {
        Map<String, LegacyCatalog> mapLegacyCatalogs() {
            Map<String, LegacyCatalog> catalogs = new TreeMap<>();
            nodes.forEach(node -> catalogs.computeIfAbsent(node.nodeId(), _ -> node.legacyCatalog()));
            return catalogs;
        }

        Set<String> listNodeIds() {
            return Sets.union(Set.copyOf(Lists.transform(nodes, NodeDescription::nodeId)), Set.copyOf(workerIds));
        }
    }

    private final NodeOptions options;
    private final int minimumWorkerCount;
    private final boolean isFoundingOn;
    private final Transport transport;
    private final CatalogService catalog;
    private final CatalogClient client;
    private final BlobStore blobs;
    private final ReplicaLocations replicaLocations;
    private final long startNanos = System.nanoTime();

    /** The grace period of the founding starts once enough workers have connected. */
    private volatile long graceStartNanos = startNanos;

    private volatile String blocker;

    ClusterBootstrap(
            NodeOptions options,
            int minimumWorkerCount,
            Transport transport,
            CatalogService catalog,
            CatalogClient client,
            BlobStore blobs,
            ReplicaLocations replicaLocations) {
        this.options = options;
        this.minimumWorkerCount = Math.max(1, minimumWorkerCount);
        this.transport = transport;
        this.catalog = catalog;
        this.client = client;
        this.blobs = blobs;
        this.replicaLocations = replicaLocations;
        isFoundingOn = options.configuration().get(StorageSettings.FOUNDING) == StorageSettings.FoundingMode.ON;
        blocker = isFoundingOn
                ? "it has not joined a cluster. The first coordinator founds a new one once the other coordinators and coordinator.minimum_workers workers have connected"
                : "it has not joined a cluster. Start the nodes that have the catalog, or run 'zaffre cluster init' to create a new cluster";
    }

    /** Returns whether the coordinator has no group, or a provisional one although a worker has a cluster's tables. */
    boolean isClusterUnknown() {
        VoterGroup group = catalog.getNode().findGroup();
        return group == null
                || (group.id().isProvisional() && !listWorkersWithClusterId().isEmpty());
    }

    /** Explains {@link #isClusterUnknown}. */
    String describeBlocker() {
        return client.describeDivergence().orElse(blocker);
    }

    boolean hasMinimumWorkers() {
        return replicaLocations.listWorkers().size() >= minimumWorkerCount;
    }

    /** Founds a cluster, and returns false if there is one already. Throws BUSY while nodes that may have one are missing. */
    synchronized boolean initializeCluster() {
        if (catalog.getNode().findGroup() != null) {
            return false;
        }
        Survey survey = surveyNodes();
        if (hasClusterId(survey)) {
            return false;
        }
        Optional<String> absence = describeAbsentNodes(survey);
        if (absence.isPresent()) {
            throw new ZaffreException(ErrorCode.BUSY, "No cluster was created: " + absence.get());
        }
        foundEmptyCluster();
        return true;
    }

    /** On the first coordinator, migrates an earlier catalog, or founds a cluster if {@code storage.founding} is on. */
    synchronized void tryCreateGroup() {
        if (!isClusterUnknown()) {
            return;
        }
        Survey survey = surveyNodes();
        if (hasClusterId(survey)) {
            try {
                migrateCatalog(survey, null);
            } catch (ZaffreException e) {
                blocker = String.valueOf(e.getMessage());
            }
        } else if (describeAbsentNodes(survey).isPresent()) {
            graceStartNanos = System.nanoTime();
        } else if (isFoundingOn
                && survey.isFirstCoordinator()
                && hasElapsed(startNanos, options.configuration().get(StorageSettings.RECOVERY_TIMEOUT))
                && (survey.peerFailures().isEmpty() || hasElapsed(graceStartNanos, GRACE_PERIOD))) {
            foundEmptyCluster();
        }
    }

    /** Migrates an earlier catalog on any coordinator, without a wait. See {@link CatalogClient#recoverCluster}. */
    synchronized void forceMigration(Set<String> abandonedIds) {
        if (!isClusterUnknown()) {
            return;
        }
        Survey survey = surveyNodes();
        if (!hasClusterId(survey)) {
            throw new ZaffreException(ErrorCode.BUSY, options.nodeId() + " has no catalog to recover: " + blocker);
        }
        migrateCatalog(survey, abandonedIds);
    }

    private boolean hasClusterId(Survey survey) {
        return !listWorkersWithClusterId().isEmpty()
                || survey.nodes().stream().anyMatch(node -> node.clusterId() != null);
    }

    /** A coordinator that times out may be running a cluster behind a partition. */
    private Optional<String> describeAbsentNodes(Survey survey) {
        if (survey.workerIds().size() < minimumWorkerCount) {
            return Optional.of("%d workers have connected, but a new cluster needs %d (coordinator.minimum_workers)"
                    .formatted(survey.workerIds().size(), minimumWorkerCount));
        }
        return survey.peerFailures().stream()
                .filter(failure -> failure instanceof TransportException e && e.isTimeout())
                .findFirst()
                .map(failure -> "a coordinator does not respond: " + failure.getMessage());
    }

    private void foundEmptyCluster() {
        client.foundCluster(VoterGroup.createFirst(ThreadLocalRandom.current().nextLong(), selectVoters()))
                .join();
    }

    /** {@code abandonedIds} is absent unless an operator forces the migration. */
    private void migrateCatalog(Survey survey, @Nullable Set<String> abandonedIds) {
        Map<String, LegacyCatalog> catalogsByNodeId = survey.mapLegacyCatalogs();
        // A node that has been migrated offers its group, which this one either adopts or reports as diverged.
        if (catalogsByNodeId.isEmpty()
                || survey.nodes().stream().anyMatch(node -> node.clusterId() != null && node.legacyCatalog() == null)) {
            return;
        }
        CatalogMigration migration = new CatalogMigration(catalogsByNodeId, survey.listNodeIds());
        if (abandonedIds != null) {
            migration.requireAbandoned(abandonedIds);
        } else if (survey.isFirstCoordinator()) {
            migration.requireAllChanges(hasElapsed(startNanos, GRACE_PERIOD));
        } else {
            throw new ZaffreException(ErrorCode.BUSY, "the first coordinator has not migrated the stored catalog yet");
        }
        List<Member> voters = selectVoters();
        if (migration.getNewest() instanceof Format3Catalog striped) {
            storeManifests(striped, voters);
        }
        VoterGroup first = migration.createGroup(voters);
        client.foundCluster(
                        abandonedIds == null
                                ? first
                                : first.createNextEpoch(
                                        ThreadLocalRandom.current().nextLong()))
                .join();
    }

    private void storeManifests(Format3Catalog legacy, List<Member> voters) {
        try {
            blobs.fetchBlobs(legacy.listStripeIds(), this::listCatalogHolders);
            legacy.joinStripes(blobs::readBlob, blobs::writeBlob);
            blobs.replicateBlobs(
                    Set.copyOf(legacy.manifestIds().values()),
                    catalog.listConnections(Lists.transform(voters, Member::id)),
                    voters.size() / 2 + 1);
        } catch (IOException | ZaffreException e) {
            throw new ZaffreException(ErrorCode.BUSY, "it cannot migrate stored format 3 yet: " + e.getMessage(), e);
        }
    }

    private List<Member> selectVoters() {
        return VoterSelector.selectVoters(client.listVoterCandidates());
    }

    private Survey surveyNodes() {
        List<String> workerIds = WorkerCalls.getIds(replicaLocations.listWorkers().stream()
                .filter(worker -> worker.report().clusterId() == null)
                .toList());
        List<CompletableFuture<NodeDescription>> peerCalls =
                describeNodes(options.coordinators().stream().map(transport::connect));
        List<NodeDescription> nodes = Stream.of(peerCalls, describeNodes(listCatalogHolders().stream()))
                .flatMap(List::stream)
                .filter(call -> !call.isCompletedExceptionally())
                .map(CompletableFuture::resultNow)
                .toList();
        List<Throwable> peerFailures = peerCalls.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(CompletableFuture::exceptionNow)
                .toList();
        return new Survey(isFirstCoordinator(peerCalls), nodes, workerIds, peerFailures);
    }

    private boolean isFirstCoordinator(List<CompletableFuture<NodeDescription>> peerCalls) {
        String founderId = options.configuration().get(StorageSettings.WRITER);
        if (!founderId.isEmpty()) {
            return founderId.equals(options.nodeId());
        }
        return peerCalls.isEmpty()
                || peerCalls
                        .getFirst()
                        .handle((first, failure) ->
                                failure == null && first.nodeId().equals(options.nodeId()))
                        .join();
    }

    private List<Connection> listCatalogHolders() {
        return Stream.concat(Stream.of(transport.connect(transport.getAddress())), listWorkersWithClusterId().stream())
                .toList();
    }

    private List<Connection> listWorkersWithClusterId() {
        return replicaLocations.listWorkers().stream()
                .filter(worker -> worker.report().clusterId() != null)
                .map(ReplicaLocations.Worker::connection)
                .toList();
    }

    private static boolean hasElapsed(long sinceNanos, Duration duration) {
        return System.nanoTime() - sinceNanos >= duration.toNanos();
    }

    /** Returns the completed call of each node. */
    private static List<CompletableFuture<NodeDescription>> describeNodes(Stream<Connection> nodes) {
        List<CompletableFuture<NodeDescription>> calls = nodes.map(
                        node -> node.call(StorageMessages.DESCRIBE_NODE, Empty.INSTANCE, CALL_TIMEOUT))
                .toList();
        Futures.whenAllEnd(calls).handle((_, _) -> true).join();
        return calls;
    }
}
