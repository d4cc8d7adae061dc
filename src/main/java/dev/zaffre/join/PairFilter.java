package dev.zaffre.join;

import com.google.common.collect.Iterables;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.expression.Predicate;
import dev.zaffre.execution.expression.ResultMemo;
import dev.zaffre.join.image.Image;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the pairs of a probe row and an image row that pass a condition. Columns are gathered conjunct by conjunct, and
 * only for the pairs that are left. It belongs to one thread.
 */
final class PairFilter {
    private static final Batch NO_PROBE_COLUMNS = new Batch(0, List.of());

    /** The results for the rows of a larger image would neither recur often nor stay in the cache. */
    private static final int MAX_MEMOIZED_ROW_COUNT = 1 << 17;

    private final Image image;
    private final int probeColumnCount;
    private final List<Step> steps = new ArrayList<>();

    /** {@code condition} is over {@code probeTypes} followed by {@code imageTypes}; an absent one passes every pair. */
    PairFilter(
            @Nullable Expression condition,
            List<Type> probeTypes,
            List<Type> imageTypes,
            Image image,
            MemoryContext memory) {
        this.image = image;
        probeColumnCount = probeTypes.size();
        List<Type> types = new ArrayList<>(probeTypes);
        types.addAll(imageTypes);
        List<Expression> conjuncts = Expressions.splitConjuncts(condition);
        int start = 0;
        for (int end = 1; end <= conjuncts.size(); end++) {
            if (end == conjuncts.size()
                    || !Expressions.findColumns(conjuncts.get(end))
                            .equals(Expressions.findColumns(conjuncts.get(start)))) {
                Expression run = Objects.requireNonNull(Expressions.combineConjuncts(conjuncts.subList(start, end)));
                steps.add(new Step(run, types, memory));
                start = end;
            }
        }
    }

    /** Moves the passing pairs to the front of both arrays, and returns their number. */
    int retainPairs(Batch probe, int[] probeRows, int[] imageRows, int count) {
        int retainedCount = count;
        for (int index = 0; index < steps.size() && retainedCount > 0; index++) {
            retainedCount = steps.get(index).retainPairs(probe, probeRows, imageRows, retainedCount);
        }
        return retainedCount;
    }

    /** As {@link #retainPairs}, for a filter without probe columns. */
    int retainImageRows(int[] imageRows, int count) {
        return retainPairs(NO_PROBE_COLUMNS, imageRows, imageRows, count);
    }

    private static void compactPairs(int[] indexes, int count, int[] probeRows, int[] imageRows) {
        for (int target = 0; target < count; target++) {
            int probeRow = probeRows[indexes[target]];
            int imageRow = imageRows[indexes[target]];
            probeRows[target] = probeRow;
            imageRows[target] = imageRow;
        }
    }

    /** Consecutive conjuncts that read the same columns. */
    private final class Step {
        private final int[] columnIndexes;
        private final List<ScratchVector> scratchVectors = new ArrayList<>();
        private final Predicate predicate;
        /** The memoized operand, which {@code predicate} reads after the gathered columns. */
        private @Nullable ResultMemo memo;

        private final ScratchVector memoKeys;

        Step(Expression condition, List<Type> types, MemoryContext memory) {
            int[] indexes = Expressions.findColumns(condition).stream().toArray();
            columnIndexes = indexes;
            for (int columnIndex : indexes) {
                scratchVectors.add(new ScratchVector(types.get(columnIndex), memory));
            }
            memoKeys = new ScratchVector(Type.BIGINT, memory);
            List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(
                    Expressions.remapColumns(condition, index -> Arrays.binarySearch(indexes, index))));
            // Only the operands of the first comparison are evaluated for every pair, so no other may raise its errors
            // here.
            if (conjuncts.getFirst() instanceof Call call
                    && call.function().isComparison()
                    && indexes.length > 0
                    && indexes[0] < probeColumnCount) {
                List<Expression> operands = new ArrayList<>(call.arguments());
                int operandIndex = Iterables.indexOf(operands, this::isWorthMemoizing);
                if (operandIndex >= 0) {
                    Expression operand = operands.get(operandIndex);
                    memo = new ResultMemo(operand, memory);
                    operands.set(operandIndex, new ColumnReference(indexes.length, operand.type()));
                    conjuncts.set(0, new Call(call.function(), operands, call.type()));
                }
            }
            predicate = new Predicate(Objects.requireNonNull(Expressions.combineConjuncts(conjuncts)), memory);
        }

        /** Returns whether {@code operand} computes a NUMERIC, which is slow, from the columns of a small image alone. */
        private boolean isWorthMemoizing(Expression operand) {
            int firstColumn = Expressions.findColumns(operand).nextSetBit(0);
            return operand instanceof Call call
                    && call.type().equals(Type.NUMERIC)
                    && !(call.function() == ScalarFunction.CAST
                            && call.arguments().getFirst() instanceof ColumnReference)
                    && firstColumn >= 0
                    && columnIndexes[firstColumn] >= probeColumnCount
                    && image.index().getRowCount() <= MAX_MEMOIZED_ROW_COUNT;
        }

        private Vector evaluateMemo(ResultMemo results, Batch pairs, int[] imageRows) {
            Buffer keys = memoKeys.prepareValues(pairs.rowCount());
            for (int pair = 0; pair < pairs.rowCount(); pair++) {
                keys.setLong(pair, imageRows[pair]);
            }
            return results.evaluate(
                    pairs,
                    new Vector(Type.BIGINT, keys, null, null),
                    image.index().getRowCount());
        }

        int retainPairs(Batch probe, int[] probeRows, int[] imageRows, int count) {
            List<Vector> columns = new ArrayList<>(columnIndexes.length);
            for (int columnIndex : columnIndexes) {
                ScratchVector scratch = scratchVectors.get(columns.size());
                columns.add(
                        columnIndex < probeColumnCount
                                ? scratch.gather(probe.getColumn(columnIndex), probeRows, count)
                                : image.getColumn(columnIndex - probeColumnCount)
                                        .gather(imageRows, count, scratch));
            }
            if (memo != null) {
                columns.add(evaluateMemo(memo, new Batch(count, List.copyOf(columns)), imageRows));
            }
            int selectedCount = predicate.select(new Batch(count, columns));
            if (selectedCount < count) {
                compactPairs(predicate.getRows(), selectedCount, probeRows, imageRows);
            }
            return selectedCount;
        }
    }
}
