package dev.zaffre.broadcast;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.zaffre.plan.ImageSpec.TableImage;
import java.time.Duration;
import java.util.List;

/** The keys and columns of the shared images that a coordinator's queries have used recently. Thread-safe. */
final class ImageUsage {
    /** Covers a nightly change of a table that is queried on working days. */
    private static final Duration MAX_IDLE_TIME = Duration.ofDays(3);

    private static final int MAX_COLUMN_COUNT = 16_384;

    record UsedColumn(String tableName, List<String> keyNames, String columnName) {}

    private final Cache<UsedColumn, Boolean> columns = CacheBuilder.newBuilder()
            .expireAfterWrite(MAX_IDLE_TIME)
            .maximumSize(MAX_COLUMN_COUNT)
            .build();

    void recordUse(TableImage spec, List<String> keyNames) {
        spec.columns().forEach(column -> columns.put(new UsedColumn(spec.tableName(), keyNames, column.name()), true));
    }

    List<UsedColumn> listColumns(String tableName) {
        return columns.asMap().keySet().stream()
                .filter(column -> column.tableName().equals(tableName))
                .toList();
    }
}
