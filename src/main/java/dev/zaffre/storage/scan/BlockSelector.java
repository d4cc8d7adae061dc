package dev.zaffre.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.expression.Predicate;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expressions;
import dev.zaffre.storage.segment.BlockValues;
import dev.zaffre.storage.segment.Chunk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Removes the blocks of a split in whose {@link SummaryLoad summary} no value of a joined column passes the conditions on it. */
final class BlockSelector implements SplitFilter {
    /** With up to this fraction of its blocks left, a split is not worth computing its derived columns as a whole. */
    private static final double MAX_SPARSE_FRACTION = 0.25;

    private final int columnIndex;
    private final ScanColumn column;
    private final long summaryFamily;
    private final Expression condition;
    private final MemoryContext memory;
    private @Nullable Predicate predicate;

    private BlockSelector(int columnIndex, ScanColumn column, Expression condition, MemoryContext memory) {
        this.columnIndex = columnIndex;
        this.column = column;
        this.condition = condition;
        this.memory = memory;
        summaryFamily = SummaryLoad.getIdentity(column).family();
    }

    /** Returns a selector for each of {@code columns} that may have summaries, and that {@code conditions} compare with literals. */
    static List<BlockSelector> createAll(
            List<ScanCondition> conditions, List<ScanColumn> columns, DerivedStore store, MemoryContext memory) {
        Map<Integer, List<Expression>> conjunctsByColumn = new TreeMap<>();
        for (ScanCondition condition : conditions) {
            BitSet columnIndexes = Expressions.findColumns(condition.expression());
            if (columnIndexes.cardinality() == 1 && onlyCompares(condition.expression())) {
                conjunctsByColumn
                        .computeIfAbsent(columnIndexes.nextSetBit(0), _ -> new ArrayList<>())
                        .add(Expressions.remapColumns(condition.expression(), _ -> 0));
            }
        }
        List<BlockSelector> selectors = new ArrayList<>();
        conjunctsByColumn.forEach((index, conjuncts) -> {
            ScanColumn column = columns.get(index);
            ScanColumn input = column.derivation() == null
                    ? null
                    : columns.get(column.derivation().getFirstInputIndex());
            if (input != null && SummaryLoad.supportsColumn(column, input)) {
                selectors.add(new BlockSelector(
                        index, column, requireNonNull(Expressions.combineConjuncts(conjuncts)), memory));
                if (store.hasFamily(selectors.getLast().summaryFamily)) {
                    store.recordUse(selectors.getLast().summaryFamily);
                    store.recordUse(SummaryLoad.getIdentity(input).family());
                }
            }
        });
        return selectors;
    }

    @Override
    public boolean filterRows(SplitLoad load) {
        int blockCount = BlockValues.countBlocks(load.getSplit().getRowCount());
        if (blockCount == 1 || !load.getResources().derivedStore.hasFamily(summaryFamily)) {
            return true;
        }
        ColumnLoad summary = load.getSummary(columnIndex);
        if (!summary.prepareRows(true)) {
            return false;
        }
        Chunk chunk = summary.getChunk();
        if (chunk == null) {
            return true;
        }
        Predicate selection = predicate == null ? new Predicate(condition, memory) : predicate;
        predicate = selection;
        try (MemoryContext scratch = memory.createChild()) {
            BlockValues.Reader blocks =
                    new BlockValues.Reader(chunk, column.column().type(), summary.getDictionary(chunk), scratch);
            for (int block = 0; block < blockCount; block++) {
                Vector values = blocks.readBlock();
                if (values != null && selection.select(new Batch(blocks.getValueCount(), List.of(values))) == 0) {
                    load.getMask()
                            .removeRows(
                                    BlockValues.getRows(block, load.getSplit().getRowCount()));
                    load.getResources().metrics.skippedBlocks().increment();
                }
            }
        }
        if (load.getMask().getBlockFraction() <= MAX_SPARSE_FRACTION) {
            load.markSparse();
        }
        return true;
    }

    /** Such a condition raises no error, also for the values of rows that another condition excludes. */
    private static boolean onlyCompares(Expression expression) {
        if (!(expression instanceof Call call)) {
            return true;
        }
        boolean isTest = switch (call.function()) {
            case AND, OR, NOT, IN, IS_NULL, IS_NOT_NULL -> true;
            default -> call.function().isComparison();
        };
        return isTest && call.arguments().stream().allMatch(BlockSelector::onlyCompares);
    }
}
