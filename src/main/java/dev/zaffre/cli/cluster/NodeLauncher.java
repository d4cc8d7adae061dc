package dev.zaffre.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.PrivateDirectories;
import dev.zaffre.coordinator.CoordinatorSettings;
import dev.zaffre.lookup.LookupSettings;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Starts node processes through {@code bin/zaffre}, each in its own session so that it outlives the launcher.
 *
 * @param minimumWorkerCount the workers that must join before a coordinator serves
 */
record NodeLauncher(ClusterState cluster, int minimumWorkerCount) {
    StartingNode launchNode(NodeEntry node) throws IOException {
        File logFile = new File(node.logFile());
        PrivateDirectories.createDirectory(requireNonNull(logFile.toPath().getParent()));
        PrivateDirectories.createDirectory(Path.of(node.directory()));
        ResourceShare machine = new ResourceShare(
                Configuration.DEFAULTS.get(NodeSettings.CPU_COUNT), Configuration.DEFAULTS.get(NodeSettings.MEMORY));
        Map<String, String> settings =
                createSettings(node, ResourceShare.divideMachine(machine, cluster.options(), node.role()));
        ProcessBuilder builder = new ProcessBuilder(createCommand(node, settings))
                .directory(logFile.getParentFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(logFile))
                .redirectErrorStream(true);
        // The JVM sizes its GC and compiler threads by the node's share of the cores.
        int jvmCpuCount = Math.max(2, new Configuration(settings).get(NodeSettings.CPU_COUNT));
        builder.environment()
                .put(
                        "ZAFFRE_JAVA_OPTIONS",
                        "-XX:ActiveProcessorCount=" + jvmCpuCount + " "
                                + cluster.options().javaOptions());
        long logOffset = logFile.length();
        Process process = builder.start();
        return new StartingNode(node.withPid(process.pid()), process, logOffset);
    }

    private List<String> createCommand(NodeEntry node, Map<String, String> settings) {
        List<String> command = new ArrayList<>(List.of("setsid"));
        CpuList cpus = cluster.options().getCpus(node.role());
        if (cpus != null) {
            command.addAll(List.of("taskset", "--cpu-list", cpus.text()));
        }
        command.addAll(List.of(
                System.getProperty("zaffre.launcher", "zaffre"),
                node.role().getName(),
                NodeProcess.getIdentifyingArgument(node),
                "--id=" + node.id(),
                "--http-port=" + node.httpUrl().getPort(),
                "--rpc-port=" + node.getRpcPort()));
        URI flightUrl = node.flightUrl();
        if (flightUrl != null) {
            command.add("--flight-port=" + flightUrl.getPort());
        }
        if (node.role() == Role.LOOKUP_SIMULATOR) {
            List<NodeEntry> simulators = cluster.getNodes(Role.LOOKUP_SIMULATOR);
            command.add("--data=" + cluster.options().dataDirectory());
            command.add("--shard=" + simulators.indexOf(node) + "/" + simulators.size());
            cluster.options().lookupTables().forEach(table -> command.add("--lookup-table=" + table));
        } else {
            command.add("--coordinators=" + joinRpcAddresses(Role.COORDINATOR));
        }
        settings.forEach((key, value) -> command.add("--set=" + key + "=" + value));
        return command;
    }

    private Map<String, String> createSettings(NodeEntry node, ResourceShare share) {
        Map<String, String> settings = new TreeMap<>();
        settings.put(NodeSettings.CPU_COUNT.key(), Integer.toString(share.cpuCount()));
        settings.put(NodeSettings.MEMORY.key(), Long.toString(share.memoryBytes()));
        if (node.role() == Role.COORDINATOR) {
            settings.put(CoordinatorSettings.MINIMUM_WORKERS.key(), Integer.toString(minimumWorkerCount));
        }
        if (node.role() == Role.WORKER && cluster.options().rackCount() > 0) {
            settings.put(NodeSettings.RACK.key(), cluster.options().getRack(node.id()));
        }
        if (node.role() != Role.LOOKUP_SIMULATOR
                && !cluster.options().lookupTables().isEmpty()) {
            settings.put(LookupSettings.ENDPOINTS.key(), joinRpcAddresses(Role.LOOKUP_SIMULATOR));
        }
        settings.putAll(cluster.options().settings());
        // The default depends on the machine's core count, which ActiveProcessorCount hides from the node.
        settings.putIfAbsent(
                NodeSettings.WARM_UP.key(),
                new Configuration(settings).get(NodeSettings.WARM_UP).toSeconds() + "s");
        return settings;
    }

    private String joinRpcAddresses(Role role) {
        return cluster.getNodes(role).stream().map(NodeEntry::rpcAddress).collect(Collectors.joining(","));
    }
}
