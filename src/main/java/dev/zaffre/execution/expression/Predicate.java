package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expressions;
import java.util.ArrayList;
import java.util.List;

/**
 * Selects the rows for which a condition is TRUE. Each conjunct sees only the rows that passed the earlier ones, so it
 * raises no error for other rows. The rules of {@link Evaluator} apply.
 */
public final class Predicate {
    private final List<Selector> selectors = new ArrayList<>();
    private final MemoryContext memory;
    private int[] rows = new int[0];

    public Predicate(Expression condition, MemoryContext memory) {
        this.memory = memory;
        memory.reserveHeap(ExpressionCost.estimateHeapBytes(List.of(condition)));
        EvaluatorFactory factory = new EvaluatorFactory(memory);
        for (Expression conjunct : Expressions.splitConjuncts(condition)) {
            LongRange range = LongRange.fromComparison(conjunct);
            if (range != null && range.operand() instanceof ColumnReference column) {
                addRange(new RangeSelector(column.index(), range));
            } else {
                selectors.add(new ConditionSelector(factory.createSubsetEvaluator(conjunct)));
            }
        }
    }

    /** Returns the number of selected rows, whose ascending indexes are then at the start of {@link #getRows}. */
    public int select(Batch batch) {
        int count = batch.rowCount();
        rows = RowIndexes.ensureCapacity(rows, count, memory);
        for (int index = 0; index < selectors.size() && count > 0; index++) {
            count = selectors.get(index).select(batch, rows, count);
        }
        return count;
    }

    /** Returns the array that the last call of {@link #select} filled. The caller may overwrite it. */
    public int[] getRows() {
        return rows;
    }

    /** Merges consecutive bounds on one column, as BETWEEN has, into one pass. */
    private void addRange(RangeSelector selector) {
        if (!selectors.isEmpty()
                && selectors.getLast() instanceof RangeSelector previous
                && previous.columnIndex() == selector.columnIndex()
                && !previous.range().negated()
                && !selector.range().negated()) {
            selectors.set(
                    selectors.size() - 1,
                    new RangeSelector(selector.columnIndex(), previous.range().intersect(selector.range())));
        } else {
            selectors.add(selector);
        }
    }

    private interface Selector {
        /** Narrows the first {@code count} of {@code rows}, which are uninitialized if that is the whole batch. */
        int select(Batch batch, int[] rows, int count);
    }

    private record RangeSelector(int columnIndex, LongRange range) implements Selector {
        @Override
        public int select(Batch batch, int[] rows, int count) {
            Vector column = batch.getColumn(columnIndex);
            int selectedCount = count == batch.rowCount()
                    ? range.selectAll(column.values(), count, rows)
                    : range.selectAmong(column.values(), rows, count);
            return RowIndexes.removeNulls(column.nulls(), rows, selectedCount);
        }
    }

    private record ConditionSelector(SubsetEvaluator condition) implements Selector {
        @Override
        public int select(Batch batch, int[] rows, int count) {
            Vector flags = condition.evaluate(batch, rows, count);
            if (count == batch.rowCount()) {
                RowIndexes.fillAscending(rows, count);
            }
            return RowIndexes.retainTrue(flags, rows, count);
        }
    }
}
