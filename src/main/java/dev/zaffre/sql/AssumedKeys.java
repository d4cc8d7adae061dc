package dev.zaffre.sql;

import com.google.common.collect.Iterables;
import dev.zaffre.columnar.Column;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.ImageSpec.TableImage;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.ScanScopes;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.logical.ColumnRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The keys that one planning run takes to be unique because the statistics of their table say so, although no image has shown
 * it yet. So the first query gets the plan of all later ones. Its images verify the keys before it runs; journal/unique-keys.md.
 */
final class AssumedKeys {
    /** Allows for NULLs, and for the error of the estimate. */
    private static final double MIN_DISTINCT_FRACTION = 0.9;

    private record Key(TableSchema table, List<String> columnNames) {}

    private final long maxRowCount;
    private final List<Key> keys = new ArrayList<>();

    /** Assumes keys only of tables with up to {@code maxRowCount} rows, because verifying one builds its index. */
    AssumedKeys(long maxRowCount) {
        this.maxRowCount = maxRowCount;
    }

    /** Returns whether it has added the assumption that {@code columnNames} are a unique key. */
    boolean tryAssume(TableSchema table, List<String> columnNames) {
        boolean isAssumed = table.rowCount() <= maxRowCount
                && !ScanScopes.isScope(table.version())
                && table.columns().stream()
                        .anyMatch(column -> columnNames.contains(column.name()) && seemsUnique(table, column));
        return isAssumed && keys.add(new Key(table, columnNames));
    }

    static boolean seemsUnique(TableSchema table, TableSchema.TableColumn column) {
        return column.distinctCount() > MIN_DISTINCT_FRACTION * table.rowCount();
    }

    boolean isEmpty() {
        return keys.isEmpty();
    }

    /** Returns {@code plan} with an image that verifies each key: the one that the plan has anyway, or else one of the key alone. */
    QueryPlan addChecks(QueryPlan plan) {
        if (keys.isEmpty()) {
            return plan;
        }
        List<ImageSpec> images = new ArrayList<>(plan.images());
        int nextId = findMaxImageId(plan) + 1;
        for (Key key : keys) {
            int index = Iterables.indexOf(
                    images,
                    image -> image instanceof TableImage table
                            && table.tableName().equals(key.table.name())
                            && table.tableVersion().equals(key.table.version())
                            && table.listKeyNames().equals(key.columnNames));
            if (index >= 0 && images.get(index) instanceof TableImage table) {
                images.set(index, createCheck(table.id(), key.table, table.columns(), table.keys()));
            } else {
                List<Column> columns = key.columnNames.stream()
                        .flatMap(name -> key.table.columns().stream()
                                .filter(column -> column.name().equals(name)))
                        .map(column -> ColumnRegistry.describe(key.table, column))
                        .toList();
                images.add(createCheck(
                        nextId++,
                        key.table,
                        columns,
                        IntStream.range(0, columns.size()).boxed().toList()));
            }
        }
        return plan.withParts(List.copyOf(images), plan.fragments());
    }

    private static TableImage createCheck(int id, TableSchema table, List<Column> columns, List<Integer> keyIndexes) {
        return new TableImage(
                id,
                table.name(),
                table.version(),
                table.rowCount(),
                columns,
                keyIndexes,
                /* requiresUniqueKeys= */ true);
    }

    private static int findMaxImageId(QueryPlan plan) {
        return plan.images().stream()
                .mapToInt(image -> Math.max(
                        image.id(), image instanceof ImageSpec.QueryImage query ? findMaxImageId(query.plan()) : -1))
                .max()
                .orElse(-1);
    }
}
