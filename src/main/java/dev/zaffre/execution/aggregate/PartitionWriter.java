package dev.zaffre.execution.aggregate;

import dev.zaffre.execution.rows.RowCursor;
import dev.zaffre.execution.spill.SpillFile;
import dev.zaffre.execution.spill.SpillRun;
import java.util.List;
import java.util.stream.Stream;

/** Appends the groups of one table to hash partitions, piecewise. */
final class PartitionWriter {
    private static final int PARTITION_BITS = 5;

    private final GroupTable table;
    private final List<SpillRun> partitions;
    private final SpillFile file;
    private int partitionIndex;
    private RowCursor cursor;

    PartitionWriter(GroupTable table, List<SpillRun> partitions, SpillFile file) {
        this.table = table;
        this.partitions = partitions;
        this.file = file;
        cursor = table.createPartitionCursor(0, PARTITION_BITS);
    }

    static List<SpillRun> createPartitions() {
        return Stream.generate(SpillRun::new).limit(1 << PARTITION_BITS).toList();
    }

    /** Writes at most one frame. After the last, it closes the table and returns true. */
    boolean advance() {
        while (!cursor.hasRemaining()) {
            if (++partitionIndex == partitions.size()) {
                table.close();
                return true;
            }
            cursor = table.createPartitionCursor(partitionIndex, PARTITION_BITS);
        }
        file.writeNextFrame(cursor, partitions.get(partitionIndex));
        return false;
    }
}
