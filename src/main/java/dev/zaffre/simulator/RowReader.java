package dev.zaffre.simulator;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchDecoder;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.source.LookupResult;
import dev.zaffre.lookup.source.SimulatorProtocol;
import dev.zaffre.lookup.table.PartitionedKeys;
import dev.zaffre.lookup.table.RowBlock;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.lookup.table.RowTable;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** Answers lookups in one table, with the scratch memory of one thread. */
final class RowReader {
    /** Once a response has this many string bytes, its remaining keys are left unprocessed. */
    private static final int MAX_STRING_BYTES = 4 << 20;

    /** The keys of a barrier include those of the overlapping ones, whose rows are not read again. */
    static final int MAX_ROW_COUNT = 16 * SimulatorProtocol.MAX_KEY_COUNT;

    private final ServedTable table;
    private final TableUpdates updates;
    private final BatchDecoder keyDecoder;
    private final BatchEncoder encoder;
    private final PartitionedKeys partitionedKeys = new PartitionedKeys();
    private final RowBlock rows;
    private final List<ScratchVector> columns;
    private final Buffer statuses;
    private final long[] slotsByRow = new long[MAX_ROW_COUNT];

    RowReader(ServedTable table, TableUpdates updates, MemoryContext memory) {
        this.updates = updates;
        this.table = table;
        keyDecoder = new BatchDecoder(List.of(table.keyType()), memory);
        encoder = new BatchEncoder(memory);
        rows = new RowBlock(table.format(), memory);
        columns = ScratchVector.createAll(
                table.columns().stream().map(Column::type).toList(), memory);
        statuses = memory.allocate((long) Long.BYTES * MAX_ROW_COUNT);
    }

    /** Reads the rows of at most {@code maxKeyCount} of the keys in {@code keyFrame}, and returns how many it read. */
    int readRows(Buffer keyFrame, int maxKeyCount) {
        return readRows(keyDecoder.decode(keyFrame), 0, maxKeyCount);
    }

    /** Reads the rows of at most {@code maxKeyCount} keys from {@code firstRow} on, and returns how many it read. */
    int readRows(Batch batch, int firstRow, int maxKeyCount) {
        Vector keys = batch.getColumn(0);
        if (keys.nulls() != null) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST, "A lookup in " + table.schema().name() + " has a NULL key");
        }
        rows.reset(table.format(), batch.rowCount());
        for (int row = 0; row < batch.rowCount(); row++) {
            statuses.setLong(row, LookupResult.UNPROCESSED);
        }
        Vector readKeys = keys.slice(firstRow, maxKeyCount);
        partitionedKeys.loadKeys(readKeys, maxKeyCount);
        return partitionedKeys.visitPartitions((partitionIndex, start, end) ->
                readPartition(table.partitions().get(partitionIndex), readKeys, firstRow, start, end));
    }

    /** Returns the frame of the last {@link #readRows}, after {@code leadingColumns}. */
    ByteBuf encodeResponse(List<Vector> leadingColumns, int[] columnIndexes) {
        List<Vector> vectors = new ArrayList<>(leadingColumns);
        for (int columnIndex : columnIndexes) {
            vectors.add(rows.decodeColumn(columnIndex, columns.get(columnIndex)));
            if (columnIndex == updates.getColumnIndex()) {
                applyUpdates(vectors.getLast());
            }
        }
        vectors.add(new Vector(Type.INTEGER, statuses, null, null));
        return SimulatorProtocol.encodeFrame(encoder, new Batch(rows.getRowCount(), vectors));
    }

    private void applyUpdates(Vector column) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (!column.isNull(row)) {
                column.values().setLong(row, updates.getCurrentValue(slotsByRow[row], column.getLong(row)));
            }
        }
    }

    private int readPartition(RowTable partition, Vector keys, int firstRow, int start, int end) {
        partition.locateKeys(partitionedKeys, start, end);
        int position = start;
        for (; position < end && rows.getHeap().getByteCount() < MAX_STRING_BYTES; position++) {
            int row = firstRow + partitionedKeys.getRow(position);
            long slot = partition.getLocatedSlot(partitionedKeys, position, keys);
            boolean isFound = RowTable.getHeader(slot) != RowHeader.EMPTY;
            if (isFound) {
                partition.readRow(slot, rows, row);
                slotsByRow[row] = slot;
            }
            statuses.setLong(row, isFound ? LookupResult.FOUND : LookupResult.ABSENT);
        }
        return position - start;
    }
}
