package dev.zaffre.simulator;

import com.google.common.cache.CacheBuilder;
import com.google.common.math.LongMath;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.lookup.source.ChangeLog;
import dev.zaffre.lookup.source.StreamPosition;
import dev.zaffre.lookup.table.PartitionedKeys;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.lookup.table.RowTable;
import dev.zaffre.memory.MemoryContext;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The updates of one shard of a table, and their stream. An update adds one unit to the last column of an integer or short
 * decimal type other than the key, so an outdated row has a smaller value. Thread-safe.
 */
final class TableUpdates {
    static final int NO_COLUMN = -1;

    private static final int MAX_SUBSCRIBER_COUNT = 10_000;

    private final ServedTable table;
    private final int columnIndex;
    private final ChangeLog<Object> log = new ChangeLog<>();
    private final Map<Long, Long> incrementsBySlot = new ConcurrentHashMap<>();
    private final Map<Long, Long> sentCountsBySubscriber = CacheBuilder.newBuilder()
            .maximumSize(MAX_SUBSCRIBER_COUNT)
            .<Long, Long>build()
            .asMap();
    private final VectorBuilder keyBuilder;
    private final PartitionedKeys partitionedKeys = new PartitionedKeys();

    TableUpdates(ServedTable table, MemoryContext memory) {
        this.table = table;
        columnIndex = findUpdatedColumn(table);
        keyBuilder = new VectorBuilder(table.keyType(), memory);
    }

    /** Returns the index of the column that updates change, or {@link #NO_COLUMN}. */
    int getColumnIndex() {
        return columnIndex;
    }

    /** Returns false if this shard has no row with {@code key}, or the table has no column to change. */
    synchronized boolean updateRow(Object key) {
        keyBuilder.reset();
        JavaValues.append(keyBuilder, key);
        Vector keys = keyBuilder.build();
        partitionedKeys.loadKeys(keys, 1);
        int updatedCount = partitionedKeys.visitPartitions((partitionIndex, start, _) -> {
            long slot = table.partitions().get(partitionIndex).findSlot(partitionedKeys.getHash(start), keys, 0);
            if (columnIndex == NO_COLUMN || RowTable.getHeader(slot) == RowHeader.EMPTY) {
                return 0;
            }
            incrementsBySlot.merge(slot, 1L, Long::sum);
            log.appendKey(key);
            return 1;
        });
        return updatedCount > 0;
    }

    /** Returns a position that precedes no update that {@link #getCurrentValue} can still miss. */
    StreamPosition getPosition() {
        return log.getPosition();
    }

    /** The lock puts every update that a reader has seen before the end of the result. */
    synchronized ChangeLog.Suffix<Object> readChanges(@Nullable StreamPosition start) {
        return log.readSuffix(start);
    }

    /** Records that a subscriber gets the rows of the changes before {@code end}, and returns the previous such position. */
    synchronized long advanceSubscriber(long subscriberId, long end) {
        long previousEnd = sentCountsBySubscriber.getOrDefault(subscriberId, 0L);
        sentCountsBySubscriber.put(subscriberId, Math.max(previousEnd, end));
        return previousEnd;
    }

    /** Returns the value of the updated column in the row at {@code slot}. It stops at the maximum of its type. */
    long getCurrentValue(long slot, long loadedValue) {
        Long increment = incrementsBySlot.get(slot);
        return increment == null
                ? loadedValue
                : Math.min(
                        LongMath.saturatedAdd(loadedValue, increment),
                        getMaxValue(table.columns().get(columnIndex).type()));
    }

    private static long getMaxValue(Type type) {
        return switch (type.kind()) {
            case TINYINT -> Byte.MAX_VALUE;
            case SMALLINT -> Short.MAX_VALUE;
            case INTEGER -> Integer.MAX_VALUE;
            case DECIMAL -> LongMath.pow(10, type.precision()) - 1;
            default -> Long.MAX_VALUE;
        };
    }

    private static int findUpdatedColumn(ServedTable table) {
        for (int index = table.columns().size() - 1; index >= 0; index--) {
            Column column = table.columns().get(index);
            if (column.type().isExactNumeric()
                    && column.type().getLayout() == Layout.LONG
                    && !column.name().equals(table.schema().lookupKey())) {
                return index;
            }
        }
        return NO_COLUMN;
    }
}
