package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.Cancellation;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Lambda;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * APPLY. A row evaluates a step when it first reaches a use of it, so a branch that the row does not take raises no error. The batch
 * gets a column of row indexes, by which a use below CASE, COALESCE, AND or OR knows its rows.
 */
final class ApplyEvaluator implements Evaluator {
    private static final int NOT_EVALUATED = -1;

    private final MemoryContext memory;
    private final ColumnReference rowIndexColumn;
    private final List<Step> steps = new ArrayList<>();
    private final Evaluator result;
    private Buffer rowIndexes = Buffer.EMPTY;
    private Batch input = new Batch(0, List.of());

    ApplyEvaluator(Call call, EvaluatorFactory outerFactory) {
        memory = outerFactory.memory();
        rowIndexColumn = new ColumnReference(Expressions.findColumns(call).length(), Type.BIGINT);
        EvaluatorFactory factory = new EvaluatorFactory(memory, outerFactory.memoizes(), this);
        List<Expression> values = new ArrayList<>();
        for (Expression argument : call.arguments().subList(0, call.arguments().size() - 1)) {
            values.add(argument instanceof Call ? addStep(argument, factory) : argument);
        }
        for (Expression step : ((Lambda) call.arguments().getLast()).steps()) {
            values.add(addStep(Expressions.replaceColumns(step, column -> values.get(column.index())), factory));
        }
        result = factory.createEvaluator(values.getLast());
    }

    @Override
    public Vector evaluate(Batch batch) {
        rowIndexes = memory.grow(rowIndexes, (long) Long.BYTES * batch.rowCount());
        for (int row = 0; row < batch.rowCount(); row++) {
            rowIndexes.setLong(row, row);
        }
        List<Vector> columns = new ArrayList<>(batch.columns().subList(0, rowIndexColumn.index()));
        columns.add(new Vector(Type.BIGINT, rowIndexes, null, null));
        input = new Batch(batch.rowCount(), columns, batch.sourceId());
        steps.forEach(Step::discardValues);
        return result.evaluate(input);
    }

    /** Returns the evaluator of a call of STEP_VALUE. */
    Evaluator createReader(Call call, ScratchVector scratch) {
        Step step = steps.get(getStepIndex(call));
        return batch -> step.readValues(batch, scratch);
    }

    /** Returns the expression that reads the new step. */
    private Expression addStep(Expression definition, EvaluatorFactory factory) {
        List<Step> required =
                findRequiredSteps(definition).stream().mapToObj(steps::get).toList();
        Evaluator evaluator = factory.createEvaluator(definition);
        // Otherwise each branch would evaluate them for its own rows, and a chain of CASEs would halve the batch at
        // each step.
        Evaluator withRequiredSteps = batch -> {
            for (Step step : required) {
                step.evaluateRows(batch);
            }
            return evaluator.evaluate(batch);
        };
        steps.add(new Step(
                new SubsetEvaluator(new RowSubset(List.of(definition), memory), withRequiredSteps),
                new VectorBuilder(definition.type(), memory)));
        return new Call(
                ScalarFunction.STEP_VALUE,
                List.of(rowIndexColumn, Literal.of(Type.INTEGER, steps.size() - 1)),
                definition.type());
    }

    private static int getStepIndex(Call stepValue) {
        return Integer.parseInt(((Literal) stepValue.arguments().getLast()).text());
    }

    /** Returns the indexes of the steps that every row of {@code expression} reads, whichever branches it takes. */
    private static BitSet findRequiredSteps(Expression expression) {
        BitSet required = new BitSet();
        if (!(expression instanceof Call call)) {
            return required;
        }
        List<Expression> arguments = call.arguments();
        switch (call.function()) {
            case STEP_VALUE -> required.set(getStepIndex(call));
            case CATCH_ERROR, APPLY -> {}
            case AND, OR, COALESCE -> required.or(findRequiredSteps(arguments.getFirst()));
            case CASE -> {
                required.or(findRequiredSteps(arguments.getLast()));
                for (int index = arguments.size() - 3; index >= 0; index -= 2) {
                    required.and(findRequiredSteps(arguments.get(index + 1)));
                    required.or(findRequiredSteps(arguments.get(index)));
                }
            }
            default -> arguments.forEach(argument -> required.or(findRequiredSteps(argument)));
        }
        return required;
    }

    /** The values of one step for the rows of {@link #input} that have needed them. */
    private final class Step {
        private final SubsetEvaluator definition;
        private final VectorBuilder someValues;

        /** Present if the first use has read all rows. */
        private @Nullable Vector allValues;

        /** For each row of the input, its index in {@link #someValues}. */
        private int[] valueIndexes = {};

        private int[] rows = {};

        Step(SubsetEvaluator definition, VectorBuilder someValues) {
            this.definition = definition;
            this.someValues = someValues;
        }

        void discardValues() {
            allValues = null;
            someValues.reset();
        }

        /** {@code batch} has some rows of the input, in their order. */
        Vector readValues(Batch batch, ScratchVector scratch) {
            evaluateRows(batch);
            int rowCount = batch.rowCount();
            if (allValues != null && rowCount == input.rowCount()) {
                return allValues;
            }
            Vector indexes = batch.getColumn(rowIndexColumn.index());
            rows = RowIndexes.ensureCapacity(rows, rowCount, memory);
            for (int row = 0; row < rowCount; row++) {
                int inputRow = (int) indexes.getLong(row);
                rows[row] = allValues == null ? valueIndexes[inputRow] : inputRow;
            }
            return scratch.gather(allValues == null ? someValues.build() : allValues, rows, rowCount);
        }

        void evaluateRows(Batch batch) {
            if (allValues != null) {
                return;
            }
            if (batch.rowCount() == input.rowCount() && someValues.getRowCount() == 0) {
                allValues = definition.evaluator().evaluate(input);
            } else {
                evaluateMissingRows(batch.getColumn(rowIndexColumn.index()), batch.rowCount());
            }
        }

        private void evaluateMissingRows(Vector indexes, int rowCount) {
            rows = RowIndexes.ensureCapacity(rows, rowCount, memory);
            int valueCount = someValues.getRowCount();
            if (valueCount == 0) {
                valueIndexes = RowIndexes.ensureCapacity(valueIndexes, input.rowCount(), memory);
                Arrays.fill(valueIndexes, 0, input.rowCount(), NOT_EVALUATED);
            }
            int missingCount = 0;
            for (int row = 0; row < rowCount; row++) {
                rows[missingCount] = (int) indexes.getLong(row);
                missingCount += valueIndexes[rows[missingCount]] == NOT_EVALUATED ? 1 : 0;
            }
            if (missingCount > 0) {
                Cancellation.throwIfCancelled();
                someValues.appendRange(definition.evaluate(input, rows, missingCount), 0, missingCount);
                for (int index = 0; index < missingCount; index++) {
                    valueIndexes[rows[index]] = valueCount + index;
                }
            }
        }
    }
}
