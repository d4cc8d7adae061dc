package dev.zaffre.cli.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.zaffre.common.Configuration;
import dev.zaffre.transport.tls.TlsSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a local cluster is started with.
 *
 * @param firstPort 0 picks free ports
 * @param lookupTables each as {@code NAME:KEY_COLUMN}
 * @param clusteringKeys by table name
 * @param serverCpus the CPUs that coordinators and workers are pinned to, if any
 * @param javaOptions extra JVM options of every node, separated by spaces
 * @param isPrivate whether the imported and the lookup tables have no default grant to PUBLIC
 * @param rackCount the racks that the workers take in turn, or 0
 */
public record ClusterOptions(
        String dataDirectory,
        int coordinatorCount,
        int workerCount,
        int replicaCount,
        int firstPort,
        List<String> lookupTables,
        int lookupShardCount,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, List<String>> clusteringKeys,
        Map<String, String> settings,
        @Nullable CpuList serverCpus,
        @Nullable CpuList simulatorCpus,
        String javaOptions,
        boolean isPrivate,
        int rackCount) {

    /** Returns null unless the cluster uses TLS. */
    public @Nullable Path getCaFile() {
        return new Configuration(settings).get(TlsSettings.CA_FILE).orElse(null);
    }

    ClusterOptions withNodeCounts(int newCoordinatorCount, int newWorkerCount) {
        return new ClusterOptions(
                dataDirectory,
                newCoordinatorCount,
                newWorkerCount,
                replicaCount,
                firstPort,
                lookupTables,
                lookupShardCount,
                clusteringKeys,
                settings,
                serverCpus,
                simulatorCpus,
                javaOptions,
                isPrivate,
                rackCount);
    }

    /** Returns the rack that {@code rackCount} gives a worker, or an empty string. */
    String getRack(String workerId) {
        return rackCount == 0
                ? ""
                : "rack-" + Integer.parseInt(workerId.substring(workerId.lastIndexOf('-') + 1)) % rackCount;
    }

    int countNodes(Role role) {
        return switch (role) {
            case COORDINATOR -> coordinatorCount;
            case WORKER -> workerCount;
            case LOOKUP_SIMULATOR -> lookupTables.isEmpty() ? 0 : lookupShardCount;
        };
    }

    @Nullable
    CpuList getCpus(Role role) {
        return role == Role.LOOKUP_SIMULATOR ? simulatorCpus : serverCpus;
    }
}
