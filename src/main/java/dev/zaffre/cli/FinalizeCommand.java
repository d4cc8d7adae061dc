package dev.zaffre.cli;

import dev.zaffre.common.ClusterVersions;
import dev.zaffre.table.catalog.ClusterUpgrade;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "finalize",
        description = {
            "End a rolling upgrade to the release of this command, and enable its formats.",
            "Afterwards, no node of an earlier release can join the cluster."
        })
final class FinalizeCommand implements Callable<Integer> {
    @Mixin
    WriterOption coordinator;

    @Option(names = "--dry-run", description = "Only check that every connected node runs this release.")
    boolean isDryRun;

    @Override
    public Integer call() throws IOException {
        int version = ClusterVersions.SUPPORTED.newest();
        ClusterUpgrade.Result result = coordinator.requestChange(
                ClusterUpgrade.FINALIZE_CLUSTER, new ClusterUpgrade.Request(version, isDryRun));
        if (result.previousVersion() >= version) {
            System.out.println(
                    "The cluster has version " + version + " already, the newest of this command's release.");
            return ExitCode.OK;
        }
        System.out.printf(
                "%s the cluster from version %d to %d.%n",
                isDryRun ? "This would finalize" : "Finalized", result.previousVersion(), version);
        if (!result.absentWorkerIds().isEmpty()) {
            ClusterCommand.printWarning(result.absentWorkerIds()
                    + " are absent, and can return only with a release that supports version " + version);
        }
        return ExitCode.OK;
    }
}
