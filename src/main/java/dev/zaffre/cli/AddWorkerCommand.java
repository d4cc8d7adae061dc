package dev.zaffre.cli;

import dev.zaffre.cli.cluster.LocalCluster;
import dev.zaffre.cli.cluster.NodeEntry;
import dev.zaffre.cli.common.Arguments;
import dev.zaffre.common.Units;
import dev.zaffre.table.load.TableAdministration;
import dev.zaffre.table.placement.WorkerAdministration;
import dev.zaffre.table.placement.WorkerAdministration.WorkerChange;
import dev.zaffre.table.placement.WorkerAdministration.WorkerShare;
import dev.zaffre.transport.Empty;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "add-worker", description = "Move a share of the files to a new worker.")
final class AddWorkerCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "ID",
            arity = "0..1",
            description = "A running worker, whose drain this also cancels. Default: start one in the local cluster.")
    @Nullable
    String id;

    @Mixin
    WriterOption writer;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String workerId = id == null ? startLocalWorker() : id;
        WorkerShare share = writer.requestChange(WorkerAdministration.ADD_WORKER, new WorkerChange(workerId));
        System.out.printf(
                "%s serves %d files (%s)%n", workerId, share.fileCount(), Units.formatSize(share.byteCount()));
        return ExitCode.OK;
    }

    private String startLocalWorker() throws IOException, InterruptedException {
        if (writer.stateDirectory == null) {
            throw Arguments.createError("Specify --state-dir, or the ID of a running worker and --coordinator");
        }
        // Without a reachable writer, the new process would wait for it until the start timeout.
        writer.call(TableAdministration.LIST_TABLES, Empty.INSTANCE, TableCommand.LIST_TIMEOUT);
        NodeEntry node = new LocalCluster(writer.stateDirectory).startWorker();
        System.out.println("Started " + node.id() + " at " + node.httpUrl() + " with pid " + node.pid());
        return node.id();
    }
}
