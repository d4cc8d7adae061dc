package dev.zaffre.bench.data;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Units;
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
 * day boundaries, so that statistics prune by date exactly. A slice and a dataset with thin days, whose days differ in size, and one with large days
 * have files of one day.
 */
public final class DatasetGenerator {
    private static final int ROW_GROUP_ROW_COUNT = 65_536;
    private static final int ROW_GROUPS_PER_FILE = 10;
    private static final int DAILY_FILE_ROW_COUNT = 15 * ROW_GROUP_ROW_COUNT;
    private static final int MAXIMUM_DAYS_PER_ROW_GROUP = 16;
    private static final int MINIMUM_BYTES_PER_SALE = 20;
    /** An unsharded day has a multiple of this many stripes, which suits the default cluster of three workers. */
    private static final int STRIPE_COUNT_FACTOR = 3;

    private final Dataset dataset;
    private final Shard shard;
    private final int stripeFactor;
    private final DayRange days;
    private final GeneratedTable salesTable;

    public DatasetGenerator(DatasetSpec spec, Shard shard) {
        this(spec, shard, shard.count() == 1 ? STRIPE_COUNT_FACTOR : 1);
    }

    /** Cuts each day of the shard into a multiple of {@code stripeFactor} stripes. */
    public DatasetGenerator(DatasetSpec spec, Shard shard, int stripeFactor) {
        this(Dataset.create(spec), shard, stripeFactor, spec.getDays());
    }

    public DatasetGenerator(DatasetSpec spec, DatasetRevision revision) {
        this(Dataset.create(spec, revision), Shard.WHOLE, STRIPE_COUNT_FACTOR, spec.getDays());
    }

    private DatasetGenerator(Dataset dataset, Shard shard, int stripeFactor, DayRange days) {
        this.stripeFactor = stripeFactor;
        this.dataset = dataset;
        this.shard = shard;
        this.days = days;
        salesTable = GeneratedTable.ofSales(dataset.sales());
    }

    /** Returns a generator that writes only the sales of {@code newDays}, so that a large dataset can be loaded in parts. */
    public DatasetGenerator withDays(DayRange newDays) {
        if (newDays.start() < days.start() || newDays.end() > days.end() || newDays.getDayCount() < 1) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "The dates " + newDays + " must be an ascending range within " + days);
        }
        return new DatasetGenerator(dataset, shard, stripeFactor, newDays);
    }

    /** Writes one subdirectory of {@code outputDirectory} for each table, and returns the bytes written. */
    public long generate(Path outputDirectory, int threadCount) throws IOException {
        return generate(EnumSet.allOf(RetailTable.class), outputDirectory, threadCount);
    }

    /** Writes only {@code tables}. */
    public long generate(Set<RetailTable> tables, Path outputDirectory, int threadCount) throws IOException {
        requireCompatibleDirectory(outputDirectory);
        if (tables.contains(RetailTable.SALES)) {
            requireDiskSize(outputDirectory);
        }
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
        new GeneratedFile(
                        GeneratedTable.ofSales(sales),
                        "append",
                        List.of(sales.getLastAppend()),
                        sales.getSliceFilter(),
                        ROW_GROUP_ROW_COUNT)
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

    /** Refuses sales that cannot fit, as all of the preset {@code full}, before they fill the disk. */
    private void requireDiskSize(Path outputDirectory) throws IOException {
        double rowCount = dataset.sales().countRows(days)
                * dataset.sales().getSliceFilter().getSelectivity()
                / shard.count();
        long diskBytes =
                Files.getFileStore(Files.createDirectories(outputDirectory)).getTotalSpace();
        if (rowCount * MINIMUM_BYTES_PER_SALE > diskBytes) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "%,d sales do not fit on the disk of %s, which has %s. Use --last-days, --slice, --dates or --shard."
                            .formatted((long) rowCount, outputDirectory, Units.formatSize(diskBytes)));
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
        boolean hasLargeDays = rowsPerDay >= (long) ROW_GROUP_ROW_COUNT * ROW_GROUPS_PER_FILE * stripeFactor;
        return hasLargeDays || dataset.spec().slice() != null || dataset.spec().thinDayCount() > 0
                ? planDailyFiles()
                : planPeriodFiles(rowsPerDay);
    }

    private List<GeneratedFile> planDailyFiles() {
        long wholeRowCount = Math.ceilDiv(dataset.spec().saleCount(), Sales.DAY_COUNT);
        List<GeneratedFile> files = new ArrayList<>();
        for (int day = days.start(); day < days.end(); day++) {
            long rowCount = day < dataset.spec().getWholeDays().start()
                    ? dataset.sales().getRows(day).getRowCount()
                    : wholeRowCount;
            double rowsPerStripe = Math.ceilDiv(rowCount, shard.count())
                    * dataset.sales().getSliceFilter().getSelectivity()
                    / stripeFactor;
            int stripeCount = stripeFactor * (int) Math.max(1, Math.ceil(rowsPerStripe / DAILY_FILE_ROW_COUNT));
            for (int stripe = 0; stripe < stripeCount; stripe++) {
                files.add(createSalesFile(day, stripe, getStripes(day, 1, stripe, stripeCount), ROW_GROUP_ROW_COUNT));
            }
        }
        return files;
    }

    private List<GeneratedFile> planPeriodFiles(long rowsPerDay) {
        int stripeCount = stripeFactor * (int) Math.ceilDiv(rowsPerDay, (long) ROW_GROUP_ROW_COUNT * stripeFactor);
        int daysPerRowGroup =
                Math.clamp(ROW_GROUP_ROW_COUNT / Math.ceilDiv(rowsPerDay, stripeCount), 1, MAXIMUM_DAYS_PER_ROW_GROUP);
        int daysPerFile = daysPerRowGroup * ROW_GROUPS_PER_FILE;
        List<GeneratedFile> files = new ArrayList<>();
        for (int firstDay = days.start(); firstDay < days.end(); firstDay += daysPerFile) {
            for (int stripe = 0; stripe < stripeCount; stripe++) {
                List<RowRange> ranges = getStripes(firstDay, daysPerFile, stripe, stripeCount);
                int rowGroupRowCount = (int) Math.max(1, ranges.getFirst().getRowCount()) * daysPerRowGroup;
                files.add(createSalesFile(firstDay, stripe, ranges, rowGroupRowCount));
            }
        }
        return files;
    }

    private GeneratedFile createSalesFile(int firstDay, int stripe, List<RowRange> ranges, int rowGroupRowCount) {
        String name = "%s-%05d-%03d".formatted(Sales.FIRST_DATE.plusDays(firstDay), shard.index(), stripe);
        return new GeneratedFile(salesTable, name, ranges, dataset.sales().getSliceFilter(), rowGroupRowCount);
    }

    private List<RowRange> getStripes(int firstDay, int dayCount, int stripe, int stripeCount) {
        return IntStream.range(firstDay, Math.min(days.end(), firstDay + dayCount))
                .mapToObj(day -> dataset.sales()
                        .getRows(day)
                        .slice(shard.index(), shard.count())
                        .slice(stripe, stripeCount))
                .toList();
    }
}
