package dev.zaffre.cli;

import dev.zaffre.cli.cluster.ClusterState;
import dev.zaffre.cli.cluster.LocalCluster;
import dev.zaffre.cli.cluster.NodeEntry;
import dev.zaffre.cli.cluster.NodeProcess;
import dev.zaffre.cli.cluster.Role;
import dev.zaffre.common.TextTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description =
                "Manage a cluster of processes on this machine; initialize, recover, finalize, back up or restore any cluster, and add or drain its workers.",
        subcommands = {
            InitCommand.class,
            AddWorkerCommand.class,
            DrainCommand.class,
            RecoverCommand.class,
            FinalizeCommand.class,
            BackupCommand.class,
            RestoreCommand.class
        })
final class ClusterCommand {
    static final class StateOption {
        @Option(
                names = "--state-dir",
                required = true,
                paramLabel = "DIR",
                description = "Holds cluster.json, the logs and the nodes' directories.")
        Path directory;
    }

    @Command(
            name = "start",
            description = "Start every node and wait until queries can run.",
            showDefaultValues = true,
            sortOptions = false)
    void startCluster(@Mixin StateOption state, @Mixin ClusterArguments arguments)
            throws IOException, InterruptedException {
        ClusterState cluster =
                new LocalCluster(state.directory).start(arguments.parseOptions(), ClusterCommand::printWarning);
        printStatus(cluster);
        System.out.println(
                "Flight SQL: " + cluster.getNodes(Role.COORDINATOR).getFirst().flightUrl());
        System.out.println(
                "PostgreSQL: " + cluster.getNodes(Role.COORDINATOR).getFirst().getPostgresUrl());
        System.out.println("Run queries with: zaffre sql --url "
                + cluster.getCoordinatorUrls().getFirst());
    }

    @Command(name = "status", description = "List the nodes. Exits with 1 unless all of them serve.")
    int reportStatus(@Mixin StateOption state) throws IOException {
        return printStatus(ClusterState.read(state.directory)) ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    @Command(name = "stop", description = "Stop every node.")
    void stopCluster(@Mixin StateOption state) throws IOException, InterruptedException {
        new LocalCluster(state.directory).stop();
        System.out.println("Stopped the cluster in " + state.directory);
    }

    @Command(name = "restart-node", description = "Start a node again and wait until it serves.")
    void restartNode(
            @Parameters(paramLabel = "ID", description = "A node, such as worker-0.") String id,
            @Mixin StateOption state)
            throws IOException, InterruptedException {
        NodeEntry node = new LocalCluster(state.directory).restartNode(id);
        boolean isServing = new NodeProcess(node).probeState() == NodeProcess.State.SERVING;
        System.out.println(
                node.id() + (isServing ? " serves at " : " runs at ") + node.httpUrl() + " with pid " + node.pid());
        if (!isServing) {
            printWarning(
                    node.id()
                            + " serves once the catalog has a quorum. Restart the other nodes, or run 'zaffre cluster recover'.");
        }
    }

    static void printWarning(String message) {
        System.err.println("warning: " + message);
    }

    /** Returns whether every node serves. */
    private static boolean printStatus(ClusterState cluster) {
        List<List<String>> rows = new ArrayList<>();
        boolean isServing = true;
        for (NodeEntry node : cluster.nodes()) {
            NodeProcess.State state = new NodeProcess(node).probeState();
            isServing &= state == NodeProcess.State.SERVING;
            rows.add(List.of(
                    node.id(),
                    state.name().toLowerCase(Locale.ROOT),
                    Long.toString(node.pid()),
                    node.httpUrl().toString()));
        }
        System.out.print(new TextTable(List.of("node", "state", "pid", "URL"), _ -> false).formatRows(rows));
        return isServing;
    }
}
