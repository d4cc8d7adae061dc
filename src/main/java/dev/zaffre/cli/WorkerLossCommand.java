package dev.zaffre.cli;

import dev.zaffre.cli.common.Arguments;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "worker-loss",
        description = "Spool an export, wait until you have stopped every worker, then fetch and check every row.",
        showDefaultValues = true,
        sortOptions = false)
final class WorkerLossCommand implements Callable<Integer> {
    @Mixin
    BenchTarget target;

    @Option(names = "--rows", paramLabel = "N", description = "The approximate size of the export.")
    long rowCount = 10_000_000;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Arguments.requirePositive("--rows", rowCount);
        return target.runBenchmark(benchmark -> benchmark.runExportAfterWorkerLoss(
                rowCount, target.seed, target.timeout, () -> System.out.println("SPOOLED: stop every worker now")));
    }
}
