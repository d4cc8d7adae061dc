package dev.zaffre.cli.cluster;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.zaffre.cli.common.Arguments;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.LookupSettings;
import dev.zaffre.lookup.redis.RedisConfiguration;
import dev.zaffre.table.load.DirectoryImport;
import dev.zaffre.table.placement.WorkerAdministration;
import dev.zaffre.table.placement.WorkerAdministration.WorkerChange;
import dev.zaffre.table.transaction.CatalogAdministration;
import dev.zaffre.table.transaction.CatalogAdministration.LeaseStatus;
import dev.zaffre.table.transaction.CatalogAdministration.NonVoters;
import dev.zaffre.transport.Empty;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The requests that {@code cluster start} sends to the nodes that it has launched.
 *
 * @param cluster it has more nodes than {@code options} if the previous start had
 * @param isNew whether no node has a catalog
 */
record ClusterSetup(
        ClusterState cluster,
        ClusterOptions options,
        @Nullable ClusterOptions previousOptions,
        boolean isNew,
        Set<String> lookupTableNames,
        CoordinatorClient coordinator) {
    /** Nodes that have missed a change of the voters are on another branch until they have met enough others. */
    private static final Duration DIVERGENCE_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final int MAX_ATTEMPT_COUNT = 3;

    static ClusterSetup create(
            ClusterState cluster, ClusterOptions options, @Nullable ClusterOptions previousOptions, boolean isNew)
            throws IOException {
        Set<String> lookupTableNames = options.lookupTables().stream()
                .map(table -> table.split(":", 2)[0])
                .collect(Collectors.toCollection(HashSet::new));
        new Configuration(options.settings())
                .get(LookupSettings.REDIS_FILE)
                .map(RedisConfiguration::read)
                .ifPresent(redis -> redis.tables().forEach(table -> lookupTableNames.add(table.name())));
        CoordinatorClient coordinator = new CoordinatorClient(
                NodeAddress.parse(cluster.getNodes(Role.COORDINATOR).getFirst().rpcAddress()),
                Arguments.readSecret(null, LocalCluster.SECRET_VARIABLE),
                options.getCaFile(),
                CoordinatorClient.SILENCE_TIMEOUT);
        return new ClusterSetup(cluster, options, previousOptions, isNew, lookupTableNames, coordinator);
    }

    /** Initializes a new cluster once all its nodes run, and waits until the first coordinator has a lease. */
    void waitForCatalog(List<StartingNode> nodes, Duration timeout) throws IOException, InterruptedException {
        Stopwatch waitTime = Stopwatch.createStarted();
        Stopwatch divergenceTime = Stopwatch.createStarted();
        Deque<StartingNode> startingNodes = new ArrayDeque<>(nodes);
        while (true) {
            for (StartingNode node : nodes) {
                node.requireAlive();
            }
            while (!startingNodes.isEmpty()
                    && new NodeProcess(startingNodes.element().entry()).isLive()) {
                startingNodes.remove();
            }
            LeaseStatus status = startingNodes.isEmpty()
                    ? requestLease(timeout)
                    : new LeaseStatus("%s has not started (log: %s)"
                            .formatted(
                                    startingNodes.element().entry().id(),
                                    startingNodes.element().entry().logFile()));
            if (status.blocker().isEmpty()) {
                return;
            }
            if (!status.hasDiverged()) {
                divergenceTime.reset().start();
            }
            if (waitTime.elapsed().compareTo(timeout) > 0
                    || divergenceTime.elapsed().compareTo(DIVERGENCE_TIMEOUT) > 0) {
                throw new ZaffreException(ErrorCode.BUSY, "The cluster does not serve: " + status.blocker());
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns the warnings. */
    List<String> importTables(Path stateDirectory) {
        DirectoryImport.Request request = new DirectoryImport.Request(
                options.dataDirectory(),
                stateDirectory.toString(),
                lookupTableNames,
                listIds(Role.WORKER).subList(0, options.workerCount()),
                options.replicaCount(),
                options.clusteringKeys(),
                previousOptions == null
                        ? null
                        : new DirectoryImport.PreviousStart(
                                previousOptions.workerCount(), previousOptions.replicaCount()),
                options.isPrivate());
        return repeatRequest(() -> coordinator.importTables(request));
    }

    /** Moves the files and the votes off the nodes that {@code options} omits, and returns their ids. */
    List<String> retireSurplusNodes() {
        List<String> coordinatorIds = listSurplusIds(Role.COORDINATOR);
        List<String> workerIds = listSurplusIds(Role.WORKER);
        var _ = repeatRequest(() -> coordinator.requestChange(
                CatalogAdministration.SET_NON_VOTERS, new NonVoters(Set.copyOf(coordinatorIds))));
        for (String id : workerIds) {
            while (repeatRequest(
                            () -> coordinator.requestChange(WorkerAdministration.DRAIN_WORKER, new WorkerChange(id)))
                    .isConnected()) {
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            }
        }
        return Stream.concat(coordinatorIds.stream(), workerIds.stream()).toList();
    }

    /** Sends an idempotent {@code request} again if it met a lost lease, as is likely while the voters of a starting cluster change. */
    static <T> T repeatRequest(Supplier<T> request) {
        for (int attempt = 1; ; attempt++) {
            try {
                return request.get();
            } catch (CompletionException e) {
                ErrorCode code = ZaffreException.from(e).getCode();
                if (attempt == MAX_ATTEMPT_COUNT || (code != ErrorCode.BUSY && code != ErrorCode.COMMIT_UNKNOWN)) {
                    throw e;
                }
            }
        }
    }

    private LeaseStatus requestLease(Duration timeout) {
        try {
            if (isNew) {
                coordinator.initializeCluster();
            }
            return coordinator.call(CatalogAdministration.DESCRIBE_LEASE, Empty.INSTANCE, timeout);
        } catch (CompletionException e) {
            return new LeaseStatus(String.valueOf(ZaffreException.from(e).getMessage()));
        }
    }

    private List<String> listSurplusIds(Role role) {
        return listIds(role).stream().skip(options.countNodes(role)).toList();
    }

    private List<String> listIds(Role role) {
        return cluster.getNodes(role).stream().map(NodeEntry::id).toList();
    }
}
