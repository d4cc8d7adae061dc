package dev.zaffre.bench.data;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * Writes one shard of a retail dataset as Parquet. The bytes depend only on the spec and the shard.
 *
 * <p>Each day of {@code sales} is cut into stripes. A file holds one stripe of each day of a period, and the files of a
 * period have consecutive names, so round-robin placement spreads every day over several workers. Row groups end at
 * day boundaries, so that statistics prune by date exactly.
 */
public final class DatasetGenerator {
    private static final int ROW_GROUP_ROW_COUNT = 65_536;
    private static final int ROW_GROUPS_PER_FILE = 10;
    private static final int MAXIMUM_DAYS_PER_ROW_GROUP = 16;
    /** An unsharded day has a multiple of this many stripes, which suits the default cluster of three workers. */
    private static final int STRIPE_COUNT_FACTOR = 3;

    private final Dataset dataset;
    private final Shard shard;
    private final int stripeFactor;

    public DatasetGenerator(DatasetSpec spec, Shard shard) {
        this(spec, shard, shard.count() == 1 ? STRIPE_COUNT_FACTOR : 1);
    }

    /** Cuts each day of the shard into a multiple of {@code stripeFactor} stripes. */
    public DatasetGenerator(DatasetSpec spec, Shard shard, int stripeFactor) {
        this(Dataset.create(spec), shard, stripeFactor);
    }

    public DatasetGenerator(DatasetSpec spec, DatasetRevision revision) {
        this(Dataset.create(spec, revision), Shard.WHOLE, STRIPE_COUNT_FACTOR);
    }

    private DatasetGenerator(Dataset dataset, Shard shard, int stripeFactor) {
        this.stripeFactor = stripeFactor;
        this.dataset = dataset;
        this.shard = shard;
    }

    /** Writes one subdirectory of {@code outputDirectory} for each table, and returns the bytes written. */
    public long generate(Path outputDirectory, int threadCount) throws IOException {
        return generate(EnumSet.allOf(RetailTable.class), outputDirectory, threadCount);
    }

    /** Writes only {@code tables}. */
    public long generate(Set<RetailTable> tables, Path outputDirectory, int threadCount) throws IOException {
        requireCompatibleDirectory(outputDirectory);
        List<GeneratedFile> files =
                tables.stream().flatMap(table -> planFiles(table).stream()).toList();
        List<TableDirectory> directories = tables.stream()
                .map(table -> new TableDirectory(outputDirectory, planFiles(table), shard))
                .toList();
        for (TableDirectory directory : directories) {
            directory.requireCompatibleFiles();
        }
        dataset.spec().write(Files.createDirectories(outputDirectory));
        for (TableDirectory directory : directories) {
            directory.recordShardCount();
        }
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            List<CompletableFuture<Long>> fileSizes = files.stream()
                    .map(file -> CompletableFuture.supplyAsync(() -> writeFile(file, outputDirectory), executor))
                    .toList();
            return fileSizes.stream().mapToLong(CompletableFuture::join).sum();
        }
    }

    /** Writes the sales of the revision's last append as one file. */
    public void generateLastAppend(Path outputDirectory) throws IOException {
        Sales sales = dataset.sales();
        new GeneratedFile(GeneratedTable.ofSales(sales), "append", List.of(sales.getLastAppend()), ROW_GROUP_ROW_COUNT)
                .write(outputDirectory);
    }

    /** Files of another dataset would mix with the new ones; other shards of the same dataset may share a directory. */
    private void requireCompatibleDirectory(Path outputDirectory) throws IOException {
        if (DatasetSpec.isRecordedIn(outputDirectory)
                && !DatasetSpec.read(outputDirectory).equals(dataset.spec())) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    outputDirectory + " holds a different dataset, " + DatasetSpec.read(outputDirectory)
                            + ". Delete it or choose another output directory.");
        }
    }

    private static long writeFile(GeneratedFile file, Path outputDirectory) {
        try {
            return file.write(outputDirectory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<GeneratedFile> planFiles(RetailTable table) {
        DatasetSpec spec = dataset.spec();
        return switch (table) {
            case PRODUCT -> planDimension(GeneratedTable.ofProducts(dataset.products()), spec.productCount());
            case CUSTOMER_PROFILE ->
                planDimension(GeneratedTable.ofCustomers(dataset.customers()), spec.customerCount());
            case STORE -> planDimension(GeneratedTable.ofStores(dataset.stores()), Stores.COUNT);
            case SALES -> planSales();
        };
    }

    private List<GeneratedFile> planDimension(GeneratedTable table, int rowCount) {
        RowRange rows = new RowRange(0, rowCount).slice(shard.index(), shard.count());
        int fileCount = (int) Math.max(1, Math.ceilDiv(rows.getRowCount(), ROW_GROUP_ROW_COUNT * ROW_GROUPS_PER_FILE));
        return IntStream.range(0, fileCount)
                .mapToObj(index -> new GeneratedFile(
                        table,
                        "part-%05d-%05d".formatted(shard.index(), index),
                        List.of(rows.slice(index, fileCount)),
                        ROW_GROUP_ROW_COUNT))
                .toList();
    }

    private List<GeneratedFile> planSales() {
        long rowsPerDay = Math.ceilDiv(dataset.spec().saleCount(), (long) Sales.DAY_COUNT * shard.count());
        int stripeCount = stripeFactor * (int) Math.ceilDiv(rowsPerDay, (long) ROW_GROUP_ROW_COUNT * stripeFactor);
        int daysPerRowGroup =
                Math.clamp(ROW_GROUP_ROW_COUNT / Math.ceilDiv(rowsPerDay, stripeCount), 1, MAXIMUM_DAYS_PER_ROW_GROUP);
        int daysPerFile = daysPerRowGroup * ROW_GROUPS_PER_FILE;
        GeneratedTable table = GeneratedTable.ofSales(dataset.sales());
        List<GeneratedFile> files = new ArrayList<>();
        for (int firstDay = 0; firstDay < Sales.DAY_COUNT; firstDay += daysPerFile) {
            for (int stripe = 0; stripe < stripeCount; stripe++) {
                List<RowRange> ranges = getStripes(firstDay, daysPerFile, stripe, stripeCount);
                String name = "%s-%05d-%03d".formatted(Sales.FIRST_DATE.plusDays(firstDay), shard.index(), stripe);
                int rowGroupRowCount = (int) Math.max(1, ranges.getFirst().getRowCount()) * daysPerRowGroup;
                files.add(new GeneratedFile(table, name, ranges, rowGroupRowCount));
            }
        }
        return files;
    }

    private List<RowRange> getStripes(int firstDay, int dayCount, int stripe, int stripeCount) {
        return IntStream.range(firstDay, Math.min(Sales.DAY_COUNT, firstDay + dayCount))
                .mapToObj(day -> dataset.sales()
                        .getRows(day, 1)
                        .slice(shard.index(), shard.count())
                        .slice(stripe, stripeCount))
                .toList();
    }
}
