package dev.zaffre.lookup;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.expression.Predicate;
import dev.zaffre.lookup.table.LookupRows;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns an input batch and its looked-up rows into the output of a lookup join. */
final class JoinOutput {
    private final PlanNode.LookupJoin node;

    private final @Nullable Predicate residual;

    /** These count the input's columns, then the lookup columns. */
    private final List<Integer> residualIndexes;

    private final List<Integer> outputIndexes;
    private final List<ScratchVector> residualColumns;
    private final List<ScratchVector> outputColumns;
    private int[] matchedRows = new int[0];
    private int[] cacheColumnIndexes = new int[0];

    JoinOutput(PlanNode.LookupJoin node, MemoryContext memory) {
        this.node = node;
        List<Type> types = new ArrayList<>(node.input().getOutputTypes());
        outputIndexes = new ArrayList<>(node.probeOutputs());
        node.lookupOutputs().forEach(index -> outputIndexes.add(types.size() + index));
        node.lookupColumns().forEach(column -> types.add(column.type()));
        Expression condition = node.residual();
        residualIndexes = condition == null
                ? List.of()
                : Expressions.findColumns(condition).stream().boxed().toList();
        residual = condition == null
                ? null
                : new Predicate(Expressions.remapColumns(condition, residualIndexes::indexOf), memory);
        residualColumns =
                ScratchVector.createAll(residualIndexes.stream().map(types::get).toList(), memory);
        outputColumns = ScratchVector.createAll(node.getOutputTypes(), memory);
    }

    /** Returns the output, which aliases both arguments and is valid until the next call; absent if it has no rows. */
    @Nullable
    Batch joinRows(Batch input, ProbeResult result) {
        LookupRows rows = result.getRows();
        cacheColumnIndexes = result.getCache().getProjection().findColumnIndexes(node.lookupColumns());
        int rowCount = input.rowCount();
        boolean isInner = node.joinType() == JoinType.INNER;
        int matchCount = isInner || residual != null ? selectFoundRows(rows) : rowCount;
        if (residual != null && matchCount > 0) {
            int foundCount = matchCount;
            matchCount = applyResidual(residual, input, rows, foundCount);
            if (!isInner && matchCount < foundCount) {
                clearUnmatchedRows(rows, matchCount);
            }
        }
        int outputCount = isInner ? matchCount : rowCount;
        return outputCount == 0 ? null : readMatches(input, rows, outputCount, outputIndexes, outputColumns);
    }

    /** Returns {@code columnIndexes} of all rows if {@code count} is their number, or else of the matched rows. */
    private Batch readMatches(
            Batch input, LookupRows rows, int count, List<Integer> columnIndexes, List<ScratchVector> targets) {
        boolean readsAll = count == input.rowCount();
        List<Vector> columns = new ArrayList<>(columnIndexes.size());
        for (int index : columnIndexes) {
            ScratchVector target = targets.get(columns.size());
            if (index < input.columns().size()) {
                columns.add(
                        readsAll ? input.getColumn(index) : target.gather(input.getColumn(index), matchedRows, count));
            } else {
                int cacheIndex = cacheColumnIndexes[index - input.columns().size()];
                columns.add(
                        readsAll ? rows.decodeColumn(cacheIndex, target) : rows.decodeSelection(cacheIndex, target));
            }
        }
        return new Batch(count, columns, input.sourceId());
    }

    private int selectFoundRows(LookupRows rows) {
        if (matchedRows.length < rows.getRowCount()) {
            matchedRows = new int[rows.getRowCount()];
        }
        return rows.selectFoundRows(matchedRows);
    }

    /** Narrows the matched rows. The residual sees found rows alone, so it raises no error for the others. */
    private int applyResidual(Predicate predicate, Batch input, LookupRows rows, int foundCount) {
        int count = predicate.select(readMatches(input, rows, foundCount, residualIndexes, residualColumns));
        int[] selectedIndexes = predicate.getRows();
        for (int index = 0; index < count; index++) {
            matchedRows[index] = matchedRows[selectedIndexes[index]];
        }
        rows.selectRows(matchedRows, count);
        return count;
    }

    private void clearUnmatchedRows(LookupRows rows, int matchCount) {
        int matchIndex = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (matchIndex < matchCount && matchedRows[matchIndex] == row) {
                matchIndex++;
            } else {
                rows.clearRow(row);
            }
        }
    }
}
