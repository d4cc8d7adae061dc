package dev.zaffre.bench.workload;

import dev.zaffre.bench.data.Customers;
import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.DayRange;
import dev.zaffre.bench.data.Products;
import dev.zaffre.bench.data.Sales;
import dev.zaffre.bench.data.Slice;
import dev.zaffre.bench.data.Stores;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws query parameters within the days and the slice of a dataset. It is thread-safe; each client brings its own random generator. */
public final class QueryGenerator {
    private static final long MINIMUM_EXPORT_ROW_COUNT = 1_000_000;
    private static final long MAXIMUM_EXPORT_ROW_COUNT = 50_000_000;
    private static final double PRODUCT_MATCH_RATE = 0.99;
    private static final int NAME_FILTER_RADIX = 36;

    private final DatasetSpec spec;
    private final boolean hasCurrentDashboards;
    private final double exportRowsPerDay;
    private final int subcategoryDayCount;
    /** Starts at the first number with two digits. */
    private final AtomicLong nextNameFilter = new AtomicLong(NAME_FILTER_RADIX);

    public QueryGenerator(DatasetSpec spec) {
        this(spec, /* hasCurrentDashboards= */ false);
    }

    /** With {@code hasCurrentDashboards}, the range of every dashboard ends on the last date. */
    public QueryGenerator(DatasetSpec spec, boolean hasCurrentDashboards) {
        this.hasCurrentDashboards = hasCurrentDashboards;
        this.spec = spec;
        double matchedRowsPerDay = spec.saleCount() * PRODUCT_MATCH_RATE / Sales.DAY_COUNT;
        exportRowsPerDay = matchedRowsPerDay
                * Dataset.create(spec).sales().getSliceFilter().getSelectivity();
        // A slice keeps the days of the whole dataset's A3, so that it has a known fraction of that query's cost.
        subcategoryDayCount =
                Math.clamp((long) (MAXIMUM_EXPORT_ROW_COUNT / (matchedRowsPerDay / Products.SUBCATEGORY_COUNT)), 1, 30);
    }

    public WorkloadQuery drawQuery(QueryKind kind, RandomGenerator random) {
        return switch (kind) {
            case D1 -> drawRange(kind, random.nextInt(1, 8), random.nextInt(Stores.REGION_COUNT), random);
            case D2 ->
                drawRange(
                        kind,
                        random.nextInt(1, 8),
                        drawInSlice(
                                () -> random.nextInt(Products.CATEGORY_COUNT),
                                Slice.Key.CATEGORY,
                                category -> category),
                        random);
            case D3 -> drawRange(kind, 7, drawStoreId(random), random);
            case D4 -> drawRange(kind, 1, drawStoreId(random), random);
            case A1 -> drawRange(kind, 90, random.nextInt(Products.MINIMUM_COST, Products.MAXIMUM_COST), random);
            case A2 -> drawRange(kind, 30, random.nextInt(Customers.SEGMENT_COUNT), random);
            case A3 ->
                drawRange(
                        kind,
                        subcategoryDayCount,
                        drawInSlice(
                                () -> random.nextInt(Products.SUBCATEGORY_COUNT),
                                Slice.Key.CATEGORY,
                                Products::findCategory),
                        random);
            case E1, E2 ->
                drawExport(kind, drawLogUniform(MINIMUM_EXPORT_ROW_COUNT, MAXIMUM_EXPORT_ROW_COUNT, random), random);
        };
    }

    /** Draws A1 or A3 with a {@code product_name LIKE} filter that this generator has not used before. */
    public WorkloadQuery drawWithUniqueFilter(RandomGenerator random) {
        WorkloadQuery query = drawQuery(random.nextBoolean() ? QueryKind.A1 : QueryKind.A3, random);
        String characters = Long.toString(nextNameFilter.getAndIncrement(), NAME_FILTER_RADIX)
                .toUpperCase(Locale.ROOT);
        return new WorkloadQuery(
                query.kind(), query.firstDay(), query.dayCount(), query.parameter(), query.secondsPerDay(), characters);
    }

    /** Draws an export of about {@code rowCount} rows, or of the whole table if that is smaller. */
    public WorkloadQuery drawExport(QueryKind kind, long rowCount, RandomGenerator random) {
        double days = rowCount / exportRowsPerDay;
        DayRange range = drawDays(spec.getWholeDays(), Math.clamp(Math.round(days), 1, Sales.DAY_COUNT), random);
        int secondsPerDay = Math.clamp(Math.round(days * Sales.SECONDS_PER_DAY), 1, Sales.SECONDS_PER_DAY);
        return new WorkloadQuery(kind, range.start(), range.getDayCount(), 0, secondsPerDay, "");
    }

    /** Draws from [minimum, maximum), with the same probability for each order of magnitude. */
    public static long drawLogUniform(long minimum, long maximum, RandomGenerator random) {
        return (long) (minimum * Math.pow((double) maximum / minimum, random.nextDouble()));
    }

    private int drawStoreId(RandomGenerator random) {
        return Stores.selectStoreId(drawInSlice(random::nextDouble, Slice.Key.STORE, Stores::selectRank));
    }

    private <T> T drawInSlice(Supplier<T> distribution, Slice.Key key, ToIntFunction<T> sliceValue) {
        return Stream.generate(distribution)
                .filter(draw -> spec.hasSales(key, sliceValue.applyAsInt(draw)))
                .findFirst()
                .orElseThrow();
    }

    /** Only A1 and A2 read thin days, which have their groups. */
    private WorkloadQuery drawRange(QueryKind kind, int maxDayCount, int parameter, RandomGenerator random) {
        DayRange days = drawDays(
                kind == QueryKind.A1 || kind == QueryKind.A2 ? spec.getDays() : spec.getWholeDays(),
                maxDayCount,
                random);
        int firstDay = hasCurrentDashboards && kind.isDashboard() ? Sales.DAY_COUNT - days.getDayCount() : days.start();
        return new WorkloadQuery(kind, firstDay, days.getDayCount(), parameter, Sales.SECONDS_PER_DAY, "");
    }

    /** Draws a part of {@code days}. The age of its last date is log-uniform, which favors recent dates. */
    static DayRange drawDays(DayRange days, int maxDayCount, RandomGenerator random) {
        int dayCount = Math.min(maxDayCount, days.getDayCount());
        int end = days.end() + 1 - (int) drawLogUniform(1, days.getDayCount() - dayCount + 1L, random);
        return new DayRange(end - dayCount, end);
    }
}
