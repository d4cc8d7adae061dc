package dev.zaffre.cli;

import dev.zaffre.bench.Benchmark;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.report.Report;
import dev.zaffre.bench.report.ReportFormatter;
import dev.zaffre.cli.cluster.ClusterState;
import dev.zaffre.cli.common.Arguments;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.Certificates;
import dev.zaffre.common.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that all benchmarks share: the cluster, its dataset and the report. */
final class BenchTarget {
    @Option(
            names = "--state-dir",
            paramLabel = "DIR",
            description = "A local cluster; replaces --url, --data and --node-url.")
    @Nullable
    Path stateDirectory;

    @Option(names = "--url", split = ",", paramLabel = "URL", description = "Coordinator URLs.")
    List<URI> coordinatorUrls = new ArrayList<>();

    @Option(names = "--data", paramLabel = "DIR", description = "The output of 'generate', or any one shard of it.")
    @Nullable
    Path dataDirectory;

    @Option(
            names = "--node-url",
            split = ",",
            paramLabel = "URL",
            description = "Nodes whose metrics the report covers.")
    List<URI> nodeUrls = new ArrayList<>();

    @Option(names = "--seed", paramLabel = "N", description = "Seed of the query parameters.")
    long seed = 1;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "120s",
            description = "A dashboard query, or one that runs alone, fails after this long.")
    Duration timeout;

    @Option(names = "--json", paramLabel = "FILE", description = "Also write the report as JSON.")
    @Nullable
    Path jsonFile;

    @Mixin
    ClientOptions clientOptions;

    @Option(
            names = "--defer-checks",
            description = "Store the sampled answers in the --json report, for 'check-report'.")
    boolean defersChecks;

    interface BenchmarkRun {
        Report run(Benchmark benchmark) throws InterruptedException;
    }

    /** The addresses and the dataset of the cluster that the options name. */
    record Cluster(List<URI> coordinatorUrls, DatasetSpec dataset, Map<String, URI> urlsByNode) {}

    /** Runs a benchmark, prints its report, and returns the exit code. */
    int runBenchmark(BenchmarkRun run) throws IOException, InterruptedException {
        if (defersChecks && jsonFile == null) {
            throw Arguments.createError("--defer-checks requires --json");
        }
        Cluster cluster = resolveCluster();
        try (ZaffreClient client = createClient(cluster)) {
            Report report = run.run(new Benchmark(client, cluster.dataset(), cluster.urlsByNode(), defersChecks));
            System.out.print(ReportFormatter.formatReport(report));
            writeJson(jsonFile, report);
            return report.isSuccessful() ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    /** Also makes the requests for the nodes' metrics trust the cluster's CA. */
    ZaffreClient createClient(Cluster cluster) throws IOException {
        return createClient(cluster, null);
    }

    /** The token of {@code tokenFile}, unless that is null, replaces the client's. */
    ZaffreClient createClient(Cluster cluster, @Nullable Path tokenFile) throws IOException {
        clientOptions.caFile = resolveCaFile();
        HttpsURLConnection.setDefaultSSLSocketFactory(
                Certificates.createClientContext(clientOptions.caFile).getSocketFactory());
        return new ZaffreClient(
                cluster.coordinatorUrls(),
                clientOptions.readSecurity(tokenFile == null ? clientOptions.tokenFile : tokenFile));
    }

    @Nullable
    Path resolveCaFile() throws IOException {
        return clientOptions.caFile == null && stateDirectory != null
                ? ClusterState.read(stateDirectory).options().getCaFile()
                : clientOptions.caFile;
    }

    Cluster resolveCluster() throws IOException {
        if (stateDirectory != null) {
            ClusterState cluster = ClusterState.readRunningCluster(stateDirectory);
            return new Cluster(
                    cluster.getCoordinatorUrls(),
                    DatasetSpec.read(Path.of(cluster.options().dataDirectory())),
                    cluster.getUrlsByNode());
        }
        if (coordinatorUrls.isEmpty() || dataDirectory == null) {
            throw Arguments.createError("Specify either --state-dir, or --url and --data");
        }
        Map<String, URI> urlsByNode = new HashMap<>();
        nodeUrls.forEach(url -> urlsByNode.put(url.toString(), url));
        return new Cluster(coordinatorUrls, DatasetSpec.read(dataDirectory), urlsByNode);
    }

    static void writeJson(@Nullable Path file, Object report) throws IOException {
        if (file != null) {
            Json.TEXT.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), report);
        }
    }
}
