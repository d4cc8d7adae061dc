package dev.zaffre.cli;

import dev.zaffre.bench.Benchmark;
import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Preset;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.bench.load.Mix;
import dev.zaffre.bench.load.MixOptions;
import dev.zaffre.bench.report.Report;
import dev.zaffre.bench.report.ReportFormatter;
import dev.zaffre.bench.workload.QueryGenerator;
import dev.zaffre.bench.workload.QueryKind;
import dev.zaffre.cli.cluster.ClusterState;
import dev.zaffre.cli.cluster.Directories;
import dev.zaffre.cli.cluster.LocalCluster;
import dev.zaffre.cli.common.Arguments;
import dev.zaffre.cli.shell.Destination;
import dev.zaffre.cli.shell.OutputFormat;
import dev.zaffre.client.ZaffreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = "Generate a small dataset, start a cluster, show a materialized view, run the main job and stop.",
        showDefaultValues = true)
final class DemoCommand implements Callable<Integer> {
    private static final long SEED = 1;
    private static final DatasetSpec DATASET = Preset.SMALL.createSpec(SEED);
    private static final int CPU_COUNT = Runtime.getRuntime().availableProcessors();
    /** The full load is meant for this many cores; a smaller machine gets a share of it. */
    private static final double FULL_LOAD_CPU_COUNT = 16;
    /** That of {@code bench steady}. A shorter period would multiply the rate of the analysts' queries. */
    private static final Duration ANALYST_PERIOD = Duration.ofSeconds(60);

    @Option(names = "--duration", paramLabel = "DURATION", defaultValue = "15s", description = "The measured period.")
    Duration duration;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Arguments.requirePositive("--duration", duration.toMillis());
        Path directory = Files.createTempDirectory("zaffre-demo-");
        Path stateDirectory = directory.resolve("cluster");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(directory)));

        System.out.printf("Generating %,d sales in %s%n", DATASET.saleCount(), directory);
        ClusterArguments arguments = new ClusterArguments();
        arguments.dataDirectory = directory.resolve("data");
        arguments.firstPort = 0;
        arguments.lookupTables = List.of("customer_profile:customer_id");
        new DatasetGenerator(DATASET, Shard.WHOLE).generate(arguments.dataDirectory, CPU_COUNT);

        System.out.printf("Starting a coordinator, %d workers and a lookup simulator%n", arguments.workerCount);
        ClusterState cluster =
                new LocalCluster(stateDirectory).start(arguments.parseOptions(), ClusterCommand::printWarning);
        try (ZaffreClient client = new ZaffreClient(cluster.getCoordinatorUrls())) {
            printExamples(client);
            boolean isViewCorrect = printViewExample(client);
            Report report = runSteadyMix(new Benchmark(client, DATASET, cluster.getUrlsByNode()));
            System.out.print(ReportFormatter.formatReport(report));
            return isViewCorrect && report.isSuccessful() ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    private static void printExamples(ZaffreClient client) throws IOException {
        for (QueryKind kind : List.of(QueryKind.D2, QueryKind.D3)) {
            printQuery(
                    client,
                    new QueryGenerator(DATASET)
                            .drawQuery(kind, new SplittableRandom(SEED))
                            .toSql());
        }
    }

    /** Returns whether the query has the same answer with and without the view. */
    private static boolean printViewExample(ZaffreClient client) throws IOException {
        ViewDemo demo = new ViewDemo(client);
        demo.createView();
        printQuery(client, ViewDemo.QUERY);
        return demo.compareAnswers();
    }

    private static void printQuery(ZaffreClient client, String sql) throws IOException {
        System.out.printf("%n%s;%n%n", sql);
        SqlCommand.createRunner(client, OptionalLong.empty())
                .runStatement(sql, Destination.openStandardOutput(OutputFormat.TABLE));
    }

    private Report runSteadyMix(Benchmark benchmark) throws InterruptedException {
        double scale = Math.min(1, CPU_COUNT / FULL_LOAD_CPU_COUNT);
        Duration warmUp = duration;
        System.out.printf(
                "%nRunning dashboards, analysts and exports together at %.0f%% of the full load, for %d s%n%n",
                100 * scale, warmUp.plus(duration).toSeconds());
        return benchmark.runMix(new MixOptions(
                Mix.STEADY,
                warmUp,
                duration,
                SEED,
                80 * scale,
                scale,
                ANALYST_PERIOD,
                ANALYST_PERIOD,
                Map.of(),
                Map.of(),
                Duration.ofMinutes(2),
                100));
    }

    /** Runs at exit, also after Ctrl-C. The nodes are this process's children, and their data is not needed again. */
    private static void cleanUp(Path directory) {
        List<ProcessHandle> nodes = ProcessHandle.current().children().toList();
        nodes.forEach(ProcessHandle::destroyForcibly);
        nodes.forEach(node -> node.onExit().join());
        try {
            Directories.deleteTree(directory);
        } catch (IOException e) {
            ClusterCommand.printWarning("cannot delete " + directory + ": " + e);
        }
    }
}
