package dev.zaffre.broadcast;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.join.image.SectionId;
import dev.zaffre.plan.ImageSpec.TableImage;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.transport.Empty;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds and distributes the images of a table version before it is published, so that no query waits for them. It covers
 * the keys and columns that this coordinator's queries have used recently. Thread-safe.
 */
final class ImagePreparer {

    private static final Logger LOGGER = LoggerFactory.getLogger(ImagePreparer.class);
    /** Covers the nightly change of a table that is not queried on weekends. */
    private static final Duration MAX_IDLE_TIME = Duration.ofDays(3);

    /** An image is no longer prepared once this many versions in a row were not used, since each change waits for it. */
    private static final int MAX_UNUSED_VERSION_COUNT = 3;

    /** A change of a larger table waits only for the columns that several queries have used. */
    static final long MAX_CHEAP_ROW_COUNT = 500_000;

    /** A starting worker loads the columns that were used within this time. */
    private static final Duration ACTIVE_TIME = Duration.ofSeconds(30);

    /** Every worker keeps a column that has been used this often, without a pause of {@link #RECURRENCE_TIME}. */
    static final int MIN_RECURRING_USE_COUNT = 10;

    private static final Duration RECURRENCE_TIME = Duration.ofMinutes(5);

    private static final int MAX_COLUMN_COUNT = 16_384;
    private static final Duration LIVENESS_INTERVAL = Duration.ofMillis(200);
    private static final Duration MIN_PREFETCH_TIMEOUT = Duration.ofSeconds(10);
    /** A throttled worker with one core loads an image at least this fast. */
    private static final long MIN_BYTES_PER_SECOND = 10 << 20;

    private record UsedColumn(String tableName, List<String> keyNames, String columnName) {}

    private record LastUse(
            String imageId, long timeNanos, int laterVersionCount, long recentUseCount, boolean isRepeated) {
        boolean isWithin(Duration time) {
            return System.nanoTime() - timeNanos < time.toNanos();
        }
    }

    private final BuildCluster cluster;
    private final Function<String, SharedImage> imagesById;
    private final Cache<UsedColumn, LastUse> usedColumns = CacheBuilder.newBuilder()
            .expireAfterWrite(MAX_IDLE_TIME)
            .maximumSize(MAX_COLUMN_COUNT)
            .build();

    ImagePreparer(BuildCluster cluster, Function<String, SharedImage> imagesById) {
        this.cluster = cluster;
        this.imagesById = imagesById;
    }

    void recordUse(TableImage spec, List<String> keyNames, String imageId) {
        long nowNanos = System.nanoTime();
        for (Column column : spec.columns()) {
            UsedColumn key = new UsedColumn(spec.tableName(), keyNames, column.name());
            LastUse last = usedColumns.getIfPresent(key);
            // The count is approximate, so concurrent uses may count as one.
            long count = last != null && last.isWithin(RECURRENCE_TIME) ? last.recentUseCount() + 1 : 1;
            usedColumns.put(key, new LastUse(imageId, nowNanos, 0, count, last != null));
        }
    }

    /** Returns the sections that queries are reading. */
    List<SectionDescriptor> listActiveSections() {
        return listSections(use -> use.isWithin(ACTIVE_TIME));
    }

    /** Returns the sections that queries keep reading, the most used first. */
    List<SectionDescriptor> listRecurringSections() {
        return listSections(use -> use.isWithin(RECURRENCE_TIME)
                && use.laterVersionCount() == 0
                && use.recentUseCount() >= MIN_RECURRING_USE_COUNT);
    }

    /** Queries read a key through the index, and seldom through its column. */
    private List<SectionDescriptor> listSections(Predicate<LastUse> isListed) {
        return usedColumns.asMap().entrySet().stream()
                .filter(entry -> isListed.test(entry.getValue()))
                .sorted(Comparator.comparingLong(entry -> -entry.getValue().recentUseCount()))
                .flatMap(entry -> {
                    UsedColumn column = entry.getKey();
                    String name = column.keyNames().contains(column.columnName())
                            ? SectionId.INDEX_NAME
                            : SectionId.getColumnSectionName(column.columnName());
                    return imagesById.apply(entry.getValue().imageId()).findSection(name).stream();
                })
                .distinct()
                .toList();
    }

    /** Blocks until the images are ready. It logs a failure, after which the first query builds what is missing. */
    void prepareVersion(TableSchema table, PlanRunner runner) {
        Map<List<String>, Set<String>> columnNamesByKey = usedColumns.asMap().keySet().stream()
                .filter(column -> column.tableName().equals(table.name()))
                .filter(column -> table.rowCount() <= MAX_CHEAP_ROW_COUNT || isRepeated(column))
                .filter(this::countVersion)
                .collect(Collectors.groupingBy(
                        UsedColumn::keyNames, Collectors.mapping(UsedColumn::columnName, Collectors.toSet())));
        for (Map.Entry<List<String>, Set<String>> image : columnNamesByKey.entrySet()) {
            try {
                prepareImage(table, image.getKey(), image.getValue(), runner);
            } catch (ZaffreException e) {
                LOGGER.warn(
                        "Cannot prepare the broadcast image of table {} by {}: {}",
                        table.name(),
                        image.getKey(),
                        e.getMessage());
                if (e.getCode() == ErrorCode.BUSY) {
                    // Each further image would delay the change by another timeout.
                    return;
                }
            }
        }
    }

    private boolean isRepeated(UsedColumn column) {
        LastUse use = usedColumns.getIfPresent(column);
        return use != null && use.isRepeated();
    }

    /** Counts a new version of the table of {@code column}, and returns whether the column is still considered in use. */
    private boolean countVersion(UsedColumn column) {
        return usedColumns
                        .asMap()
                        .computeIfPresent(
                                column,
                                (_, use) -> use.laterVersionCount() < MAX_UNUSED_VERSION_COUNT
                                        ? new LastUse(
                                                use.imageId(),
                                                use.timeNanos(),
                                                use.laterVersionCount() + 1,
                                                use.recentUseCount(),
                                                use.isRepeated())
                                        : null)
                != null;
    }

    private void prepareImage(TableSchema table, List<String> keyNames, Set<String> columnNames, PlanRunner runner) {
        List<Column> columns = table.columns().stream()
                .filter(column -> columnNames.contains(column.name()) && column.type() != null)
                .map(column -> new Column(column.name(), requireNonNull(column.type())))
                .toList();
        List<Integer> keys = keyNames.stream()
                .map(columns.stream().map(Column::name).toList()::indexOf)
                .toList();
        if (keys.contains(-1)) {
            return;
        }
        TableImage spec = new TableImage(0, table.name(), table.version(), table.rowCount(), columns, keys);
        String imageId = SectionId.createImageId(table.name(), table.version(), keyNames);
        SharedImage image = imagesById.apply(imageId);
        // The table may return to an earlier version, whose sections the workers have deleted.
        image.invalidateLocations();
        prefetchImage(Futures.getResult(image.resolve(new SharedImage.Request(spec, runner, true))));
    }

    /** Waits until each worker has the image, has failed to load it, or is no longer live. */
    private void prefetchImage(ImageDescriptor descriptor) {
        long size = descriptor.listSections().stream()
                .mapToLong(section -> section.id().size())
                .sum();
        Duration timeout = MIN_PREFETCH_TIMEOUT.plusSeconds(size / MIN_BYTES_PER_SECOND);
        Map<LiveWorker, CompletableFuture<Empty>> calls = Maps.toMap(
                cluster.liveWorkers().get(),
                worker -> cluster.transport()
                        .connect(worker.address())
                        .call(ImagePrefetcher.PREFETCH_IMAGE, descriptor, timeout));
        CompletableFuture<Boolean> end = Futures.whenAllEnd(calls.values()).handle((_, _) -> true);
        while (cluster.liveWorkers().get().stream().map(calls::get).anyMatch(call -> call != null && !call.isDone())) {
            end.copy()
                    .completeOnTimeout(false, LIVENESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
    }
}
