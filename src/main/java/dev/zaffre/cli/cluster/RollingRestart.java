package dev.zaffre.cli.cluster;

import dev.zaffre.bench.history.Fault;
import java.io.IOException;
import java.nio.file.Path;

/** Restarts the workers of a local cluster as an operator would for an upgrade. */
public final class RollingRestart {
    private RollingRestart() {}

    /** Sends SIGTERM to each worker once the previous one serves again. */
    public static void restartWorkers(Path stateDirectory) throws IOException, InterruptedException {
        LocalCluster cluster = new LocalCluster(stateDirectory);
        cluster.requireSecret();
        for (NodeEntry worker : ClusterState.read(stateDirectory).getNodes(Role.WORKER)) {
            new NodeProcess(worker).shutDown(Fault.SHUTDOWN_TIMEOUT);
            cluster.restartNode(worker.id());
        }
    }
}
