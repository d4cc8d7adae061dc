package dev.zaffre.cli;

import static java.util.Objects.requireNonNullElse;

import dev.zaffre.bench.data.DatasetGenerator;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.DayRange;
import dev.zaffre.bench.data.Preset;
import dev.zaffre.bench.data.RetailTable;
import dev.zaffre.bench.data.Sales;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.bench.data.Slice;
import dev.zaffre.cli.common.Arguments;
import dev.zaffre.common.Units;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "generate", description = "Write the retail dataset as Parquet.", showDefaultValues = true)
final class GenerateCommand implements Callable<Integer> {
    @Option(names = "--preset", paramLabel = "small|host|full", description = "Dataset size.")
    Preset preset = Preset.SMALL;

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "Gets one subdirectory per table.")
    Path outputDirectory;

    @Option(names = "--seed", paramLabel = "N", description = "The same seed gives the same files.")
    long seed = 1;

    @Option(names = "--shard", paramLabel = "I/N", description = "Write only part I of N, counted from 0.")
    Shard shard = Shard.WHOLE;

    @Option(
            names = "--last-days",
            paramLabel = "N",
            description = "The dataset has only the sales of its last N dates.")
    int lastDayCount = Sales.DAY_COUNT;

    @Option(
            names = "--whole-days",
            paramLabel = "N",
            description =
                    "The dates before the last N are thin: they have few sales, but every product with every channel, and every customer.")
    @Nullable
    Integer wholeDayCount;

    @Option(
            names = "--slice",
            paramLabel = "KEY:VALUES",
            description =
                    "The dataset has only the sales of some stores, products or customers, by rank, or of some categories:"
                            + " store:0,12 or, by remainder, product:150/300.")
    @Nullable
    Slice slice;

    @Option(
            names = "--dates",
            paramLabel = "FIRST..LAST",
            description = "Write only the dataset's sales of these dates.")
    @Nullable
    DayRange days;

    @Option(
            names = "--tables",
            split = ",",
            paramLabel = "NAME",
            defaultValue = "product,customer_profile,store,sales",
            description = "The tables to write.")
    Set<RetailTable> tables;

    @Option(names = "--sales-rows", paramLabel = "N", description = "Sales in all shards together.")
    @Nullable
    Long saleCount;

    @Option(names = "--product-rows", paramLabel = "N", description = "Products in all shards together.")
    @Nullable
    Integer productCount;

    @Option(names = "--customer-rows", paramLabel = "N", description = "Customers in all shards together.")
    @Nullable
    Integer customerCount;

    @Option(names = "--stripes", paramLabel = "N", description = "Spread each date of sales over at least N files.")
    @Nullable
    Integer stripeCount;

    @Option(names = "--threads", paramLabel = "N", description = "Files written at once.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Override
    public Integer call() throws IOException {
        Arguments.requirePositive("--threads", threadCount);
        Arguments.requireRange("--last-days", lastDayCount, 1, Sales.DAY_COUNT);
        Arguments.requirePositive("--whole-days", requireNonNullElse(wholeDayCount, 1));
        int thinDayCount = wholeDayCount == null ? 0 : Math.max(0, lastDayCount - wholeDayCount);
        DatasetSpec defaults = preset.createSpec(seed);
        DatasetSpec spec = new DatasetSpec(
                seed,
                requireNonNullElse(saleCount, defaults.saleCount()),
                requireNonNullElse(productCount, defaults.productCount()),
                requireNonNullElse(customerCount, defaults.customerCount()),
                Sales.DAY_COUNT - lastDayCount,
                slice,
                thinDayCount);
        DatasetGenerator generator = createGenerator(spec).withDays(requireNonNullElse(days, spec.getDays()));
        long startNanos = System.nanoTime();
        long byteCount = generator.generate(tables, outputDirectory, threadCount);
        System.out.printf(
                "Wrote %s to %s in %.1f s%n",
                Units.formatSize(byteCount), outputDirectory, (System.nanoTime() - startNanos) / 1e9);
        return ExitCode.OK;
    }

    private DatasetGenerator createGenerator(DatasetSpec spec) {
        if (stripeCount == null) {
            return new DatasetGenerator(spec, shard);
        }
        Arguments.requireRange("--stripes", stripeCount, 1, 1000);
        return new DatasetGenerator(spec, shard, stripeCount);
    }
}
