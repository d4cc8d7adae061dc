package dev.zaffre.broadcast.partition;

import dev.zaffre.broadcast.image.StagedTable;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;

/** The staged rows of one side of a partitioned join. */
final class JoinSide {
    private final boolean isBuild;
    private final List<Integer> columnIndexes;
    private final StagedTable table;
    private final List<ScratchVector> gatheredColumns;
    private final int[] rows;

    JoinSide(PlanNode.PartitionedJoin node, boolean isBuild, OperatorContext context) {
        this.isBuild = isBuild;
        columnIndexes = isBuild ? node.buildColumns() : node.probeColumns();
        List<Type> types =
                columnIndexes.stream().map(node.input().getOutputTypes()::get).toList();
        table = new StagedTable(
                types, context.getMemory(), context.getFragment().spillAccount());
        gatheredColumns = ScratchVector.createAll(types, context.getMemory());
        rows = new int[context.getBatchSize()];
    }

    StagedTable getTable() {
        return table;
    }

    /** Stages those rows of the join's input that belong to this side. */
    void addRows(Batch batch) {
        Buffer buildFlags = batch.columns().getLast().values();
        int count = 0;
        for (int row = 0; row < batch.rowCount(); row++) {
            rows[count] = row;
            count += (int) buildFlags.getLong(row) ^ (isBuild ? 0 : 1);
        }
        if (count == 0) {
            return;
        }
        List<Vector> columns = new ArrayList<>();
        for (int columnIndex : columnIndexes) {
            Vector column = batch.getColumn(columnIndex);
            columns.add(
                    count == batch.rowCount()
                            ? column
                            : gatheredColumns.get(columns.size()).gather(column, rows, count));
        }
        table.append(new Batch(count, columns));
    }
}
