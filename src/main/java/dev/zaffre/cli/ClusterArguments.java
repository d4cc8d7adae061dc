package dev.zaffre.cli;

import static java.util.Objects.requireNonNullElse;

import dev.zaffre.cli.cluster.ClusterOptions;
import dev.zaffre.cli.cluster.CpuList;
import dev.zaffre.cli.common.Arguments;
import dev.zaffre.table.replica.CopySets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code cluster start}. */
final class ClusterArguments {
    private static final int MAXIMUM_NODE_COUNT = 1000;

    @Option(
            names = "--data",
            required = true,
            paramLabel = "DIR",
            description = "A Parquet file, or a subdirectory of them, for each table.")
    Path dataDirectory;

    @Option(names = "--workers", paramLabel = "N", description = "Worker processes.")
    int workerCount = 3;

    @Option(names = "--coordinators", paramLabel = "N", description = "Coordinator processes.")
    int coordinatorCount = 1;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description = "Workers that hold each file. Default: 2, or 3 from 16 workers on; at most the worker count.")
    @Nullable
    Integer replicaCount;

    @Option(names = "--racks", paramLabel = "N", description = "Racks that the workers take in turn; 0 for none.")
    int rackCount;

    @Option(names = "--port", paramLabel = "P", description = "The first port; 0 picks free ports.")
    int firstPort = 8470;

    @Option(
            names = "--lookup-table",
            paramLabel = "NAME:KEY_COLUMN",
            description = "A table that the simulator serves.")
    List<String> lookupTables = new ArrayList<>();

    @Option(
            names = "--cluster-by",
            paramLabel = "TABLE:COLUMN,...",
            description = "Sort the rows of each file of a table by these columns.")
    List<String> clusteringKeys = new ArrayList<>();

    @Option(
            names = "--private",
            description = "Only admins and the users with a GRANT read the imported and the lookup tables.")
    boolean isPrivate;

    @Option(names = "--lookup-shards", paramLabel = "N", description = "Simulator processes.")
    int lookupShardCount = 1;

    @Option(names = "--server-cpus", paramLabel = "LIST", description = "Pin coordinators and workers, as in 0-15.")
    @Nullable
    CpuList serverCpus;

    @Option(names = "--simulator-cpus", paramLabel = "LIST", description = "Pin the simulators.")
    @Nullable
    CpuList simulatorCpus;

    @Mixin
    SettingsOption settings = new SettingsOption();

    ClusterOptions parseOptions() {
        Arguments.requireRange("--workers", workerCount, 1, MAXIMUM_NODE_COUNT);
        Arguments.requireRange("--coordinators", coordinatorCount, 1, MAXIMUM_NODE_COUNT);
        Arguments.requireRange("--lookup-shards", lookupShardCount, 1, MAXIMUM_NODE_COUNT);
        Arguments.requireRange("--racks", rackCount, 0, workerCount);
        Arguments.requireRange("--port", firstPort, 0, Arguments.LAST_PORT);
        int replicas =
                requireNonNullElse(replicaCount, Math.min(CopySets.getDefaultReplicaCount(workerCount), workerCount));
        Arguments.requireRange("--replicas", replicas, 1, workerCount);
        if (!Files.isDirectory(dataDirectory)) {
            throw Arguments.createError("--data " + dataDirectory + " is not a directory");
        }
        for (String table : lookupTables) {
            if (!table.matches("[^:]+:[^:]+")) {
                throw Arguments.createError("Invalid --lookup-table '" + table + "': expected NAME:KEY_COLUMN");
            }
        }
        return new ClusterOptions(
                dataDirectory.toAbsolutePath().normalize().toString(),
                coordinatorCount,
                workerCount,
                replicas,
                firstPort,
                lookupTables,
                lookupShardCount,
                parseClusteringKeys(),
                resolveFiles(settings.parseConfiguration().values()),
                serverCpus,
                simulatorCpus,
                requireNonNullElse(System.getenv("ZAFFRE_JAVA_OPTIONS"), ""),
                isPrivate,
                rackCount);
    }

    private Map<String, List<String>> parseClusteringKeys() {
        Map<String, List<String>> keys = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String key : clusteringKeys) {
            String[] parts = key.split(":", 2);
            if (parts.length < 2 || keys.put(parts[0], Arguments.splitNames(parts[1])) != null) {
                throw Arguments.createError(
                        "Invalid --cluster-by '" + key + "': expected TABLE:COLUMN,... once for a table");
            }
        }
        return keys;
    }

    /** The nodes and later commands run in other working directories. */
    private static Map<String, String> resolveFiles(Map<String, String> settings) {
        Map<String, String> resolved = new TreeMap<>(settings);
        resolved.replaceAll((key, value) ->
                key.endsWith("_file") ? Path.of(value).toAbsolutePath().toString() : value);
        return resolved;
    }
}
