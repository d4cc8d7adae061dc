package dev.zaffre.cli;

import static java.util.Objects.requireNonNullElse;

import dev.zaffre.bench.Benchmark;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.Sales;
import dev.zaffre.bench.load.LiveOptions;
import dev.zaffre.bench.load.Mix;
import dev.zaffre.bench.load.MixOptions;
import dev.zaffre.bench.workload.ChangeKind;
import dev.zaffre.bench.workload.ChangeStatements;
import dev.zaffre.cli.common.Arguments;
import dev.zaffre.client.ZaffreClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "live",
        description = "The steady mix beside ad hoc queries, ingestion, product changes, corrections and erasures.")
final class LiveCommand extends BenchCommand.SteadyMixCommand {
    /** The default batch of a small dataset, whose own rate would give less than a row to each commit. */
    private static final int MIN_DEFAULT_BATCH_ROW_COUNT = 10;

    private static final int PRODUCTS_PER_CHANGED_PRODUCT = 1000;

    @Option(names = "--ad-hoc-rate", paramLabel = "X", description = "Ad hoc queries per second.")
    double adHocRate = 3;

    @Option(
            names = "--ad-hoc-check-interval",
            paramLabel = "N",
            description = "Check one answer in N of each ad hoc query; 0 checks none.")
    int adHocCheckInterval = 10;

    @Option(
            names = "--changes",
            split = ",",
            arity = "0..1",
            paramLabel = "KIND",
            defaultValue = "ingestion,product,correction,erasure",
            description = "The kinds of change; without a value, none.")
    Set<ChangeKind> kinds;

    @Option(
            names = "--writers",
            paramLabel = "N",
            description = "Ingesting clients, each of which commits once a second.")
    int writerCount = 40;

    @Option(
            names = "--ingestion-rate",
            paramLabel = "N",
            description =
                    "Sales per second of all writers. Default: a day's sales over 24 hours, and at least 10 for each writer.")
    @Nullable
    Integer ingestionRate;

    @Option(
            names = "--changed-products",
            paramLabel = "N",
            description = "The rows of a product change. Default: a thousandth of the table.")
    @Nullable
    Integer changedProductCount;

    @Option(
            names = "--keep-changes",
            description = "Do not restore the tables at the end. A later run then needs a new load.")
    boolean keepsChanges;

    @Option(
            names = "--remote-changes",
            description =
                    "Another client makes the changes. Requires --defer-checks; pass that client's report to 'check-report'.")
    boolean hasRemoteChanges;

    @Option(
            names = "--ad-hoc-token-file",
            paramLabel = "FILE",
            description = "The token of the ad hoc queries. Default: the client's.")
    @Nullable
    Path adHocTokenFile;

    @Option(
            names = "--writer-token-file",
            paramLabel = "FILE",
            description = "The token of the changes. Default: the client's.")
    @Nullable
    Path writerTokenFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        MixOptions options = parseSteadyOptions(Mix.LIVE);
        BenchTarget.Cluster cluster = target.resolveCluster();
        LiveOptions liveOptions = parseLiveOptions(cluster.dataset());
        try (ZaffreClient adHoc = target.createClient(cluster, adHocTokenFile);
                ZaffreClient writer = target.createClient(cluster, writerTokenFile)) {
            return target.runBenchmark(benchmark -> benchmark.runLiveMix(
                    options, liveOptions, new Benchmark.LiveUsers(adHoc, writer), hasRemoteChanges));
        }
    }

    private LiveOptions parseLiveOptions(DatasetSpec spec) {
        Arguments.requireRange("--ad-hoc-rate", adHocRate, 0, 1000);
        Arguments.requireRange("--ad-hoc-check-interval", adHocCheckInterval, 0, Integer.MAX_VALUE);
        Arguments.requireRange("--writers", writerCount, 1, 1000);
        if (spec.slice() != null) {
            throw Arguments.createError(
                    "The live mix needs all sales of its dates, but the dataset has the slice " + spec.slice());
        }
        if (hasRemoteChanges && !target.defersChecks) {
            throw Arguments.createError("--remote-changes requires --defer-checks");
        }
        double datasetRate = (double) spec.saleCount() / Sales.DAY_COUNT / Sales.SECONDS_PER_DAY;
        double rate = ingestionRate == null
                ? Math.max(datasetRate, (double) MIN_DEFAULT_BATCH_ROW_COUNT * writerCount)
                : ingestionRate;
        Arguments.requireRange("--ingestion-rate", rate, writerCount, ChangeStatements.MAX_SALE_COUNT * writerCount);
        int productCount = requireNonNullElse(
                changedProductCount,
                Math.clamp(spec.productCount() / PRODUCTS_PER_CHANGED_PRODUCT, 1, ChangeStatements.MAX_PRODUCT_COUNT));
        Arguments.requireRange(
                "--changed-products",
                productCount,
                1,
                Math.min(spec.productCount(), ChangeStatements.MAX_PRODUCT_COUNT));
        return new LiveOptions(
                adHocRate,
                checkInterval == 0 ? 0 : adHocCheckInterval,
                hasRemoteChanges ? Set.of() : kinds,
                writerCount,
                (int) Math.ceil(rate / writerCount),
                productCount,
                !keepsChanges);
    }
}
