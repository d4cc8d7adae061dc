package dev.zaffre.cli;

import static java.util.Objects.requireNonNullElse;

import dev.zaffre.bench.Benchmark.SerialOptions;
import dev.zaffre.bench.load.ExportClient;
import dev.zaffre.bench.load.FlightExport;
import dev.zaffre.bench.load.Mix;
import dev.zaffre.bench.load.MixOptions;
import dev.zaffre.bench.load.ReadPlan;
import dev.zaffre.bench.workload.QueryKind;
import dev.zaffre.cli.common.Arguments;
import dev.zaffre.cli.shell.StatementSplitter;
import dev.zaffre.client.PageFormat;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description = "Run the retail workload against a cluster, and check a sample of the answers.",
        subcommands = {
            SteadyCommand.class,
            LiveCommand.class,
            BenchCommand.Saturation.class,
            BenchCommand.Single.class,
            BenchCommand.Export.class,
            WorkerLossCommand.class,
            CheckReportCommand.class,
            FaultsCommand.class,
            CheckHistoryCommand.class,
            ProfilesCommand.class
        })
final class BenchCommand {
    @Command(showDefaultValues = true, sortOptions = false)
    abstract static class MixCommand implements Callable<Integer> {
        @Mixin
        BenchTarget target;

        @Option(
                names = "--warm-up",
                paramLabel = "DURATION",
                defaultValue = "60s",
                description = "Load before the measurement.")
        Duration warmUp;

        @Option(
                names = "--duration",
                paramLabel = "DURATION",
                defaultValue = "60s",
                description = "The measured period.")
        Duration duration;

        @Option(
                names = "--client-scale",
                paramLabel = "X",
                description = "Multiplies the number of closed-loop clients.")
        double clientScale = 1;

        @Option(names = "--check-interval", paramLabel = "N", description = "Check one answer in N; 0 checks none.")
        int checkInterval = 100;

        @Option(
                names = "--setting",
                paramLabel = "KEY=VALUE",
                description = "A session parameter of the HTTP queries. Repeatable.")
        Map<String, String> settings = new HashMap<>();

        int runMix(MixOptions options) throws IOException, InterruptedException {
            return target.runBenchmark(benchmark -> benchmark.runMix(options));
        }

        MixOptions parseOptions(
                Mix mix,
                double dashboardRate,
                Duration analystPeriod,
                Duration analystRampUp,
                Map<QueryKind, Double> multipliers) {
            Arguments.requirePositive("--duration", duration.toMillis());
            Arguments.requireRange("--client-scale", clientScale, 0, 10);
            Arguments.requireRange("--check-interval", checkInterval, 0, Integer.MAX_VALUE);
            return new MixOptions(
                    mix,
                    warmUp,
                    duration,
                    target.seed,
                    dashboardRate,
                    clientScale,
                    analystPeriod,
                    analystRampUp,
                    multipliers,
                    settings,
                    target.timeout,
                    checkInterval);
        }
    }

    abstract static class SteadyMixCommand extends MixCommand {
        @Option(names = "--dashboard-rate", paramLabel = "X", description = "Dashboard queries per second.")
        double dashboardRate = 80;

        @Option(
                names = "--analyst-period",
                paramLabel = "DURATION",
                defaultValue = "60s",
                description = "How long an analyst keeps a query open.")
        Duration analystPeriod;

        @Option(
                names = "--analyst-ramp-up",
                paramLabel = "DURATION",
                description = "The period over which the analysts start. Default: --analyst-period.")
        @Nullable
        Duration analystRampUp;

        @Option(
                names = "--a1-multiplier",
                paramLabel = "N",
                description = "Submit N times as many A1 queries, for a dataset with 1/N of their 90 days.")
        double a1Multiplier = 1;

        @Option(
                names = "--a2-multiplier",
                paramLabel = "N",
                description = "Submit N times as many A2 queries, for a dataset with 1/N of their 30 days.")
        double a2Multiplier = 1;

        MixOptions parseSteadyOptions(Mix mix) {
            Arguments.requireRange("--dashboard-rate", dashboardRate, 0, 20_000);
            Arguments.requireRange("--a1-multiplier", a1Multiplier, 1, 90);
            Arguments.requireRange("--a2-multiplier", a2Multiplier, 1, 30);
            Arguments.requirePositive("--analyst-period", analystPeriod.toMillis());
            return parseOptions(
                    mix,
                    dashboardRate,
                    analystPeriod,
                    requireNonNullElse(analystRampUp, analystPeriod),
                    Map.of(QueryKind.A1, a1Multiplier, QueryKind.A2, a2Multiplier));
        }
    }

    @Command(name = "saturation", description = "600 closed-loop clients.")
    static final class Saturation extends MixCommand {
        @Override
        public Integer call() throws IOException, InterruptedException {
            return runMix(parseOptions(Mix.SATURATION, 0, Duration.ZERO, Duration.ZERO, Map.of()));
        }
    }

    @Command(showDefaultValues = true, sortOptions = false)
    abstract static class SerialCommand implements Callable<Integer> {
        @Mixin
        BenchTarget target;

        @Option(
                names = "--warm-up-runs",
                paramLabel = "N",
                description = "Untimed runs of each query, whose answers are checked.")
        int warmUpCount = 1;

        @Option(names = "--runs", paramLabel = "N", description = "Timed runs of each query.")
        int runCount = 5;

        @Option(names = "--rows", paramLabel = "N", description = "The approximate size of an export.")
        long exportRowCount = 10_000_000;

        @Option(names = "--no-check", description = "Do not check answers.")
        boolean skipsChecks;

        SerialOptions parseOptions() {
            Arguments.requireRange("--warm-up-runs", warmUpCount, 0, Integer.MAX_VALUE);
            Arguments.requirePositive("--runs", runCount);
            Arguments.requirePositive("--rows", exportRowCount);
            return new SerialOptions(warmUpCount, runCount, target.seed, target.timeout, !skipsChecks);
        }
    }

    @Command(name = "single", description = "Each query alone, with fresh parameters for every run.")
    static final class Single extends SerialCommand {
        @Option(
                names = "--query",
                split = ",",
                paramLabel = "NAME",
                defaultValue = "D1,D2,D3,D4,A1,A2,A3,E1,E2",
                description = "Queries of the workload.")
        List<QueryKind> kinds;

        @Option(names = "--sql-file", paramLabel = "FILE", description = "Run this file's statements instead.")
        @Nullable
        Path sqlFile;

        @Option(names = "--copies", paramLabel = "N", description = "With --sql-file: concurrent copies in each run.")
        int copyCount = 1;

        @Override
        public Integer call() throws IOException, InterruptedException {
            SerialOptions options = parseOptions();
            Arguments.requireRange("--copies", copyCount, 1, sqlFile == null ? 1 : 1000);
            if (sqlFile == null) {
                return target.runBenchmark(benchmark -> benchmark.runSingleQueries(kinds, exportRowCount, options));
            }
            List<String> statements = StatementSplitter.splitScript(Files.readString(sqlFile));
            if (statements.isEmpty()) {
                throw Arguments.createError(sqlFile + " has no statement");
            }
            return target.runBenchmark(benchmark -> benchmark.runStatements(statements, copyCount, options));
        }
    }

    @Command(name = "export", description = "One export at a time.")
    static final class Export extends SerialCommand {
        @Option(names = "--query", paramLabel = "E1|E2", description = "E2 is sorted.")
        QueryKind kind = QueryKind.E1;

        @Option(
                names = "--client",
                paramLabel = "idle|slow|fast",
                description = "Idle and slow clients stop at SPOOLED.")
        ExportClient client = ExportClient.FAST;

        @Option(names = "--format", paramLabel = "arrow|json|csv", description = "The encoding of pages.")
        PageFormat format = PageFormat.ARROW;

        @Option(
                names = "--page-size",
                paramLabel = "N",
                description = "Default: 100000 for a fast client, otherwise 1000.")
        @Nullable
        Long pageSize;

        @Option(names = "--parallel", paramLabel = "N", description = "Fetches in flight.")
        int parallelism = 1;

        @Option(
                names = "--flight-url",
                paramLabel = "URL",
                description = "Read one Flight SQL stream instead of pages; --page-size then sets its batch size.")
        @Nullable
        URI flightUrl;

        @Override
        public Integer call() throws IOException, InterruptedException {
            if (!kind.isExport()) {
                throw Arguments.createError("--query must be E1 or E2, but is " + kind);
            }
            ReadPlan plan =
                    client.createPlan(format, requireNonNullElse(pageSize, client.getDefaultPageSize()), parallelism);
            Arguments.requirePositive("--page-size", plan.pageSize());
            Arguments.requireRange("--parallel", parallelism, 1, 1000);
            SerialOptions options = parseOptions();
            if (flightUrl != null) {
                if (client != ExportClient.FAST || format != PageFormat.ARROW || parallelism != 1) {
                    throw Arguments.createError("--flight-url excludes --client, --format and --parallel");
                }
                FlightExport export = new FlightExport(flightUrl, target.clientOptions.readSecurity(), pageSize);
                return target.runBenchmark(
                        benchmark -> benchmark.runFlightExport(kind, exportRowCount, export, options));
            }
            return target.runBenchmark(benchmark -> benchmark.runExport(kind, exportRowCount, plan, options));
        }
    }
}
