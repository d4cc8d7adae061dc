package dev.zaffre.simulator;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.source.SimulatorProtocol.Shard;
import dev.zaffre.lookup.table.PartitionedKeys;
import dev.zaffre.lookup.table.RowBlock;
import dev.zaffre.lookup.table.RowFormat;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.lookup.table.RowTable;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.table.load.SourceTable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Loads one shard of a Parquet table, its row groups in parallel. Rows with a NULL key match nothing and are left out. */
final class TableLoader {
    private static final int CHUNK_ROW_COUNT = 8192;
    private static final int[] CHUNK_ROWS = IntStream.range(0, CHUNK_ROW_COUNT).toArray();
    /** Covers the uneven split of keys over partitions, so that tables rarely grow. */
    private static final double CAPACITY_MARGIN = 1.05;

    private final String tableName;
    private final SourceTable source;
    private final List<Column> columns;
    private final int keyIndex;
    private final Shard shard;
    private final MemoryContext memory;
    private final RowFormat format;

    /** Opens the table that {@code tableSpec}, {@code NAME:KEY_COLUMN}, names. */
    TableLoader(Path dataDirectory, String tableSpec, Shard shard, MemoryContext memory) {
        String[] names = tableSpec.split(":", 2);
        if (names.length < 2 || names[0].isEmpty() || names[1].isEmpty()) {
            throw createError("Invalid lookup table '" + tableSpec + "': expected NAME:KEY_COLUMN");
        }
        tableName = names[0];
        Path directory = dataDirectory.resolve(tableName);
        Path file = dataDirectory.resolve(tableName + ".parquet");
        if (!Files.isDirectory(directory) && !Files.isRegularFile(file)) {
            throw createError("Lookup table " + tableName + " has no directory " + directory + " and no file " + file);
        }
        this.shard = shard;
        this.memory = memory;
        source = SourceTable.open(tableName, Files.isDirectory(directory) ? directory : file);
        columns = source.getColumns();
        keyIndex = findKeyColumn(tableName, columns, names[1]);
        format = new RowFormat(columns.stream().map(Column::type).toList(), memory);
    }

    /** With {@code keepsKeys}, it also copies the keys of all shards, from which updates are drawn. */
    ServedTable loadTable(Executor executor, boolean keepsKeys) {
        Type keyType = columns.get(keyIndex).type();
        double partitionRowCount = (double) source.getRowCount() / shard.count() / PartitionedKeys.PARTITION_COUNT;
        int capacity = (int) (partitionRowCount * CAPACITY_MARGIN / RowTable.MAX_LOAD_FACTOR);
        List<RowTable> partitions = runInParallel(
                PartitionedKeys.PARTITION_COUNT,
                _ -> new RowTable(format, keyType.getLayout(), capacity, memory),
                executor);
        long rowCount =
                runInParallel(source.getSplitCount(), splitIndex -> loadSplit(splitIndex, partitions), executor)
                        .stream()
                        .mapToLong(Long::longValue)
                        .sum();
        // The files may have changed between two starts, and a version must never repeat.
        TableSchema schema = new TableSchema(
                tableName,
                UUID.randomUUID().toString(),
                source.computeSchema().columns(),
                rowCount,
                columns.get(keyIndex).name());
        return new ServedTable(schema, keyType, columns, format, partitions, keepsKeys ? loadKeys(executor) : null);
    }

    private @Nullable KeyDistribution loadKeys(Executor executor) {
        Map<Integer, Vector> keysByFirstRow = new HashMap<>();
        int rowCount = 0;
        for (VectorBuilder keys : runInParallel(source.getSplitCount(), this::copyKeys, executor)) {
            keysByFirstRow.put(rowCount, keys.build());
            rowCount = Math.addExact(rowCount, keys.getRowCount());
        }
        return rowCount == 0 ? null : new KeyDistribution(keysByFirstRow, rowCount);
    }

    private VectorBuilder copyKeys(int splitIndex) {
        try (MemoryContext splitMemory = memory.createChild()) {
            Batch split = source.readSplit(splitIndex, List.of(columns.get(keyIndex)), splitMemory);
            VectorBuilder keys = new VectorBuilder(columns.get(keyIndex).type(), memory);
            keys.appendRange(split.getColumn(0), 0, split.rowCount());
            return keys;
        }
    }

    /** Returns the number of rows that belong to the shard. */
    private long loadSplit(int splitIndex, List<RowTable> partitions) {
        try (MemoryContext splitMemory = memory.createChild()) {
            Batch split = source.readSplit(splitIndex, columns, splitMemory);
            RowBlock rows = new RowBlock(format, splitMemory);
            PartitionedKeys partitionedKeys = new PartitionedKeys();
            List<ScratchVector> shardColumns =
                    ScratchVector.createAll(columns.stream().map(Column::type).toList(), splitMemory);
            int[] shardRows = selectShardRows(split.getColumn(keyIndex), split.rowCount());
            for (int start = 0; start < shardRows.length; start += CHUNK_ROW_COUNT) {
                int[] chunkRows =
                        Arrays.copyOfRange(shardRows, start, Math.min(start + CHUNK_ROW_COUNT, shardRows.length));
                List<Vector> chunk = IntStream.range(0, columns.size())
                        .mapToObj(index ->
                                shardColumns.get(index).gather(split.getColumn(index), chunkRows, chunkRows.length))
                        .toList();
                encodeRows(new Batch(chunkRows.length, chunk), rows);
                Vector keys = chunk.get(keyIndex);
                partitionedKeys.loadKeys(keys, chunkRows.length);
                partitionedKeys.visitPartitions((partitionIndex, startPosition, endPosition) -> insertRows(
                        partitions.get(partitionIndex), partitionedKeys, startPosition, endPosition, keys, rows));
            }
            return shardRows.length;
        }
    }

    /** Returns the rows whose key belongs to the shard, so that no other row is encoded. */
    private int[] selectShardRows(Vector keys, int rowCount) {
        long[] hashes = new long[rowCount];
        PartitionedKeys.hashKeys(keys, rowCount, hashes);
        return IntStream.range(0, rowCount)
                .filter(row ->
                        PartitionedKeys.getShardIndex(hashes[row], shard.count()) == shard.index() && !keys.isNull(row))
                .toArray();
    }

    private void encodeRows(Batch chunk, RowBlock rows) {
        rows.reset(format, chunk.rowCount());
        for (int row = 0; row < chunk.rowCount(); row++) {
            rows.setHeader(row, RowHeader.FOUND);
        }
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            rows.encodeColumn(columnIndex, chunk.getColumn(columnIndex), CHUNK_ROWS, chunk.rowCount());
        }
    }

    private int insertRows(
            RowTable table, PartitionedKeys partitionedKeys, int start, int end, Vector keys, RowBlock rows) {
        synchronized (table) {
            table.locateKeys(partitionedKeys, start, end);
            for (int position = start; position < end; position++) {
                insertRow(table, partitionedKeys.getHash(position), keys, partitionedKeys.getRow(position), rows);
            }
        }
        return end - start;
    }

    private void insertRow(RowTable table, long hash, Vector keys, int row, RowBlock rows) {
        if (table.isFull()) {
            table.rebuild(2 * table.getCapacity(), table.getEntryCount());
        }
        long slot = table.findSlot(hash, keys, row);
        if (RowTable.getHeader(slot) != 0) {
            throw createError("Lookup table %s has the duplicate key %s = %s; its key must be unique"
                    .formatted(tableName, columns.get(keyIndex).name(), JavaValues.get(keys, row)));
        }
        table.addKey(slot, hash, keys, row);
        table.writeRow(slot, rows, row);
    }

    private static int findKeyColumn(String tableName, List<Column> columns, String keyName) {
        List<String> names = columns.stream().map(Column::name).toList();
        return IntStream.range(0, names.size())
                .filter(index -> names.contains(keyName)
                        ? names.get(index).equals(keyName)
                        : names.get(index).equalsIgnoreCase(keyName))
                .findFirst()
                .orElseThrow(() -> createError(
                        "Lookup table " + tableName + " has no key column " + keyName + "; its columns are " + names));
    }

    /** Returns, or throws the first failure, only when no task is running any more. */
    private static <T> List<T> runInParallel(int taskCount, IntFunction<T> task, Executor executor) {
        List<CompletableFuture<T>> results = IntStream.range(0, taskCount)
                .mapToObj(index -> CompletableFuture.supplyAsync(() -> task.apply(index), executor))
                .toList();
        return Futures.getResult(Futures.collectResults(results));
    }

    private static ZaffreException createError(String message) {
        return new ZaffreException(ErrorCode.INVALID_CONFIGURATION, message);
    }
}
